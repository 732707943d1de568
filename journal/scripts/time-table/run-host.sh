#!/usr/bin/env bash
# Runs one host's share of a scenario, and writes everything that print_table.py and `oracle-lab check` read to OUTPUT_DIRECTORY.
# Usage: run-host.sh ORACLE_LAB SCENARIO DATA_DIRECTORY OUTPUT_DIRECTORY [FLAG OF `oracle-lab host`]...
set -u
scripts=$(dirname "$0") program=$1 scenario=$2 data=$3 output=$4
shift 4
rm -rf "$data"
mkdir -p "$output"
"$program" host "$scenario" --data "$data" --out "$output" "$@" >"$output/host.log" 2>&1 &
host_pid=$!
"$scripts/sample_usage.py" "$data" "$output/usage.gz" $host_pid
wait $host_pid
status=$?
"$scripts/extract_receipts.py" "$output"
find "$data" -name '*.log' ! -name triggers.log -size +0 -exec grep -IH '' {} + | sed "s|^$data/||" | gzip >"$output/nodes.log.gz"
exit $status
