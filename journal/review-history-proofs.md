# Model-made review of the SDKs' and gateways' trust rules

A model that had written none of this code read `chain/trust`, `client`, the TypeScript SDK's verifier and `internal/historysync`, and tested each suspicion against servers with generated chains.
The setting is one honest, current endpoint beside a lying endpoint, cache or load balancer, which may hold the keys of a retired quorum. Validators' synchronization with peers was not reviewed.

## Promises

| Promise | Verdict |
|---|---|
| Without keys, no endpoint changes a price, a pair, a round or a time | Held, by reading and in the existing suites |
| A proof replaces no certificate of a restart's base, also of a handover (`follows_base`) | Held. Every term comes from a verified certificate, and the restart's kind can only add a check |
| Keys that the checkpoint shows as retired prove nothing | Held |
| An SDK returns no two branches | Held |
| Retired keys forge nothing beside an honest endpoint | Broken by 1 to 6 and CL312 |
| No other endpoint stalls the latest price | Broken by 7, 8 and CL313 |
| A subscription delivers each round | Broken by 9 |
| A truncation is reported exactly if a verified round was dropped | Broken by 10, 11 and CL310 |
| Programs of 9cdf2d5 need no change | Broken by CL311 |

## Fixed

Each test failed before its fix, except that of 13, which was written afterwards. They are in `client` unless a package is given.

| | Where | Fault | Fix | Test |
|--:|---|---|---|---|
| 1 | Gateway | It had no cross-check, so after a start or a halt it served the first upstream's forged round | Before a fresh round ends a stale chain, it asks the other upstreams for their handovers, for up to 1 s | `TestRetiredKeysCannotForgeAPriceBesideAnHonestUpstream` (`internal/gateway`) |
| 2 | Gateway | After a forged **restart**, the honest rounds looked dropped. It kept the forged price for the test's 50 s, without an alarm | It compares the handovers. Two of one committee are a fork, whatever their certificates' kinds | `TestHonestUpstreamExposesRetiredKeysAfterItsOutage`, `TestForgedRestartWithinTheTermRaisesTheAlarm` |
| 3 | Go | A forged handover with a restart's certificate passed the cross-check: the alarm took it for a damaged file, and that error counted as no answer | A verified rival refuses the advance even if the alarm fails | `TestUncertifiedHandoverDoesNotEvadeTheCrossCheck` |
| 4 | Both SDKs | A process that missed the honest endpoint saved a forged checkpoint. Later ones never asked, or asked about the forger's own committee | The checkpoint keeps `unconfirmed_from` | `TestLaterProcessRepeatsAMissedCrossCheck`; "a later process repeats ..." |
| 5 | Go | `VerifyRoundJSON` left one endpoint out of the cross-check, although the round was not from it | Data of another origin is checked with every endpoint | `TestRetiredKeysCannotForgeARoundFromAnotherChannel` |
| 6 | Go | A caller's short deadline marked the honest endpoint as hung, which cut the next wait to 500 ms | Only the cross-check's own timeout does | `TestShortDeadlineDoesNotShortenTheNextCrossCheck` |
| 7 | Go | Beside a hung endpoint, reads with a deadline of 1 s never passed a wait of 2.5 s. This needs no key | An abandoned cross-check continues in the background | `TestShortDeadlinesReadTheLatestRoundBesideAHungEndpoint` |
| 8 | Go | A forged handover to the current committee refused each honest answer without an alarm | Only a rival of the answer itself is a refusal | `TestRivalHandoverRaisesTheAlarmInsteadOfStallingReads` |
| 9 | Go | `SubscribeAfter` with an expired genesis file and two honest endpoints never got past a retired term | Its own verifier reads the latest round | `TestSubscriptionAfterAnOldParentPassesTheCrossCheck` |
| 10 | Both SDKs | An endpoint's orphans advanced a client, which then reported a truncation and stopped its subscriptions. This needs no key | The cross-check of a stale answer also asks for its round | `TestOrphansCauseNoTruncationInAClientThatHasNotReadThem`; "the orphans of an endpoint ..." |
| 11 | Go | A shared checkpoint file lost the truncation of a round that another process had returned | A writer compares the two checkpoints, and keeps the file until an endpoint has answered | `TestSharedCheckpointFileKeepsATruncation` |
| 12 | Both SDKs, API | An average called the gap before an uncertified base `skipped` | It is `unknown` | `TestGapBeforeAnUncertifiedBaseIsUnknown`; "an average calls ..." |
| 13 | Go | `ExportOrphan` saw only the first 256 orphans | It requests the page that ends with its round | `TestOrphanBeyondTheFirstPageIsExported` |

### Options for 4

| Option | Verdict |
|---|---|
| Save only a checkpoint that every endpoint has confirmed | One dead endpoint would make the file expire |
| Always compare the terms of the last 14 days | Retired keys could stop every client again, and a fresh forged checkpoint has no cross-check |
| **Save the first unconfirmed round** | Chosen. A dead endpoint costs each process 500 ms, and an endpoint that never answers lets keys of the last 14 days raise the alarm |

Asking the answer's own endpoint in every cross-check was tried for 5. It is the simpler rule, but adds a round trip to each command, and three tests rightly noticed the change.

### The wait

The wait of 0.5% of the checkpoint's age is a trade-off, not a proof. An honest endpoint that needs a new TLS connection at a round trip of 330 ms answers after about 1 s, by calculation, and so in time only from an age of 200 s on.
Keys that leak sooner can forge reads until a recheck succeeds, one second later or in the next process.

### Size

The fixes added about 65 lines to the Go SDK, which has 6,576 against the 6,577 of 9cdf2d5. Shorter code made up under half of that, and the rest are the imports of four merged files, so it is no simpler than before.
TypeScript has 4,883 lines against 4,888, after four getters became fields.

## Fixed after the review

| ID | Fault | Fix |
|---|---|---|
| CL310 | If a restart's base was an uncertified rival of the client's own round, both SDKs raised the fork alarm | The restart's certificate on that rival proves a truncation to the rival's parent. The rival's certificate is now verified, since an endpoint could otherwise choose the alarm by changing its kind |
| CL311 | `Price.TotalWeight` was 0 in many past and last prices, so an old program's threshold passed silently | [Each ended term keeps the weight](go-sdk-layers.md#the-total-weight-of-a-past-price) |
| CL312 | A gateway that caught up under retired keys stored their stale rounds, and served them even after its alarm | If any upstream shows the committee's handover, each batch needs a proof under it. If that fails and the batch's upstream shows another handover, the gateway raises the alarm |
| CL313 | Retired keys made a forged round the uncertified base of a distant restart, and the gateway refused the honest rounds without an alarm | A restart above the incarnation of its own committee's handover is a fork. A real base still gets its own certificate first |
| | Go's `GetLastPrice` failed for a relisted pair without a price | It searches the earlier listings again |

### Options for CL312

| Option | Verdict |
|---|---|
| Compare handovers before stale rounds too | Insufficient: a forged round before the handover contradicts no handover |
| Always jump to a cross-checked round first | Not built. A short gap, a halted network and the first round of an empty store have no such jump |
| Refuse without an alarm | A forged handover would stall the honest upstream, whose rounds have no proof under it. So an empty store can now record a fork |
| **A proof under the shown handover** | Chosen. It adds one request per batch of a retired committee, and none with a single upstream. The handovers are cached for 10 s, so a hung upstream adds 1 s per 10 s of catch-up, by calculation |

## Open

By reading, without a test:

- A fork whose other branch restarts across the checkpoint's round is reported as a truncation, with that branch's base. The client holds no earlier header that would show the difference.
- An uncertified rival base that is also a handover still raises the fork alarm in Go, and is refused or raises it in TypeScript. The next committee keeps the old incarnation, by which the SDKs invalidate their caches.
- If the client has verified rounds after the one that a rival base replaces, `BaseRound` is that base's round, although the client's version of it is dropped too. The checkpoint holds no earlier header that would show it.
- A handover of format 1 has no history root, so retired keys can still forge the earlier rounds of its term for a gateway that catches up.

## Assumptions

The rule is that a case is an assumption only if it provably looks the same as a healthy run.

| Bug | Verdict | Reason |
|---|---|---|
| KP2, KE12 | Assumption | Every signed time is a reading of the quorum's clocks. A reader that first sees the round at its date has the bytes of a healthy run, in which it must accept them |
| KE13 | Assumption | The gateway's clock, its upstreams' rounds and their reported clock all shift by the same amount. The old 30 s wait did close this case, so it is the price of being fresh within a period |
| KE20 | Assumption for hidden rounds | A round may take a whole period. The flood of urgent requests and TypeScript's memory bound, which its file lists as not attempted, are not covered by that argument |
| CL120 | Assumption, if no honest endpoint answers in time | The answers are those of a healthy network whose committee never changed, beside a dead endpoint, and isolation requires the read to succeed there. A halt, which its file names, explains only stale rounds |
| KP11 | **Open** | The run that looks the same is a forged one, not a healthy one. The argument rightly shows that the alarm cannot be dropped while certificates carry no time, but keys that cannot sign after their term would close it |

The [Go](replaced-tests-go-sdk.md) and [TypeScript](replaced-tests-typescript-sdk.md) lists of replaced tests have the results of their comparison with 9cdf2d5.
