# Fence and restarts

**Problem.** Old or lost disks on a third of the weight forked the chain, and the defenses against that halted ordinary upgrades. No file shows whether a log is current, but round numbers follow the clock.

## Decisions

These alternatives were compared by argument, not built.

| Question | Choice | Rejected |
|---|---|---|
| May a fenced process vote? | No, and it does not commit | Voting after a majority's identical vote. It slows attacked rounds, and does not help four members with one absent |
| What does a restart agree on? | The base alone. Entries are unsigned, and each voter checks those that it has received | A block of signed entries. A subset can have an unprovable highest entry, and the inclusion rule then spreads it |
| Are a restart's votes logged? | Only the entering, and the ballot of a `finalize`. A later process never signs in that restart | Replay, which the fence makes useless |
| Does every stall cause a restart? | Only one beside a fenced member | A timeout of two periods for all. Without a fenced member the open round can finish, and its gap stays `skipped` |
| Does a fence survive a backward clock step? | It follows the lowest horizon since the start, [now only if a quorum confirms that](bugs/CO870-backward-step-ends-the-fence.md). Answers never decrease | A fence that never falls, which would last a year after a clock was a year ahead |

## What the design missed

- A restart whose base is a handover must not raise the next committee's incarnation. That committee may already run on the header's own certificate, and would sign its rounds twice.
- At periods of 100 and 500 ms, requests rose with every round while members waited to enter, so each entered another restart (seeds 1658 and 2413). A request now stands for a retransmission interval, and the wait for claimed rounds happens once.
- A proof holds a whole round, which can exceed the transport's limit for unrequested messages. Proofs are large replies now.

## Clock steps

The proposal treats each forward step of over 1 s as a start. That lost the due round in 22 of 25 corrections of clocks that were 15 s slow, and failed seven older tests.
The cause: a step makes a round due, one member ticks it, and the answers to the next member's handshake then include that round.

| Option | Result |
|---|---|
| Answer with actual ticks only | Not enough, by the trace above. It is kept, because a fast responder then no longer raises others' fences |
| Date the start again by the monotonic clock | Fences a process whose uptime is shorter than the step, although it has already signed. Not built |
| Ignore all steps after the first signature | Gives up the only signal of a resumed memory snapshot. Not built |
| Ignore them up to twice `max_clock_skew`, and undo the fence of a step that is reverted | All clock tests pass. Chosen |

A step of all clocks within the skew must lose no round, and equals the resumption of all memory snapshots after that time. So no rule can cover such a snapshot.

A needed member that restarted with a clock 15 s ahead fenced itself for 5 rounds of 3 s, because the quorum bound included its own clock. The other members of a quorum exceed W/3,
so without faulty members their ticks and horizons are a bound too. That loses no round, unless they have started within a horizon themselves. Taking any third's answers would be valid as well,
but lets faulty members and one lagging member unfence anybody.

## Fenced members do not vote

The alternative lets a fenced process repeat a vote that more than half of the weight has cast. It was to be added only if ordinary restarts lose rounds. Simulated over five regions:

| Restart | Rounds lost | With the alternative, by argument |
|---|---|---|
| One member of 4 or 7, for 5 s, at 25 phases of periods of 1 s and 30 s | 0 in 112 restarts | The same |
| A needed member of 7, for 1 s, at 60 even phases of 30 s | 4, one each | 0 |
| A needed member of 4 | The round that it overlaps | The same: two unfenced members are not more than half |
| All members | The interrupted rounds | The same |

So it helps only when a third is already down, which is beyond the budget. Its prototype raised the worst price age under attack from 2.1 to 7.5 s, and it needs its own delivery and timer rules. It is not built.

The cost: a needed member that starts during a stall used to finish the stalled round within 5 s, usually without prices. The chain now resumes with the next due round.
Bounding the fence by commits or votes instead of ticks would avoid that, but two members that have forgotten their votes then vouch for each other, and certify two blocks.

## What the simulator found

The first workload truncated a chain in 5 of 12,000 seeds. `drawTruncation` raised that to about one in ten. The seeds are those of the workload of that time.

| Seed | Defect | Fix | Test |
|---|---|---|---|
| 3833 | At 100 ms, a member that had just entered saw the others in another restart, and requested the next. The chain halted for good | Hold requests after entering | `TestMembersAgreeOnOneRestartAtPeriodsBelowTheDelay` |
| 37216 | After a handover, honest statuses still named the old committee, and counted as absent. Faulty members then caused a restart within budget | A connected member counts as a signer until it says otherwise | `TestFaultyMembersCannotRestartTheRoundAfterAHandover` |
| 444 | A node could not rewind to the first handover, because no store holds the genesis committee | Take it from the genesis | `TestHolderTruncatesToTheFirstHandover` |
| 11117 | A node had jumped onto a dropped branch, and the base lay in its gap | Rewind to before the jump | `TestNodeThatHasJumpedOntoADroppedBranchRejoins` |
| 21800 | A restart that only the log held was restored at the start, and not once its base was fetched again | Restore it with each new tip | `TestLoggedRestartAppliesOnceItsBaseIsFetchedAgain` |
| 64281 | Members of a restart adopted an earlier one, which dropped the base of their own. They never linked that base again | Leave the dropped branch | `TestMemberLeavesAnEarlierRestartThatDroppedTheBaseOfItsOwn` |
| 3291 | A node whose tip was a handover reported an orphan as a fork | Only a dropped handover is a fork | `TestRoundThatARestartHasDroppedBeforeAHandoverIsNoFork` |
| 7110, 11529 | One timeout doubled throughout an outage, and then delayed its end by minutes | One backoff per fenced member, counted only if a restart can unfence it | `TestTimeoutsOfAnOutageDoNotDelayItsEnd` |

Real processes showed one more. A member had lost its log and then voted again, but the loss stayed in its log until the horizon. After a second fault within 30 s the new answers no longer lowered it,
and a committee within its budget halted. The first vote now ends the loss: a quorum's bound below its stamp shows that no later committee existed at the start.

Three suspected defects were none:

- Seeds 381, 2100, 3166 and 4977 were late by the checker's horizon, which assumed a lead of 1 s. The protocol uses that of the largest committee, 4.1 s, so the simulated operators did not act.
- `TestFaultyMembersCannotSelectTheCountedReveals` counted every reveal. Its quotes were the lowest representable prices, which have no lower bound and so are never firm.
- Seed 7376 rolled back across a handover on another branch. The workload compared heights, and now compares rounds.

The workload had also kept lost logs below a third beside clock steps. The assumption on clocks would allow that, but no seed has needed it, so the limit is removed.
Rollbacks keep it: `TestCorrectionBeforeTheFirstSignatureRaisesTheFence` shows a second signature of a round when all members start from snapshots with clocks 20 s behind.

## Exhaustive search

The search of the base rule runs each honest member alone, through the real signing code and a power loss, and then combines any three outcomes whose votes allow the certificates that they saw.
That avoids the product of their states. With three views it takes 2.5 minutes on a loaded machine.
It reports a lost round if the base rule counts a third instead of a quorum, if the complete block is no ballot, or if a restart's ballot is not logged.
It does not cover the fence, unequal weights or the timers. Seeds 0 to 59,999, with 6,294 truncations, violated no invariant before the last three fixes. The next 5,000 found seed 64281, so more defects of liveness are likely. Nobody else has reviewed these rules yet.
