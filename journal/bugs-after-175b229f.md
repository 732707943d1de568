# Bugs after 175b229f, and the final check

Models wrote and tested all of this. [Four testers](tests-at-175b229f.md) found eight new bugs in 175b229f, and old scripts, the simulator and earlier leads showed six more.
Three reviewers then tested the fixes of [the core](review-core-after-175b229f.md), [the clients](review-clients-after-175b229f.md) and [the prices](review-prices-after-175b229f.md) for 20 to 30 minutes each.
They found one older bug, three regressions, three cases that a fix had left, and one false statement in the manual. The host lost 20% to 54% of its processor time throughout.

## Wrong answers, forks and halts that remain

| Bug | What remains | What was tried |
|---|---|---|
| KN1 | A quorum on old disks with slow clocks signs a round again, if no node with a later round is reachable | Its file argues that no fix exists. A second model read that argument |
| KE6 | An old firm price beside a slow clock and two late streams, if the market reverses three times within the lag | The simple case is fixed. **A fix of the rest is left to try** |
| KE7 | A wrong firm price from two frozen rates, if the asset falls with the stablecoin, or after a start without history | The complete rule caused 315 abstentions against a test's limit of 5 |
| SO211 | A frozen firm price behind nine or more caches, after a start without history | [Three rules failed](look-alike-faults.md#many-frozen-replicas-so211) |
| KN7 | A jump after a thin pair's last poll | Its file argues that no fix exists. Nobody has checked that argument |
| CL120 | A client that hears no honest endpoint in time accepts retired keys | A whole timeout stops the test's forgery, but lets one hung endpoint delay reads by 5 to 10 s. The argument that no wait suffices is unchecked |
| KN10 | A fork that is reported as a truncation, and one false alarm | Removing that alarm would hide real forks |
| KE13 | A wiped gateway with a slow clock serves an older round as fresh, if every upstream lags and misreports the clock | **A fix exists and is not applied:** 30 s of stale prices after each start of a gateway |
| SC6 | A halt after a lost log | The attempt lets a member sign twice |
| CO313 | A node that stays behind, in three cases that were found by reading | The attempt served dropped rounds. **An atomic truncation and jump is left to try** |

There was no time for KN26, KN27, SO283, SO707, SO1162, CL205, CO1020, CO1194, the rest of EV1282, or the deadlines at the limits (CO832, CO840, KP15, CO314).
The main job's 12% more processor time is still untraced. [The list of bugs](bugs.md) has every open one.

## Fixes and their costs

| Bug | Cost | Check on real programs |
|---|---|---|
| CO1260, a halt beside repaired members | The first round that needs such a member fails 16 views, so a few rounds of 1 s are still late or skipped | The tester's case, with 22 and 120 members |
| CO1271, a halt behind a pruned checkpoint | A faulty peer can prevent the comparison with the checkpoint's round | Script and reviewer |
| CO1173, a launch with standbys | A standby discloses its active node's address | Script and reviewer |
| CO1171, a round without reveals | One more write at a separate signer: 1 ms at 400 pairs, and 5 ms at 4,000 | Script and reviewer |
| CO1240, the frame limit at 250 ms | A faulty member may send 192 frames a second instead of 144 | None. It showed only in the simulator |
| CO1241, a lost request of a non-member | A queue of 768 requests instead of 256 | None |
| CO1300, `not_published` for published rounds | One read of a header for each gap at a start | Script and reviewer |
| CO313d, a gateway on a dropped branch | `/v1/handovers` can answer 503 until an upstream has the hashes | Reviewer |
| HI1193, an old round as fresh | A starting node can be fresh one fetch later | No regression in 12 starts, which is weak evidence for a bug of 1 in 12 |
| KE6, in part | Beside a wrong vendor without a `Date` header, 54% of the results are firm instead of 68%, and none in a trend | Script and reviewer |
| KE7, in part | The new bug SO1310: one wrong vendor and a quiet stablecoin book leave bounds without a firm price. The wrong price was worse | Script and reviewer |
| KN10, in part | One header and one proof at such a truncation | None. The reviewer ran 171 generated cases in both SDKs |
| EV1280, EV1281, and most of EV1282 | One request at each change of the EVM node | Scripts and reviewer. The last change (EV1320, EV1321) was only read by a second model |
| CL1121, CL1181 | Up to 10 more failed requests at a gap | Reviewer |
| CO1270, OP1191, OP1192, OP1291, OP1292 | None | All but OP1192 and OP1291 |

## Replaced and changed tests

The `replaced-tests-*.md` files and [the audit](audit-of-tests-and-promises.md) have those of earlier changes.

| Test | Change | Checked by |
|---|---|---|
| The expected failures of CO1171, KE6, KE7 and KN10 | They became regression tests, and what remains of each bug has a new expected failure | The reviewers. The new ones of KE6, EV1282, CO1194 and CO1260 had no second reader |
| The feed's test transport | It sends a `Date` header, which **loosens** `TestOneFaultyVendorDoesNotMoveTheReport` | The reviewer of the prices |
| `TestCandlesBeforeAndAfterAMissingRoundAreComplete` | Its mock also refuses a page of one round | The reviewer of the clients |
| `TestRelayerLeavesASlowNode` | It covers a second request | A second model, by reading |
| The fault proxy's tests | At most one case runs for each core. Eight on two cores exceeded their timeouts | The reviewer of the core |
| The README's test command | It has a timeout of 60 minutes for each package, because the simulator exceeded Go's 10 on two cores | The reviewer of the core |

## Final checks

The product's code is that of 94e7f363. Later commits change only tests and documents.

| Check | Result |
|---|---|
| Each promise, with 120 validators on separate machines | No fork, lost round, wrong price or panic, also after two power losses of every machine. Deadlines, inclusion and the priced share had violations, of which several are not traced. [Its own file](final-recorded-check.md) has each promise |
| An upgrade in place of a loaded network of 0.3.0, with crashes, handovers, and readers of both releases | 398,469 checks without a violation. Of those, 380,360 compare one price, 2,019 that a served round is still served, and 1,167 that an answer is unchanged |
| The README's commands, from a fresh clone | All 13 checks pass. They omit its test command |
| [The main job](main-job.md#after-175b229f) | It passes on an idle machine at 6f7fced9. At 175b229f it violated `inclusion` twice on an overloaded one |
| The 93 reproductions of earlier releases | 84 passed on a saturated machine, and the other 9 in a second run. Seven of those had failed in their setup, one exceeded a limit of 0.15 s, and one got a longer, complete page from its cache than from the gateway, which is not traced |
| The 113 reproductions of the bugs of 0.3.0, at 175b229f to 6f7fced9 | 106 pass, some in a second run. The table below has the others |
| New seeds of the simulator, with retentions | 4,000 at 6f7fced9 and 16,000 at 94e7f363. Two violate `inclusion` (CO1194) |
| Repetition of the 61 changed tests | No failure in 9,183 runs |
| The same under the race detector | 1,184 runs. Two tests of the fault proxy failed all three of their runs by timeouts, without a data race. CI does not run them under the detector |
| `.ci/run` from a fresh clone, at 058dde2d | It passes in 41 minutes. The runs on two cores that are described below overlapped its later stages |
| The README's test command on two cores | **No complete run passed.** See below |

| Reproduction | Result |
|---|---|
| `old_snapshots_serve_fresh_regression` | It showed HI1193 in 1 of 12 starts, which is now fixed |
| `average_changes_after_crash` | It still fails. The first answer now says that it is provisional (HI603) |
| `last_price_is_uncertified_base`, `watch_calls_unknown_round_skipped`, `after_ms_refuses_provable_round` | They show nothing, because no kill left the uncertified base that they need |
| `handover_lost_with_departing_member` | Its handover is dropped on this host, also by 0.3.0. It passes with epochs of 5 rounds instead of 2 |
| `resumed_subscribers_never_catch_up` | It shows nothing, because its 10,000 subscribers lagged on 3 or 4 shared cores before the fault |

**Two cores.** The first run failed in the fault proxy and at the simulator's timeout, and both causes are fixed above. A second run covered the later packages, except `internal/protocol`, in 42 minutes.
The host took over a third of those cores' time, and other jobs ran on them briefly. Three tests of real processes failed:

- `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` read only stale rounds, 4.5 s old, beside the store's tests.
- In `TestStandbyTakesOver`, a member's reports stayed uncounted.
- In `TestDelegatedListingFailoverAndKeyRemovalLoseNoRound`, a node was a standby when the test expected it to be active, after stalls of up to 645 ms.

The first then passed on two cores. The other two failed again while CI kept the machine at a load of 55 to 110, and the host took about 30%.
Once the host took nothing, both passed twice on two cores, and so did all of `test/operations`. So those two need cores that they do not share, and remain a risk on a starved host.
