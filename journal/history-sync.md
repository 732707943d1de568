# Fetching history in one package

**Problem.** Validators, gateways and `oracle restore` each had their own repair, bootstrap and comparison of chains. Validators fetched no earlier handovers (OP103), and voted only after fetching every missed round (KP8).

**Decision.** `internal/historysync` has one `Source` interface, over peers and HTTP. The options below were compared by argument; none was timed.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Direction of a repair | Newest first, where the successor's hash authenticates each page | Oldest first needs staging and a bisection, and discards work when a source fails |
| Order of sources | By the last time per item | A hedge alone lets a source that sends one round just within the delay win every request |
| A validator's catch-up | In the pure `blocksync`, sharing the verification of a jump | In `historysync`, the simulator could not run it |
| Depth of a truncation | Bisection with history proofs under the first header after the restart | A source's word would let it deepen a truncation; a walk by hash is unbounded |
| A gateway's first fresh round | The first that is due after its start, by its own clock and by the members' clock as an upstream reports it | Twice the skew costs 30 s at every period. The own clock alone reopens KE13 |

A jump passes over the rounds that a fork search compares, so the search also compares the handovers inside a gap. No jump passes the checkpoint's round.
The fork search runs before a truncation, so that a later restart hides no real fork.

**If no node has the earliest rounds,** nobody can compute the first history root, and the chain cannot continue in format 2. Zero leaves would need an agreement on where they end, which no certificate covers. Operators keep the previous release, and launch a new network.
