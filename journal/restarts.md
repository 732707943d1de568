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
| Does a fence survive a backward clock step? | It follows the lowest horizon since the start. Answers never decrease | A fence that never falls, which would last a year after a clock was a year ahead |

## What the design missed

- A restart whose base is a handover must not raise the next committee's incarnation. That committee may already run on the header's own certificate, and would sign its rounds twice.
- At periods of 100 and 500 ms, requests rose with every round while members waited to enter, so each entered another restart (seeds 1658 and 2413). A request now stands for a retransmission interval, and the wait for claimed rounds happens once.
- A proof holds a whole round, which can exceed the transport's limit for unrequested messages. Proofs are large replies now.

## Measured

The first 3,000 random seeds had 1,385 restarts, 2,768 disk faults, 240 bases without a certificate and 25 orphans. None violated a safety invariant, and four violated `recovery`. Only one node truncated its chain, so that path is barely tested.

Fencing after each forward clock step of over 1 s loses rounds that the clock tests of the simulator require. That is open.
