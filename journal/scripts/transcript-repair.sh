#!/bin/bash
# Usage: transcript-repair.sh ORACLE DIRECTORY PAIR_COUNT PERIOD. Damages three transcripts of validator-1, and polls for their repair.
rm -rf "$2"; "$1" devnet --dir "$2" --validators 4 --gateways 0 --pairs "$3" --period "$4" --epoch-rounds 1000 > "$2.log" 2>&1 & pid=$!
trap 'kill -INT $pid; wait $pid' EXIT
list_transcripts() { find "$2" -path '*validator-1*/transcripts/*' -type f -regex '.*/[0-9]+' 2>/dev/null | sort; }
# Without the market, the rounds need little CPU.
until grep -q verified "$2.log"; do sleep 0.2; done; kill "$(pgrep -P $pid -f " market ")"
for _ in $(seq 60); do [ "$(list_transcripts "$@" | wc -l)" -ge 12 ] && break; sleep 0.5; done
url=$(python3 -c "import json;print(json.load(open('$2/manifest.json'))['nodes'][1]['api_url'])")
rounds=
for file in $(list_transcripts "$@" | sed -n 5,7p); do
  printf 'XXXXXXXXXXXXXXXX' | dd of="$file" bs=1 seek=200 conv=notrunc status=none; rounds+=" $((10#$(basename "$file")))"
done
for second in $(seq 0 5 20); do
  echo -n "t=$second:"; for round in $rounds; do echo -n " $round=$(curl -s -o /dev/null -w '%{http_code}' "$url/v1/rounds/$round/reveals")"; done; echo; sleep 5
done
grep -rh "stays damaged" "$2" --include='*.log' | tail -1 | cut -c1-400; tail -1 "$2.log"
