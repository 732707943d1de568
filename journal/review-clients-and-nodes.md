# Review of the SDKs, gateway, store and node

A review of the changes since 0fe89c5 against Isolation, Order, Durability, Freshness, Bounded work and the rule on retired keys.
It found no way to return a wrong or unverified price as fresh within the trust assumptions, and no loss of a saved round.
Each fault below has a test that failed before its fix.

## Faults

| Fault | Cause | Fix | Test |
|---|---|---|---|
| A client or view that was used after `Close` returned a longer branch as fresh, and saved no handover. 0fe89c5 did both checks | Moving them to background tasks tied them to `Close`, which ended those tasks for good | `Close` cancels only the running tasks | `TestReadAfterCloseStill…` (two) |
| One endpoint delayed a running Go view by its timeouts | The view waited for one stream, and then for that endpoint's handovers | See below | `TestRunningViewDoesNotWaitForTheTimeoutOfItsEndpoint`, `TestRunningViewBesideALyingEndpoint` |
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
and docs/sdk.md states the limit.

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
