# Tests by behavior, bounded expected failures, and technical names

## The problem

A model-made design review of 0.2.2 found three costs:

- `internal/faulttest/sim` held the simulator and 64 test files of scripted scenarios. It took about 400 s of Go's 600 s timeout on two cores, and 577 s on three cores beside other builds.
- `knownbug.ExpectFailure` accepts any violation, so an open bug could worsen unnoticed.
- Identifiers were metaphors: `offender`, `incumbent`, `pulse`, `echo`, `outsider`, `newcomer`, `liar`.

## The scenarios

| Option | Result |
|---|---|
| Raise the timeout | `go test ./...` takes no flag from the repository, and the directory stays a list of attacks |
| Four packages, as the review proposed | Floods and the inclusion of reports are over a third of the files, and fit none of the four |
| Six packages with one exported harness (chosen) | See the times below |
| A dot import of the harness | Lines stay short, but a reader cannot tell a shared helper from a local one. Not built |

`taskset -c 21-22 go test ./internal/faulttest/sim ./internal/protocol/scenarios/...` runs two packages at a time on two cores. One run:

| Package | `sim` | `recovery` | `pacing` | `load` | `inclusion` | `voting` | `sync` | All |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Seconds | 213 | 118 | 73 | 61 | 49 | 44 | 30 | 313 |

`make long` no longer repeats the fixed seeds of `sim`, which `-long` never changed.

A program did the split with `go/types`: a declaration that two packages use moved to the harness, and was exported.
Its first version also moved every method of `script`, so the harness got 15 methods, with their constants, that only one package uses.
Those are now functions beside their tests.

The check compared the tokens of all 377 functions, 210 of them tests, before and after, without case and without the new qualifiers.
Four helpers differ, each only in naming the embedded `Script` or not.

The tests of `internal/protocol/replica` stay: they use the simulator too, but many share a network that drives replicas directly, and the package takes 100 s.
`known_test.go` in `sim` and `p2p`, and `sync_restored_test.go` in `store`, were merged into the files of their subjects. The `recheck*` files had already gone with the SDK's header walks.

## Bounds of expected failures

A ratchet at exactly the present value would fail on each change of the protocol's timing, so `knownbug.ExpectAtMost` has a small margin where the measure is not structural.

| Bug | Measure | Present | Limit |
|---|---|--:|--:|
| CL103 | Delay beside 300 readers | 298 ms | 301 ms: a token for each reader, and the request's own |
| CO120 | Round 3 meets its deadline, and round 4 has prices | yes | yes |
| CO130 | Age of the round | 31.9 s | 32.2 s |
| KP4 | Of 21 outages, those with an unpriced round; such rounds per outage | 3; 1 | 4; 1 |
| KP5, KP13, KP14 | Uncounted honest members, in a round that has prices | 1 | 1 |
| KP7 | The other pair has a price, and no round waits in vain, as before | yes | yes |
| KP9 | An outage of 14 days less an hour needs no checkpoint | yes | yes |
| KP12 | Rate of one member's history requests | 79.8 Mbit/s | 88 Mbit/s |
| KP12 | Refused peers; with one free slot | 1; 0 | 1; 0 |
| KP15 | Highest age; rounds without prices | 6.2 s; 0 | 7 s; 0 |
| KP16 | Skipped rounds after the worst of 5 outages; after all | 10; 20 | 13; 26 |
| KP21 | Builds per repeated description | 1.02 | 1.5 |
| KP21 | Size of rounds over their charge | 14.3 | 15 |
| KP21 | Copies of a missed round, with 39 peers | 39 | 39 |

KP7's test is already the worst case for its thin pair, with 12 of 12 rounds unpriced, so only its other effects can be bounded.
KP16 was first bounded over all 30 seeds: 49 skipped rounds, at most 11 after one outage. That took 53 s on busy cores instead of 7 s, so the test runs 5.
KP15's run ends at its first violation, which says nothing about the damage. A second run without the liveness check measures it.

## Names

| Before | Now |
|---|---|
| `offender`, "pardon" | `excludedMember`, "clear the exclusion" |
| `incumbents` | `previousLeaders` |
| `pulse`, `echo` | `tickQuorum`, tick amplification |
| `outsider`, `newcomer` | `nonMember`, `newMember` |
| `liar`, `lie` | `faultproxy`, `responseMutation`; an adversary's lie is a forgery |
| `isSittingOut`, `isForgetful`, `rival`, `knowledge`, `piece` | `isFenced`, `hasLostState`, `conflicting`, `observations`, `chunk` |

The names of 54 tests follow this table. Strings that leave the program stay: the metric `oracle_p2p_connected_outsiders`, the drop reason `offender`, the event `pulse`, and the names in scenario and attack files.
So does the copy of released code in `consensus/testdata`, and the timestamp echo of the transport, which is TCP's term.

One cost remains: "exclusions" in package `round` already meant the members that recent rounds have left out, which are not the `excludedMembers` of `consensus`.
