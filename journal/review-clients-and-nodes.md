# Review of the SDKs, gateway, store and node

A review of the changes since 0fe89c5 against Isolation, Order, Durability, Freshness, Bounded work and the rule on retired keys.
It found no way to return a wrong or unverified price as fresh within the trust assumptions, and no loss of a saved round.
Each fault below has a test that failed before its fix.

## Faults

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A client or view that was used after `Close` returned a longer branch as fresh, and saved no handover. 0fe89c5 did both checks | Moving them to background tasks tied them to `Close`, which ended those tasks for good | `Close` cancels only the running tasks | `TestReadAfterCloseStill…` (two) |
| One endpoint delayed a running Go view by its timeouts | The view waited for one stream, and then for that endpoint's handovers | See below | `TestRunningViewDoesNotWaitForTheTimeoutOfItsEndpoint`, `TestRunningViewBesideAFaultyEndpoint` |
| `Subscribe(ctx, 0)`, and so `oracle watch`, started at the stale round of a lagging or lying endpoint | The backlog was skipped only for views | After a stale first round, read the latest round, and leave the stream if that is newer | `TestSubscriptionFromTheLatestRound…` (two) |
| One endpoint turned `GetLastPrice`'s `stale` into `no_price` | An unsigned `never_priced` ended the read | Ask the other endpoints, as TypeScript does. The lying endpoint's test now accepts only `stale` | `TestEndpointCannotDenyALastPrice` |
| A forged round that a repair of 0fe89c5 had stored was reported as damage, but still served, and no repair could replace it | The record stayed readable, so it contradicted every honest replacement | The scrub rejects that hash in memory. Expiry uses the child's timestamp too, which the forger cannot choose | `TestStoredRoundOfExpiredKeysThatItsChildDoesNotNameIsReplaced` |
| In TypeScript, refused history reads delayed the latest price by 500 to 1,000 ms | One backoff for all reads | The latest read waits only after a failure of its own, as in Go | `latest-read.test.ts` |
| TypeScript's `getLastPrice` gave `no_price` or `unknown_pair` for a stale round | The order of two checks | `stale` comes first, as in Go | `latest-read.test.ts` |

A denied last price now waits for every endpoint, so a hung one costs that read a timeout. That applies only to a pair without any price.

### The running view

Two designs were considered.

1. One deadline for a stream's round and its verification. The bound would still include the extra delay for congested links, up to 5 s,
   and an honest endpoint with many handovers would have less time. It was not built.
2. While the next round is overdue, poll every endpoint for its latest round, once per overdue delay (1 to 3 s). This was built.
   The stream's timeouts no longer matter to the view. A healthy network causes no poll, all views of a client share each one,
   and a repeated poll in a halt is a 304. A client with one endpoint does not poll.

The poll's time comes from the wall clock. A timer that each delivery resets would let an endpoint keep a view behind with late rounds that are still fresh.

With a 1 s period, 8 rounds and a handover, 1 of 64 lying endpoints delayed a round by over 4.5 s before the change, and none of 100 after it.
The generator rarely keeps a stream honest and delays its committee, so the directed test is the one that guards the fix.

## A fix that was withdrawn

A gateway applies the 14-day rule only at its start, and so does a validator. In a test, a running gateway accepted a current round from
the committee of a 30-day-old tip. If that committee has retired and lost its keys, a lying upstream can feed the gateway forged prices.
SDK clients still refuse them, but plain HTTP readers would not.

Checking the age before each append closed that, and failed `TestStartsAfterACheckpoint`, which requires a running gateway to resume after a
halt of 14 days. That is the Recovery invariant, and a node cannot tell such a halt from a retirement that it missed. The check was withdrawn,
and the [second pass](#second-pass) restored it.

## Limits that remain

- Of a run of forged rounds from 0fe89c5, the scrub rejects only the last, and no replacement links to the one before it. That store needs a resynchronization.
- A read waits only briefly for the check of a longer branch, and ignores its refusal. 0fe89c5 failed such a read, which let history load stop the latest price.
- A TypeScript view has no poll. Its one deadline per round bounds the delay at about one request timeout (read, not measured).

## Read without a finding

Term, expiry and timestamp checks of both SDKs; the shared requests and their cancellation; the checkpoint saver; bounded decoding; the gateway's
lease and recovery; staged repair and its crash points; earlier handovers; urgent steps in the API; the TLS record budget, also against the record
sizes of 0fe89c5; the suspension of a duplicate; the new quantile selection, float conversion and reveal digest.

## Strictness of the tests

Each test and checker of these packages, `test/` and `check/` that changed since 0fe89c5 was compared token by token, and so was each test of the
earlier review with its original. None of the latter lost a limit or an assertion. Most differences are line breaks and renamed types.

| Test | Change | Judgment |
|---|---|---|
| `TestForkRaisesTheAlarmAndIsResolved` | The discarded node restarted last, also on a young network | Restored for young networks. On an old one it needs a running member's checkpoint |
| `TestLongRetiredKeysCannotReplaceADamagedRound` | None, but it also passed if no repair happened | It now requires the genuine round |
| `TestLostCommitteeOfTheTipDropsItsRounds`, `TestPriceAtATimeCarriesItsSuccessor`, two range tests in TypeScript, the dashboard's bad target | The behavior was reversed on purpose | Their replacements are as strict |
| `TestOnlyARestartExcusesNoPriceDuringTheWarmUp` | Deleted | A restart now excuses nothing: the row `warm-up` has the same bounds |
| The rows `coverage` and `warm-up` | One set of rounds became two | Stricter, except that a pair's minimum allowance of 2 rounds applies to each set |
| The row `freshness` | A restart excuses the stale flag only until the node has caught up. A full or slow disk and a slow or one-way link now count as restarts | Stricter for restarts, slightly looser for those faults |

`go test ./internal/gateway` took 102 s, because a test that sleeps for 60 s ran after two sequential ones of 20 s. The two connection tests now start
their waits first, and it takes 61 s with the same limits. A new test covers a validator's repair from several answers.

## Second pass

Another reviewer read the seven fixes, the transport's admission, the store's repair and the history slots. This pass was not clean. It found no fault
in those parts, but it confirmed the faults below. None lets an endpoint without a quorum's keys forge a price.

| Fault | Fix | Test |
|---|---|---|
| A running gateway extended a tip of any age | It applies the check of its start before each subscription and batch. Its log, status and doctor name the cause | `TestRunningGatewayDoesNotExtendAnExpiredChain` |
| After a refused or timed-out check of a longer branch, no fork alarm followed: the checkpoint had moved to that branch, so nothing was compared again | Both SDKs repeat that check in the background with each new round | `TestRefusedBranchCheckIsRepeated`, `isolation.test.ts` |
| One endpoint turned `delisted` into `unknown_pair`, in Go for a whole term | For an unlisted pair, both SDKs ask every endpoint once per term, for at most the hedge delay | `TestEndpointCannotDenyADelisting`, `history.test.ts` |
| TypeScript's `getPairs` threw `stale` in a halt | It returns the list of the newest stale answer, as Go does | `history.test.ts` |
| A gateway's `OraclePairsUnpriced` fired for FX each weekend | It skips a pair that was unpriced a week ago, but priced half a week ago | `alerts_test.yml` |
| An empty validator did not say which round it lacks | Its `wait_reason` names the first round and the remedy | `TestEmptyValidatorNamesTheMissingRoundAfterTheLaunch` |

**The gateway.** `TestStartsAfterACheckpoint` required the very behavior that is now refused, 14 days and about 90 s after the tip. A grace period
would have passed it, and only moved the limit. Storing the round without serving it would have let a restart trust it. So the test now
requires the refusal, restarts once with `--trust-expired-checkpoint`, and keeps all its later assertions. The cost is an exception to Recovery:
after a halt of over 14 days a gateway needs its operator, as every SDK client does.

**The short wait for a branch check** gives an endpoint nothing unless a quorum has signed two branches, because every price still needs a certificate
of the checkpoint's term. In a real fork the alarm follows if the endpoint eventually answers honestly. A lying endpoint can send the client's own round,
or claim that it is pruned, and no wait changes that. The client then needs a header from an endpoint on the other branch, or a node's fork report.

**The alert.** A plain comparison with last week would silence a pair that stays unpriced, so the rule has the second term.

**`committee approve`** still takes 10 s for a pair that no vendor lists. One vendor ignores an unknown symbol, which looks like a quiet market.
The approval precedes that wait, and the command now says so.

### Suspicions without a finding

| Suspicion | Result |
|---|---|
| The TLS budget closes an honest connection whose frames end near a record's end | No: `TestRecordBudgetAdmitsHonestFramesAtRecordBoundaries`, which fails with one record less |
| The 14-day check stops a gateway after shorter halts, or during a catch-up from a recent checkpoint | No: both tests in `expiry_test.go` |
| A replayed duplicate refusal suspends a validator; an eviction or a reset of the limiters locks a member out | Read only. A suspension needs over a third of the weight, and outbound dials bypass admission |
| Staged forged rounds block a repair; the scrub rejects a genuine round | Read only. A failed repair discards them, and a forged round links to its genuine parent |
| Retired keys forge an earlier handover | Read only. The checkpoint's terms fix its round. Without a checkpoint, only a reader with an expired root needs that handover |

### On a devnet

Four validators, 40 pairs and a 2 s period.

| Case | Result |
|---|---|
| A full tmpfs under the checkpoints of the Go liquidator and the TypeScript README's engine, beside a hung endpoint and one with 4 MB replies | Both processed every round after their first, and logged the failed writes. `oracle price` took 0.55 s |
| A gateway from a checkpoint after two handovers, with those two endpoints as upstreams | It followed with a peak of 65 MB. Its bundle passed an audit from genesis |
| 150 stalled history downloads | The latest price took at most 5 ms on a validator with every slot taken, and a restarted client 30 ms. On the gateway it took 12 ms, but the history was too small to fill its slots |
| A halt of 26 s | `oracle price`, `--at` and `time_ms` all gave `stale` |

### Limits that remain

- A running validator applies no 14-day rule.
- A node that started at a checkpoint does not list earlier delistings. A TypeScript client still believes an unsigned `delisted` for an unlisted pair, and a view's snapshot makes no search.
- The alert still fires in a gateway's first weekend, on holidays, and for the hour that daylight saving time shifts.
- On a full disk a client cannot save the proof of a fork, so its alarm does not survive a restart.

## Third pass

A third reviewer read the fixes of the second pass, both SDKs, the API's freshness, the gateway, the store's recovery and the transport, and then the
stated limits. **This pass was not clean.** Two faults gave a plain HTTP reader a wrong or outdated price. None affected a price that an SDK returns.
Each fault has a test that failed before its fix, except the log line. The fixes of this pass are unreviewed.

| Severity | Fault | Fix | Test |
|---|---|---|---|
| High, rare | A running validator stored and served rounds on a tip of any age | It checks the age before each append, and exits | `TestRunningValidatorDoesNotExtendAnExpiredChain` |
| Medium | A round that a quorum's fast clocks had dated an hour ahead was served with `stale: false` for that whole hour of halt. `/readyz` passed, and `OracleRoundStale` did not fire | It is stale while it is over a period plus twice the skew ahead. The alert uses the absolute age | `TestRoundThatIsDatedInTheFutureIsStale`, `alerts_test.yml` |
| Medium, rare | A start took the clean pages of a failed sync for durable votes and rounds | It evicts them before it reads | `TestOpenReads…FromTheDisk` (two) |
| Low | TypeScript believed an unsigned `delisted`. Reads by time and `getPairs` asked one endpoint, a failed search counted for a whole term, and a relisted pair was unknown in between | The status only starts a search for the committee that proves it. The other rules are Go's | `delistings.test.ts` |
| Low | 32 concurrent ranges took TypeScript to 384 MB | A large response must have the form of an honest one | `isolation.test.ts` |
| Cosmetic | The bootstrap logged `last_error=<nil>` | The attribute is omitted | None |

### The validator's root of trust

A validator cannot tell a halt of 14 days from a retirement that it missed: only a quorum at its own height would show that, and then there would be no halt.

| Option | Outcome |
|---|---|
| Keep voting and storing, and refuse latest values until an operator confirms | Not built. It needs a durable marker, or a restart would trust the stored rounds, and nobody could read the rounds that it certifies |
| Exit as soon as the tip expires | Not built. The last round must stay readable in a halt |
| Exit before the first append after that | Built. It equals a crash before the write, and the restart names the remedy |

The cost is an exception to Recovery: after a halt of over 14 days, validators need their operators, as gateways and clients already do.
`--trust-expired-checkpoint` lifts the rule for the life of a process. A wall clock that steps 14 days ahead also stops the validator until it is corrected.

### The future round

The SDKs refuse a round that is over a period plus the skew ahead. The API's bound has the skew twice, because a quorum at +15 s and a node at −15 s are
within the assumptions, and at a period of 3 s the SDK's bound would flag that healthy node. A limit remains: once the round's time approaches, its
old prices look fresh until the next round, to every reader. Nothing certified says when they were sampled.

### The failed sync

The stated limit was too narrow. No precise kill was needed: if the sync of a start failed, nothing erased the pages, and the next start's sync succeeded.
Rewriting the tail would also work, but it writes over synced records. Eviction writes nothing, and a lost tail is then an ordinary torn one.
The tests count the bytes that `Open` reads from the device: 0 before, the whole log or segment after. No failing device was tested.
Eviction is advisory, and does not reach the cache of ZFS, or systems other than Linux.

### Memory in TypeScript

Peak resident MB of 32 concurrent `getRounds(1, 1000)` against one endpoint, on Node.js 20.20 at a load average of 70, one run each. Each body but the last has one valid round and padding.

| Padding | Before | After |
|---|--:|--:|
| None | 107 | 104 |
| 199,000 distinct field names; 99,000 objects with one each | 384; 324 | 161; 169 |
| 99,000 objects with the field `1000` | 276 | 155 |
| One, 4,000 or 199,000 two-byte strings | 285; 285; 322 | 115; 116; 115 |
| Strings with one escape each | 261 | 106 |
| Permutations of 60 field names | 215 | 192 |
| Long or short ASCII strings | 209; 207 | 193; 219 |
| 16,384 results with the longest accepted prices | 258 | 209 |

- **Wrong guess** of the first attempt: that permuted names cost as much as distinct ones.
- Dropping an endpoint's queued responses after one is rejected was not built, because the costly bodies pass verification.
- The scan of the names takes 16 of the 50 ms that decode a round of 16,384 pairs.
- **Not a hard bound.** Four such batches in a row reached 263 MB with short strings. That is garbage: under a heap limit of 64 MB they took 168 MB.

### Read without a finding

The gateway's age check against checkpoints and clock steps; the repeated branch checks, whose requests stay bounded; Go's merged delistings; last prices, averages
and reads by time; `oracle restore`; repair and scrub; the handshake, gossip, large replies and the pooled buffers of the transport and the log.

Two small limits remain. A branch check that an endpoint refuses for 1,024 rounds can lose its trusted header, and then raises no alarm.
A Go snapshot makes no search for a delisting, whereas a TypeScript one verifies the endpoint's claim.

### Strictness of the remaining tests

Compared with 0fe89c5: `internal/home`, `internal/cli/doctor`, the lab's checkers and their tests, and `test/`.

| Test or checker | Change | Judgment |
|---|---|---|
| `TestOperatorsFollowTheManual` | Its gateway had three upstreams instead of one | Looser. Restored on young networks |
| The same | The block "Upgrade" is retried | Only its new feed probe can pass on a retry |
| `TestChecksReportEachFault` | An old network now expects the expired root | The former message has its own test |
| `TestAllDisksLost` and others | Branches for old networks | Young networks keep every assertion |
| The lab's liquidation audit | The tolerance grows by half of an active dispersion | Only under that fault, which is new |
| The lab's clock correction | Stamps move by the estimated host offsets | The tolerance is unchanged, and `freshness` adds the offset back |
| The lab's frozen prices | Pegged pairs count too | Stricter |
| Eight `bench-*` scenarios | Deleted | The lab no longer asserts a p99 of 850 ms with 39 crashed members, or a maximum of 650 ms at a 30 s period |

Everything else differs in line breaks, names and added cases.

## Review of the changes since a0a1f7a

The pass was not clean: both SDKs could lose a fork alarm in two ways. It found no fault in the node, the transport, the store or the API.

### A postponed branch check could be lost

Both faults need a real fork, and an endpoint on the other branch that refuses the check for a while. The client then followed that branch without an alarm.

| Fault | Cause | Fix |
|---|---|---|
| A second refusal replaced the postponed check | The repeated check cleared its header while it ran. A read that skipped a round postponed its own header, which was already on the endpoint's branch, and the first refusal to arrive won | The header stays until the endpoint answers for it |
| No alarm after 1,024 further headers | The alarm depended on the kept headers, which had evicted the trusted one. In TypeScript, reads of history evict it too | The postponed header keeps its certificate, and is compared with the answer directly |

The last pass had noted the second as a small limit. The first is far more likely: a client that polls less often than once a round runs that race on every read.
Each of the four tests fails without its fix. **Wrong guess:** the first Go test of the race passed, because its next read emptied the slot before the delayed refusal arrived.

One limit remains. An endpoint has one postponed check, the oldest. If that round precedes the fork, and the client has meanwhile followed the other branch
on another endpoint, the later refused check is not repeated. A list would need a bound, and so have the same limit.

### Tested without a finding

| Suspicion | Test | Result |
|---|---|---|
| The hand-written decoder differs from protobuf's, or aliases its buffer | `FuzzDecodeAsProtobuf` | No difference in 739,000 inputs |
| Pooled frame buffers mix messages | `TestConcurrentConnectionsDoNotShareBufferContents`: four senders, sizes at the frame boundaries, pings between parts | 20 runs with the race detector. It fails if the buffer returns to the pool early |
| A truncated bulk message survives its connection | `TestTruncatedMessageIsNotCompletedAfterAReconnect` | It does not |
| Pooled transcript buffers mix rounds | `TestConcurrentTranscriptsDoNotShareBufferContents` | They do not. With the race detector it fails if the buffer returns early |
| The expiry rule stops a catch-up through old rounds | `TestValidatorWithExpiredRoundsCatchesUpToARecentCheckpoint`, and `test/operations -old-network` for the manual's recovery | Both pass |
| A genesis 30 days before the launch | `TestLaunchWithAnExpiredGenesisNeedsTheOverrideOnce` | One start with the flag suffices |
| TypeScript refuses an honest large response | One run against the Go API: 16,384 pairs of 41 characters that start with digits, member names of 64, prices of 27 | The latest round, pairs, committee, ranges and stream all verify |
| Eviction slows a start | 64 MiB, three runs on the shared VM | 7 to 17 ms, and 25 to 38 ms more to read all of it again |

No secret report can leave through a reused buffer: each is truncated before use, only the new length is written, and the log's padding is zeroed. That was read, and only the padding has a test.
`oracle doctor` also evicts the last 64 MiB of a running node's rounds, which costs that node the reads above.

### Strictness of the changed tests

| Test | Change | Judgment |
|---|---|---|
| `TestEntryMessagesDecodeAsProtobufDecodesThem` | Became `TestFrequentMessagesDecodeAsProtobufDecodesThem` | Stricter: the same mutations, three more messages, and aliasing |
| `TestLatestRoundWaitsForRecovery` | A constant wall clock replaces a future round | Stricter: `stale` can no longer come from the age. Its timeout still uses the real clock |
| `TestRestartRestoresTheLogAndTheRounds` | Three records in one batch | Stricter |
| `TestSyncJobIsAnswered`, `TestRecordThatImitatesABatchIsIgnored`, `FuzzRecoverRecords`, the node's fixture | New arguments | The same assertions |
| `TestOperatorsFollowTheManual` | One upstream on young networks | Stricter |
| `deploy/alerts_test.yml`, `isolation.test.ts` | Added cases | Stricter |

## Review of the postponed branch checks

Another reviewer read 9214651, and then both SDKs and the gateway. **The pass was not clean:** four more sequences lost a fork alarm. Each needs a real
fork, a client that skips rounds across it, and a failed check. It found no wrong or outdated price without a fork, no false alarm, no stall and
no unbounded memory. The fixes of this pass are unreviewed.

| Severity | SDKs | Fault | Test |
|---|---|---|---|
| Medium | Both | Only the endpoint that had failed a check was asked again. After a failover, which an overloaded endpoint makes likely, nobody was. A pruned round was never asked for again | `TestFailedBranchCheckIsRepeatedAfterAFailover` |
| Low | Both | The known limit: a failed check of a round before the fork displaced all later ones | `TestBranchCheckAfterAFailedOneIsRepeated/refused` |
| Low | Both | A check that joined the running check of another header was neither made nor postponed | `TestBranchCheckAfterAFailedOneIsRepeated/delayed` |
| Low | Go | A contradicting answer whose committee was refused counted as final. TypeScript repeated that check | `TestBranchCheckIsRepeatedAfterARefusedCommittee` |

Each test fails without its fix. `branch-checks.test.ts` has the first three for TypeScript.

The first three have one cause: the postponed check was state of an endpoint, but it describes the client, which has left a header behind unchecked.
The rule is now that **a header whose check has not succeeded when the read continues is postponed, and each endpoint that delivers a newer round answers for it once.**

| Option | Outcome |
|---|---|
| Keep the oldest and the newest failed check of each endpoint | Not built. The one that matters can lie between them, and a failover still loses both |
| One list, from which any answer removes a header | Not built. An endpoint on the trusted branch, or a lying one, would suppress the request to the others |
| One list of 1,024 headers, each with the endpoints that have answered | Built. When it is full, the oldest answered header is evicted, or else the new one is dropped |

An endpoint has one repeated request in flight, and its first refusal ends the series until the next round. A faulty endpoint therefore costs each other one at most one
background request per advance of the checkpoint. TypeScript now skips the pairing check of an answer that names the trusted hash, as Go does.
After the fourth fix, a Go read continues when the committee of a contradicting answer is refused, as it does after any other refusal, and as in TypeScript.

A forged answer to a repeated check raises no alarm, fails no read, and is not requested again (`TestForgedAnswerToARepeatedBranchCheckRaisesNoAlarm`, and in TypeScript).
The gateway, subscriptions, views, last prices, reads by time, averages and the checkpoint file were read without a finding. No existing assertion changed.
`internal/faulttest/faultproxy` passed with new seeds: 100 from 930001 in Go, and 40 from 920001 in TypeScript.

### Limits that remain

- The list is not saved. A process that exits before a repeated check succeeds, such as `oracle price`, keeps the other branch's checkpoint without an alarm.
- A header that an endpoint refuses for good blocks that endpoint's later postponed checks.
- After 1,024 failed checks, a header can be evicted before every endpoint has answered for it.

## Review of the list of postponed checks

Another reviewer read 311db72 and c41f07d in both SDKs. A missed alarm did not count, because a fork needs a faulty third.
**The pass was not clean:** it found one stall in Go, which is older than the list. It found no wrong or outdated price, no false alarm,
no unbounded memory, requests or goroutines, no data race and no process that fails to exit. The fix is unreviewed.

| Severity | SDK | Fault | Test |
|---|---|---|---|
| Low | Go | An endpoint had 34 connections: 32 for history, one for the latest round and one for background work. A branch check and a repeated one take two. If an honest endpoint's history hung, the latest read then waited for a connection until a request timed out (5 s by default) | `TestHistoryReadsAndBranchChecksLeaveAConnectionForTheLatestRound` |

The test fails without the fix. The limit now counts the probe, the poll of the views and each `checkKind`, which gives 39, and follows a new kind by itself.
Removing the limit was the other option, not built: a dial outlives its request, so only the limit bounds them. TypeScript sets no limit on connections.

### Tested without a finding

| Suspicion | Test | Result |
|---|---|---|
| A postponed check now raises the alarm itself, so an authentic round of another height could be taken for a fork | `TestAuthenticRoundOfAnotherHeightRaisesNoAlarm`, and in `branch-check-isolation.test.ts`: each round answers for each postponed header, across two handovers and skipped rounds | No alarm. The Go test fails without `CheckSameChain` in `compareRound` |
| Each subscription starts its own repeated check, or `Close` waits for it | `TestSubscriptionsShareOneRepeatedBranchCheck`: 50 subscriptions, hung history | One repeated request. Five runs with the race detector |
| A hung check keeps a Node.js process alive | "a process exits although its branch checks hang" | It exits by itself; the checks end after `requestTimeoutMs` |
| A full list floods the honest endpoint after a failover | One run in Go: 1,144 refused checks, then 40 rounds from another endpoint | 1,025 checks in all. The slowest latest read took 6.5 ms |
| A full list lets a lying endpoint occupy the event loop with pairing checks | One run in TypeScript: 1,100 refused checks, then a forged answer to each | Reads from the honest endpoint took 71 to 116 ms, against 61 to 76 ms |

### Differences between the SDKs

These were read, not tested. None gives a wrong price without a fork.

| Answer to a branch check | Go | TypeScript |
|---|---|---|
| Forged, in a read's own check | The attempt fails | The read continues, and the check is postponed |
| An authentic round that neither matches nor contradicts | The attempt fails; a repeated check is answered | Passed, since a lying endpoint could as well send the trusted round |
| Not published, as from a lagging backend behind a load balancer | Postponed | An empty range passes |

`docs/guides/sdk.md` now lists the ways to miss a fork. Beside the limits above, a read checks only the checkpoint that it started from, although a
concurrent read may advance it, and a round older than the checkpoint causes no request. Nothing was built for them.

### A hung endpoint prolonged a halt

The review missed this one, and `oracle-check` on 168 machines found it: at a period of 3 s, 563 reads of one client ended together with a stale round,
4 s after the honest gateways had a fresh one. The shared request had begun in the halt. It had the honest endpoints' stale answers and waited 5 s for
the hung one, and every later read joined it. `TestHungEndpointDoesNotProlongAHalt` and `halt-isolation.test.ts` reproduce it, and both fail without the fix.

| Option | Outcome |
|---|---|
| Stop waiting soon after a stale answer | Not built. A lying endpoint's stale round would beat a slow honest one |
| A read that has joined repeats the request if the result is stale | Not built. It still waits for the timeout first, and twice in a halt |
| While an attempt still runs, ask each failed endpoint again after every hedge delay | Built in both SDKs. Only a success counts, so a poll never prolongs the read |

A halt can still be reported for one hedge delay and one request after its end, if the last attempt fails between two polls. The fix is unreviewed.
