#!/usr/bin/env bash
# Usage: measure-priced-share.sh ORACLE_LAB OUTPUT_DIRECTORY [MARKET_KEY]
# Runs four networks at once, on 8 of 32 cores each: 5 or 3 vendors per validator, with 0 or 3 of 10 vendors frozen from round 10.
# MARKET_KEY is a further line of the market table, such as "widen_thin_pairs = true". It needs jq.
set -euo pipefail
readonly lab=$1 output_directory=$2 market_key=${3:-}
readonly names=(5-healthy 5-frozen 3-healthy 3-frozen)

print_scenario() {
  cat <<END
seed = 50
rounds = 50
[network]
validators = 30
period = "3s"
topology = "wan5"
[market]
model = "book"
streams = true
max_quiet_ms = 1000
sources_per_validator = ${1%-*}
$market_key
END
  if [[ $1 == *-frozen ]]; then
    printf '[[fault]]\nround = 10\nkind = "vendor_freeze"\nvendors = [0, 1, 2]\ntimestamps = "fresh"\n'
  fi
}

mkdir -p "$output_directory"
for index in "${!names[@]}"; do
  prefix=$output_directory/${names[index]}
  print_scenario "${names[index]}" >"$prefix.toml"
  taskset -c "$((8 * index))-$((8 * index + 7))" "$lab" run "$prefix.toml" --out "$prefix" >"$prefix.log" 2>&1 &
done
wait

for name in "${names[@]}"; do
  jq -c --arg name "$name" '{
    name: $name, rounds_published, violation_count: (.violations | length),
    priced_percent: (100 - ([.rounds[10:][].no_price_count] | add / length / 4)), max_error_bps: .price_error_bps.max,
    age_ms: [.price_age_ms.p50, .price_age_ms.p99], cpu_ms: .cpu_ms_per_round.p50, cpu_wait_ms: .cpu_wait_ms_per_round.p50
  }' "$output_directory/$name/report.json"
done
