# KN1: a quorum that starts from old disks with slow clocks signs a round again

- **State:** partly fixed. The rest has the proof below, which a second model has checked by reading
- **Found by:** the journal of the restarts, as a stated assumption; a review (a model) showed that a fix is left
- **Test:** `TestGatewayKeepsOldDisksWithSlowClocksFromSigningARoundAgain`, `TestNonMemberKeepsOldDisksWithSlowClocksFromSigningARoundAgain` (`internal/protocol/replica`),
  and the expected failure `TestKnownOldDisksWithSlowClocksSignARoundAgain` (`internal/protocol/scenarios/recovery`)

**Symptom.** All members start from snapshots that precede round 2, with clocks 20 s behind those of their earlier processes. They commit for round 2 again, so it can get two values.

**Cause.** With every log old, only the clocks say which rounds were due.

## Fixed: a reachable node holds the round

[The discovery](../discovery.md) was said to cover that case, and did not. The slow clocks closed the fence, so no restart was needed, and the members asked neither gateways nor non-members.
They now ask both until their first signature, unless members of W/3 started over a horizon ago. The first commit waits for a configured gateway or a proven round until 4 s after the start, or until W/3 have committed.

**Cost.** After a start of over two thirds, a silent gateway delays a round that is due in the first 4 s. The fix ran only in virtual time, because the real programs have no setting for another clock.

## Proof for the rest

Let round r be due at true time T. Both runs are healthy until a snapshot of all disks at T - 25 s, and all clocks are 15 s fast until then, which the Budget allows.

| | Run X | Run Y |
|---|---|---|
| T - 25 s | All members lose power | They continue |
| T - 15 s | | They certify r, and a client that no node can reach receives it |
| T - 10 s | They start with corrected clocks | They start from the snapshots, with corrected clocks |

From T - 10 s on, the disks, the clocks and the messages of all reachable nodes are equal in X and Y. So is every other source of time, such as NTP and the vendors' timestamps, because both runs have the same true time.
The members therefore act alike in both. X is within budget from then on, so Deadline requires a certified round r. In Y that round has a new sample, and violates Agreement. No behavior keeps both promises.

A rule could instead prevent Y, by ticking only once a second source agrees that r is due. That source must be independent of the clocks and right to well under one deadline.
The assumptions give none: vendors may have no timestamps, and may freeze. With such vendors the rule must trust the clocks or miss the Deadline.

**What giving up the Deadline would buy.** Calling r `unknown` is no wrong answer in X, only a missing one. [A variant](../variants/fence-to-the-horizon-after-a-start-of-all.patch) does that: it fences a quorum of started members to their horizon.
It passes the test of this bug. These are the rounds that four simulated members lose in a power loss of 2 s, at three phases, with the default `max_clock_skew`:

| Period | Now | With the variant |
|---|--:|--:|
| 1 s | 2 to 3 | 32 to 33 |
| 30 s | 0 | 1 to 2 |

It breaks Deadline and Recovery after every power loss, and covers only clocks within `max_clock_skew`. Beyond that, no finite wait helps: for a wait D, repeat both runs with clocks that were more than D fast.
So within the skew this is a choice between two promises, and beyond it the only safe rule is never to resume without an operator.

**Not built.** The vendors' timestamps could reveal a clock that is slow *now*, as after a restore of a virtual machine. That narrows the case for members with such vendors, and leaves Y as it is.
