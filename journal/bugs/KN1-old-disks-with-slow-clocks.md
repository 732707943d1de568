# KN1: a quorum that starts from old disks with slow clocks signs a round again

- **State:** open
- **Found by:** the journal of the restarts, as a stated assumption; a review (a model) showed that a fix is left
- **Test:** the expected failure `TestKnownOldDisksWithSlowClocksSignARoundAgain` (`internal/protocol/scenarios/recovery`)

**Symptom.** All members start from snapshots that precede round 2, with clocks 20 s behind those of their earlier processes. They commit for round 2 again, so it can get two values.

**Cause.** With every log old, only the clocks say which rounds were due.

**State.** [The discovery](../discovery.md) prevents it if any reachable validator or gateway holds a later round. For the rest, the fence of a quorum of started members would have to reach twice `max_clock_skew` further.
That costs one or two rounds after every power loss at the default period, and 30 at 1 s, against the promise that the first due round is published. It is not built, and nobody has tried a cheaper source of time, such as the vendors' timestamps.
