# OP602: an orphan after a long outage, or after an uncertified base, could not be exported (also HI605)

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestOrphanWhoseParentIsNotListedBesideItIsExported` (`client`)

**Symptom.** `oracle export` failed with `unverifiable answer`, although the gateway held the orphan and its transcript.

**Cause.** The audit needs the parent's header. The SDK looked for it among the orphans of the previous 256 round numbers, and then in the chain (OP602). The store discarded a dropped round without its own certificate (HI605).

**Fix.** The SDK also requests the parent by its hash. The store keeps a dropped base in a file of its own, which it serves by hash and never lists. If the endpoint has lost the parent, the error is `pruned`, and no longer accuses it.

**Cost.** One more request, and one file per dropped base. A base that an earlier release has discarded stays lost.
