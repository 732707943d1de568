# Build with: goreleaser release --snapshot --clean
# blst needs cgo, so the arm64 archive needs the cross compiler aarch64-linux-gnu-gcc. It is
# skipped unless ORACLE_ARM64_CC names one.
version: 2
project_name: oracle

before:
  hooks:
    - go run ./deploy/packagedocs out/manual

builds:
  - &oracle
    id: linux-amd64
    main: ./cmd/oracle
    binary: oracle
    targets: [linux_amd64_v1]
    # With __BLST_PORTABLE__, blst detects ADX at run time instead of requiring it.
    env: [CGO_ENABLED=1, CGO_CFLAGS=-O2 -D__BLST_PORTABLE__]
    flags: [-trimpath]
    # A static binary does not depend on the build machine's C library.
    tags: [netgo, osusergo]
    ldflags:
      - -s -w -linkmode=external -extldflags=-static
      - -X github.com/pico-markets/oracle/internal/support/version.release=v{{ .Version }}
    mod_timestamp: "{{ .CommitTimestamp }}"
  - <<: *oracle
    id: linux-arm64
    targets: [linux_arm64]
    skip: '{{ not (isEnvSet "ORACLE_ARM64_CC") }}'
    env: [CGO_ENABLED=1, CGO_CFLAGS=-O2 -D__BLST_PORTABLE__, 'CC={{ envOrDefault "ORACLE_ARM64_CC" "" }}']

archives:
  - formats: [tar.gz]
    wrap_in_directory: true
    files:
      - LICENSE
      - {src: out/manual/archive/*.md, dst: ., strip_parent: true}
      - {src: out/manual/archive/docs/*, dst: docs, strip_parent: true}
      - deploy/*.service
      - deploy/alerts.yml
      - deploy/grafana.json

nfpms:
  - package_name: pico-oracle
    formats: [deb]
    file_name_template: "{{ .ConventionalFileName }}"
    description: Validator, gateway and client of a commit-reveal price oracle network
    homepage: https://github.com/pico-markets/oracle
    maintainer: Pico Markets oracle maintainers
    license: Apache-2.0
    section: net
    dependencies: [systemd, ca-certificates, procps]
    contents:
      - {src: deploy/oracle.service, dst: /usr/lib/systemd/system/oracle.service}
      - {src: deploy/oracle-gateway.service, dst: /usr/lib/systemd/system/oracle-gateway.service}
      - {src: deploy/debian/oracle.sysusers, dst: /usr/lib/sysusers.d/oracle.conf}
      - {src: deploy/debian/oracle.tmpfiles, dst: /usr/lib/tmpfiles.d/oracle.conf}
      - {src: deploy/alerts.yml, dst: /usr/share/pico-oracle/alerts.yml}
      - {src: deploy/grafana.json, dst: /usr/share/pico-oracle/grafana.json}
      - {src: LICENSE, dst: /usr/share/doc/pico-oracle/copyright}
      - {src: out/manual/debian/*, dst: /usr/share/doc/pico-oracle/}
    scripts:
      postinstall: deploy/debian/postinst.sh
      preremove: deploy/debian/prerm.sh

release:
  github: {owner: pico-markets, name: oracle}

changelog:
  disable: true
