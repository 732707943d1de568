#!/bin/bash
# Builds oracle-lab from the current directory with DELAY_MS added to every sync of the log and the store.
# Usage: build-with-slow-disk.sh DELAY_MS BINARY. Then run any scenario with BINARY.
set -e
overlay_directory=$(mktemp -d)
trap 'rm -r "$overlay_directory"' EXIT
replacements=
add_delay() {
  local copy=$overlay_directory/${1//\//_}
  sed -E -e "s/^func $2.*\{$/&\n\tslowdisk.Sleep($delay_ms * slowdisk.Millisecond)/" -e 's/^import \($/&\n\tslowdisk "time"/' "$1" >"$copy"
  replacements+="${replacements:+,}\"$PWD/$1\":\"$copy\""
}
delay_ms=$1
add_delay internal/store/disk/file.go '(SyncPath|WriteSynced)\('
add_delay internal/store/wal/wal.go '\(l \*Log\) setEnd\('
add_delay internal/store/files.go '\(w \*fileWriter\) (prepareFile|syncPath)\('
echo "{\"Replace\":{$replacements}}" >"$overlay_directory/overlay.json"
go build -overlay "$overlay_directory/overlay.json" -o "$2" ./cmd/oracle-lab
