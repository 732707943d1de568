#!/usr/bin/env bash
# Installs a package into a temporary root, and runs its devnet outside the checkout. It needs root.
# Usage: deploy/debian/check.sh dist/pico-oracle_*_amd64.deb
set -euo pipefail
package="$(realpath "$1")"
root="$(mktemp -d)"
trap 'rm -rf "$root"' EXIT
cd "$root"

mkdir -p etc var/lib/dpkg
dpkg --root "$root" --log /dev/null --force-script-chrootless --force-depends --install "$package"
for name in oracle oracle-gateway; do
  grep -q "^$name:" etc/passwd
  [[ "$(stat -c %a "var/lib/$name")" == 750 && -f "usr/lib/systemd/system/$name.service" ]]
done
[[ -f usr/share/doc/pico-oracle/operations.md ]]

usr/bin/oracle version
XDG_STATE_HOME="$root/state" usr/bin/oracle devnet --validators 4 --period 1s --dir devnet >devnet.log 2>&1 &
devnet_pid=$!
trap 'kill "$devnet_pid"; wait; rm -rf "$root"' EXIT
for _ in {1..60}; do
  if grep -m 1 'verified:.*4/4 members' devnet.log; then
    exit 0
  fi
  sleep 1
done
cat devnet.log
exit 1
