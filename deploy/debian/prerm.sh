#!/bin/sh
# Stops the nodes when the package is removed. The home stays, also after a purge, because it holds the key.
set -e
if [ "$1" = remove ] && [ -z "$DPKG_ROOT" ] && [ -d /run/systemd/system ]; then
  systemctl disable --now oracle.service oracle-gateway.service oracle-signer.service
fi
