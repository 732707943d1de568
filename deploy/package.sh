#!/usr/bin/env bash
# Builds the archive, the Debian package, the relayer's archive and the packages of both SDKs into dist/.
# For another architecture, set GOARCH, and CC to its C compiler. It needs Go, a C compiler, Git and Node.js.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly nfpm_version=2.48.0 module=github.com/pico-markets/oracle
VERSION="$(node --print "require('./package.json').version")"
GOARCH="$(go env GOARCH)"
SOURCE_DATE_EPOCH="$(git log -1 --format=%ct)"
export VERSION GOARCH SOURCE_DATE_EPOCH
rm -rf dist out/package
mkdir -p dist out/package

# With __BLST_PORTABLE__, blst detects ADX at run time. A static binary does not depend on this machine's C library.
# build_program builds the program $2 of the module in the directory $1.
build_program() {
  CGO_ENABLED=1 CGO_CFLAGS='-O2 -D__BLST_PORTABLE__' go build -C "$1" -trimpath -tags netgo,osusergo -o "$PWD/out/package/$2" \
    -ldflags "-s -w -linkmode=external -extldflags=-static -X $module/internal/support/version.release=v$VERSION" "./cmd/$2"
}

# create_archive packs the directory $1 of out/package.
create_archive() {
  tar --create --gzip --sort name --owner 0 --group 0 --numeric-owner --mtime "@$SOURCE_DATE_EPOCH" \
    --file "dist/$1.tar.gz" --directory out/package "$1"
}

build_program . oracle
env -u GOARCH -u CC go run ./deploy/packagedocs out/package
env -u GOARCH -u CC GOBIN="$PWD/out/package" go install "github.com/goreleaser/nfpm/v2/cmd/nfpm@v$nfpm_version"
out/package/nfpm package --config deploy/debian/nfpm.yaml --packager deb --target dist

archive="oracle_${VERSION}_linux_$GOARCH"
mv out/package/archive "out/package/$archive"
cp --parents LICENSE deploy/*.service deploy/alerts.yml deploy/grafana.json "out/package/$archive"
cp out/package/oracle "out/package/$archive"
create_archive "$archive"

# The relayer links go-ethereum statically, so the LGPL requires its notice, both licenses, and the source to link it again.
build_program relay oracle-relay
archive="oracle-relay_${VERSION}_linux_$GOARCH"
read -r ethereum_version ethereum_directory < <(go list -C relay -m -f '{{.Version}} {{.Dir}}' github.com/ethereum/go-ethereum)
install -D --target-directory "out/package/$archive" out/package/oracle-relay
install --mode 644 LICENSE deploy/relay-alerts.yml "$ethereum_directory"/COPYING{,.LESSER} "out/package/$archive"
sed "s/@ETHEREUM_VERSION@/$ethereum_version/g" deploy/relay-notice.txt >"out/package/$archive/NOTICE"
git archive --prefix source/ HEAD -- . ':!journal' ':!sdk' ':!bench' ':!scenarios' | tar --extract --directory "out/package/$archive"
create_archive "$archive"

git archive --prefix "oracle-go-$VERSION/" --output "dist/oracle-go-$VERSION.tar.gz" HEAD \
  -- . ':!journal' ':!sdk' ':!contracts' ':!relay' ':!bench' ':!scenarios'

# A copy keeps `npm ci` out of the working directory's node_modules.
git archive HEAD sdk/typescript | tar --extract --directory out/package
(cd out/package/sdk/typescript && npm ci --no-audit --no-fund --loglevel error && npm pack --silent --pack-destination ../../../../dist)

(cd dist && sha256sum -- * >../out/package/SHA256SUMS && mv ../out/package/SHA256SUMS .)
