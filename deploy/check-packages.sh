#!/usr/bin/env bash
# Installs everything in dist/, and both SDKs also from this repository's Git URL, outside the checkout.
# Each then verifies a price of a devnet that the Debian package runs. It needs root.
set -euo pipefail
repository="$(realpath "$(dirname "$0")/..")"
dist="$repository/dist"
root="$(mktemp -d)"
trap 'rm -rf "$root"' EXIT
(cd "$dist" && sha256sum --check --quiet SHA256SUMS)
cd "$root"
export XDG_STATE_HOME="$root/state"

mkdir -p etc var/lib/dpkg
dpkg --root "$root" --log /dev/null --force-script-chrootless --force-depends --install "$dist"/pico-oracle_*.deb
for name in oracle oracle-gateway; do
  grep -q "^$name:" etc/passwd
  [[ "$(stat -c %a "var/lib/$name")" == 750 && -f "usr/lib/systemd/system/$name.service" ]]
done
[[ -f usr/share/doc/pico-oracle/operations.md ]]

usr/bin/oracle devnet --validators 4 --period 2s --dir devnet >devnet.log 2>&1 &
devnet_pid=$!
trap 'kill "$devnet_pid"; wait; rm -rf "$root"' EXIT
timeout 60 bash -c "until grep -m 1 'verified: BTC-USD [0-9].*4/4 members' devnet.log; do sleep 1; done" || { cat devnet.log; exit 1; }
url="$(grep -m 1 -o 'http://127.0.0.1:[0-9]*' devnet.log)"

tar --extract --file "$dist"/oracle_*.tar.gz --one-top-level=archive --strip-components 1
archive/oracle price BTC-USD --url "$url" --genesis devnet/genesis.json

tar --extract --file "$dist"/oracle-relay_*.tar.gz --one-top-level=relay --strip-components 1
[[ "$(relay/oracle-relay --version)" == *" v$(node --print "require('$repository/package.json').version")"* ]]
grep -q 'go-ethereum library v[0-9]' relay/NOTICE
grep -q 'LESSER GENERAL PUBLIC LICENSE' relay/COPYING.LESSER
(cd relay/source/relay && go list -deps ./cmd/oracle-relay >/dev/null)
if go version -m archive/oracle | grep go-ethereum; then exit 1; fi

# create_project creates and enters the directory $1, with one program for each SDK.
create_project() {
  mkdir "$root/$1" && cd "$root/$1"
  cp "$repository/deploy/testdata/"{main.go,main.mjs} "$root/devnet/genesis.json" .
  go mod init engine
  npm init --yes >/dev/null
}
run_programs() {
  go mod tidy
  go run . "$url"
  node main.mjs "$url"
}

create_project from-packages
tar --extract --file "$dist"/oracle-go-*.tar.gz
go mod edit -replace "github.com/pico-markets/oracle=./$(echo oracle-go-*)"
npm install --no-audit --no-fund --loglevel error "$dist"/pico-markets-oracle-*.tgz
run_programs

create_project from-git
commit="$(git -C "$repository" rev-parse HEAD)"
git clone --quiet --bare "$repository" "$root/oracle.git"
git -C "$root/oracle.git" update-ref refs/heads/checked "$commit"
export GOPRIVATE=github.com/pico-markets/oracle GIT_CONFIG_COUNT=1
export GIT_CONFIG_KEY_0="url.file://$root/oracle.git.insteadOf" GIT_CONFIG_VALUE_0=https://github.com/pico-markets/oracle
go get "github.com/pico-markets/oracle@$commit"
npm install --no-audit --no-fund --loglevel error "git+file://$root/oracle.git#$commit"
run_programs
