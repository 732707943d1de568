# RV1: a validator truncated its whole chain or stayed on a dropped branch after a retention

- **State:** fixed
- **Found by:** a design review (a model), with tests on real stores and connections
- **Test:** `TestMemberThatHasPrunedTheBaseJumpsToIt`, `TestNeededMemberLeavesABranchWhoseRestartNoPeerHas` (`internal/node`)

**How it showed.** (a) A member that had pruned the base of a restart truncated to the genesis, and no peer had round 1. (b) Its peers had pruned the base, so none could prove the restart. (c) A needed member was 100 rounds behind peers that had started from a checkpoint.

**Cause.** Every absent round was `nil`, and each step needed one particular round. A damaged round counted as a gap, which disabled the check against undoing a handover.

**Fix.** (a) The member jumps to the base. (b) A peer says that it lacks the restart, and the member jumps to that peer's newest round. (c) [An earlier fix](../unlinked-rounds.md) allowed short jumps, which now follow the empty answer at once instead of after 8 s. A damaged round is no gap. [The design](../catch-up-without-rounds.md) has the rules.

**Cost.** After (b), the older rounds are `missing` until their hashes are fetched.
