# deploy/package.sh sets the variables and builds the sources in out/package.
name: pico-oracle
version: ${VERSION}
arch: ${GOARCH}
description: Validator, gateway and client of a commit-reveal price oracle network
homepage: https://github.com/pico-markets/oracle
maintainer: Pico Markets oracle maintainers
license: Apache-2.0
section: net
depends: [systemd, ca-certificates, procps]
contents:
  - {src: out/package/oracle, dst: /usr/bin/oracle}
  - {src: deploy/*.service, dst: /usr/lib/systemd/system/}
  - {src: deploy/debian/oracle.sysusers, dst: /usr/lib/sysusers.d/oracle.conf}
  - {src: deploy/debian/oracle.tmpfiles, dst: /usr/lib/tmpfiles.d/oracle.conf}
  - {src: deploy/alerts.yml, dst: /usr/share/pico-oracle/alerts.yml}
  - {src: deploy/grafana.json, dst: /usr/share/pico-oracle/grafana.json}
  - {src: LICENSE, dst: /usr/share/doc/pico-oracle/copyright}
  - {src: out/package/debian/*, dst: /usr/share/doc/pico-oracle/}
scripts:
  postinstall: deploy/debian/postinst.sh
  preremove: deploy/debian/prerm.sh
