# CO1300: a gap kept the round numbers of a dropped branch

- **State:** fixed
- **Found by:** a model that reviewed the fix of [CO313d](CO313d-gateway-keeps-no-stored-round.md) on the real programs. The bug is older than that fix
- **Test:** `TestGapFollowsTheReplacementOfTheRoundAfterIt` (`internal/store`)

**Symptom.** A gateway had started at a checkpoint that a restart then dropped. It jumped without a proof, and a later backfill replaced its first rounds.
It then answered `not_published`, and an empty range, for published rounds before its first one. That outlasted a restart of the gateway, in 3 of 3 runs.

**Cause.** A gap records the numbers of its last round and of the next one. The store updated those only if new rounds overlapped the gap, and not if they replaced the round after it.

**Fix.** A replacement of that round updates the gap. The store also reads the numbers from that round when it opens, which covers a crash before the manifest is saved, and corrects existing stores. The reviewer's script then gets `pruned`.

**Cost.** One read of a header per gap at a start.
