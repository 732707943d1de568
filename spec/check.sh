#!/usr/bin/env bash
# Checks agreement.pml: the exhaustive searches, the reachable states and the mutations.
# Requires spin and a C compiler. Exits 0 only if every case has its expected outcome.
set -euo pipefail

model_path="$(cd "$(dirname "$0")" && pwd)/agreement.pml"
work_directory="$(mktemp -d)"
trap 'rm -rf "$work_directory"' EXIT
export model_path work_directory

# Usage: check_case EXPECTED OPTION...
# EXPECTED is "none" for a complete search without a violation, or the assertion that must fail.
check_case() {
    local expected="$1" optimization=-O0 hash_bits=22
    shift
    if [[ $expected == none ]]; then optimization=-O2 hash_bits=25; fi
    cd "$(mktemp -d -p "$work_directory")"
    spin "${@/#/-D}" -a "$model_path"
    "${CC:-cc}" "$optimization" -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=3500 -o pan pan.c
    ./pan -n -m1000 -w"$hash_bits" > pan.log

    # pan also exits 0, with "errors: 0", when it runs out of memory or search depth.
    local actual=incomplete
    if grep -q 'assertion violated ' pan.log; then
        actual="$(sed -n 's/.*assertion violated \([a-z_]*\).*/\1/p' pan.log)"
    elif grep -q 'errors: 0' pan.log && ! grep -qE 'Search not completed|depth too small|MEMLIM|out of memory' pan.log; then
        actual=none
    fi
    if [[ $actual != "$expected" ]]; then
        echo "FAIL $*: violation is '$actual', expected '$expected'" >&2
        cat pan.log >&2
        return 1
    fi
    printf 'ok   %-68s violation: %-13s %9d states %3d s\n' "$*" "$actual" "$(awk '/states, stored/ {print $1}' pan.log)" "$SECONDS"
}
export -f check_case

# A counterexample with 2 views is also one with 3, and the search reaches it sooner.
xargs -P 2 -L 1 bash -ec 'check_case "$@"' check_case <<'CASES'
none SEAL
none PRICE
none PRICE BYZANTINE_THIRD
is_unreached PRICE REACH=FAST_DECISION
is_unreached PRICE REACH=FAST_THEN_NEW_PROPOSAL
is_unreached PRICE REACH=REPEATED_BLOCK_FINAL
is_unreached PRICE REACH=FINALIZE_WITHOUT_FREEZE
is_unreached SEAL REACH=NOTARIZED_BLOCK_REPLACED
is_unreached PRICE BYZANTINE_THIRD REACH=LAST_VIEW_FIRST_FINAL
agreement PRICE BYZANTINE_THIRD MUTATE_QUORUM PROPERTY=agreement VIEW_COUNT=2
agreement PRICE MUTATE_SYNC PROPERTY=agreement VIEW_COUNT=2
agreement PRICE MUTATE_INCLUSION PROPERTY=agreement VIEW_COUNT=2
inclusion SEAL MUTATE_INCLUSION VIEW_COUNT=2
agreement PRICE MUTATE_REFREEZE PROPERTY=agreement VIEW_COUNT=2
secrecy SEAL MUTATE_REVEAL VIEW_COUNT=2
agreement SEAL MUTATE_FAST_SEAL VIEW_COUNT=2
CASES
echo "All cases have their expected outcome."
