#!/usr/bin/env bash
# Checks the models: the exhaustive searches, the reachable states and the mutations.
# Requires spin and a C compiler. Exits 0 only if every case has its expected outcome.
set -euo pipefail

model_directory="$(cd "$(dirname "$0")" && pwd)"
work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT
export model_directory work_directory

# Usage: check_case MODEL EXPECTED OPTION...
# EXPECTED is "none" for a complete search without a violation, or the assertion that must fail.
check_case() {
    local model="$1" expected="$2" optimization=-O0 hash_bits=22
    shift 2
    if [[ $expected == none ]]; then optimization=-O2 hash_bits=25; fi
    cd "$(mktemp -d -p "$work_directory")"
    spin "${@/#/-D}" -a "$model_directory/$model.pml"
    "${CC:-cc}" "$optimization" -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=3500 -o pan pan.c
    ./pan -n -m100000 -w"$hash_bits" > pan.log

    # pan also exits 0, with "errors: 0", when it runs out of memory or search depth.
    local actual=incomplete
    if grep -q 'assertion violated ' pan.log; then
        actual="$(sed -n 's/.*assertion violated \([a-z_]*\).*/\1/p' pan.log)"
    elif grep -q 'errors: 0' pan.log && ! grep -qE 'Search not completed|depth too small|MEMLIM|out of memory' pan.log; then
        actual=none
    fi
    if [[ $actual != "$expected" ]]; then
        echo "FAIL $model $*: violation is '$actual', expected '$expected'" >&2
        cat pan.log >&2
        return 1
    fi
    printf 'ok   %-82s violation: %-13s %9d states %3d s\n' "$model $*" "$actual" "$(awk '/states, stored/ {print $1}' pan.log)" "$SECONDS"
}
export -f check_case

xargs -P 2 -L 1 bash -ec 'check_case "$@"' check_case <<'CASES'
descriptions none HONEST_LEADER
descriptions none BYZANTINE_LEADER
descriptions is_unreached HONEST_LEADER REACH=VOTE_AFTER_EQUIVOCATION
descriptions progress HONEST_LEADER MUTATE_PENDING
descriptions progress HONEST_LEADER MUTATE_SHARED_SLOT
descriptions progress HONEST_LEADER MUTATE_FINGERPRINTS
descriptions inclusion BYZANTINE_LEADER MUTATE_BITMAP
CASES
echo "All cases have their expected outcome."
