# Review of the late votes, the proposals and the merged checker

This is a model-made review. The reviewer wrote none of the reviewed code.

## Late votes

The [design](late-votes.md) adds a wait of up to 2 s between the check of a round's age and the answer. A round is stale after two periods plus the clock skew, so the wait matters at periods of about 1 s and less.

| Bug | Finding | Fix |
|---|---|---|
| CL620 | Go's `GetUpdate` checked the age before the wait only, and so returned a stale round without an error. `/v1/calldata` likewise said `"stale": false` | Both check the age again |
| CL621 | If no endpoint adds a signer, one that does not answer costs the whole 2 s. TypeScript, which did check again, then failed beside healthy endpoints | For the latest round, both SDKs wait at most half the time until it is stale |

Each new test fails without its fix. The other questions were answered by reading:

| Question | Answer |
|---|---|
| Can a node serve an invalid certificate? | No. Only `Request.Improve` replaces one, after the verification that any round gets. The cache is keyed by the header's hash |
| Can a fuller certificate prove something else, or a fork? | No. It is verified against the held header, and is never stored or given to the fork search |
| Is a vote swallowed? | No. `Receive` consumes only the two new messages |
| Can a vote leave before its sync? | No. An own vote is recorded after the step's writes and sends |
| Is the state bounded? | Yes: 132 rounds, two votes per member, and one responder per round. A non-member can only create the ring's empty slots |
| Handover, restart, shutdown | Votes of an abandoned incarnation name another block hash. `Close` follows the network's, and the one goroutine that outlives it reads only atomic fields of the store |

Two costs remain, and neither was measured:

- A gateway's client can request 128 unsearched rounds at once. The gateway then opens up to 128 connections to each upstream, whose default limit is 256. Each round is searched only once.
- The relayer and `/v1/calldata` still wait for a silent source, up to 2 s and 1.5 s, if no other source adds a signer.

## Proposals

Reading found no bug in the fixes of CO483, CO484 and OP423, and no test was added.

- `listDocuments` only removes and reorders documents that the operator or a listing key has approved, and the replica checks each one again.
- A handover that changes only a weight still makes every other change of that weight stale. So an applied change cannot be replayed after a later one has reverted it.
- A listing key's documents rank behind every change of members, and take at most 7 of a report's 16 approvals.
- An unannounced file is not held back in the last tenth of an epoch. A removal that arrives then can lose to it, which is the open part of OP423.

## The merged checker

The reviewer compared both checkers at 519e937f with `check/verify` and `lab/report` after the merge, function by function. Every old check has a successor. Three were weaker than necessary:

| Bug | Finding | Fix |
|---|---|---|
| LB622 | `mayBeAbsent` exempted any fault between the newest published round's tick and the commit. That included a usable slow link, and a pause between the two ticks. Such a member has ticked and can be timely, so a real violation of Inclusion passed | Only a fault that silences the member at that tick or just before its commit, or a restart in between, exempts it |
| LB623 | The fix of LB2 took the incarnation from the restart's event, and never lowered it. After a restart from a handover the next committee keeps the older incarnation, so the continuing members' later freezes listed no entry, and witnessed nothing | The tracer reads the replica's incarnation |
| LB624 | A Byzantine node's forged proof counted as a case of `evidence`, so that promise could be shown without one valid proof | It is no case |

Each has an altered record or trace that passed before the fix. The fixed checker gave the same verdicts as the merged one on 24 recorded runs of the lab,
including the run that had motivated `mayBeAbsent`. Two new runs of 12 validators, `production-mixed` and `rotate-kill-all`, passed.

### The looser rules that stay

| Rule | Verdict |
|---|---|
| The rest of `mayBeAbsent` | The rule Omit justifies it, and it covers no reveal. It is slightly wider than the guarantee: a member that paused only across the previous tick is timely in this round |
| Freezes of an abandoned incarnation are ignored | Justified: a restart discards those entries. The old lab had the same rule for the freezes themselves |
| A round is not due until the previous committee can publish its handover | Justified: no committee can start without it. The old lab had this rule |
| A wiped node may serve an older round until it is healthy and connected | Justified, because it must mark the round stale. `TestExemptionsOfAWipedNodeEnd` shows that the exemption ends |
| `last-value` exempts a node without a round since its wipe | Justified. The same test shows that it ends with the first served round |
| In the lab, a later round on a node's stream meets the deadline of an earlier one | The merge's table omits this. A stream that skips a round still violates `order` |
| Rounds after an unfetched round that appeared after the end are not checked | The table omits this too. It affects no round of the plan that was served in time |

### Tests and cases

No test function was deleted, and the only deleted case is "failed audit", whose event no longer exists. `TestMutatedRounds` has all 12 cases, but no longer requires that each causes exactly one violation.
`TestMutatedRecordsAreRejected` requires a violating record for each check. In the lab, each check of traces must have a case of its own.
Other checks share the count of their row or invariant, so one of them can lack cases unnoticed: `checkLastPricedRounds` has none in a run whose results are all firm.

One blind spot is older than the merge, and stays. The tracer remembers entries only 4 heights ahead, so a freeze in a backlog of overlapping rounds lists none.
In the recorded run of `production-mixed` at 1 s, 53 of 484 freezes listed no entry, probably for that reason. Inclusion is unchecked for such heights.

## Not checked

- The Solidity verifier. The review assumed that it accepts the same certificates as `Header.Verify`.
- Late votes under real floods, with 120 members, or beside a node of release 0.2.2.
- The lab's measurements (prices, coverage, liquidations), its correction of clocks across hosts, and `check/recorder`.
- The fixed checker on separate machines, or with more than 24 validators.
