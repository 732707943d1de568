# KE14: a stored run of forged rounds stayed served, and could not be repaired

- **State:** fixed, from the first round of format 2 on.
- **Found by:** an earlier review (a model)
- **Test:** `TestStoredRunOfExpiredKeysIsReplaced`, `TestForgedRunIsNotServedAfterAStart`, `TestForgedRunThatTheScrubFindsIsNotServedAfterARestart`, `TestRepairExposesAForgedRunBeforeADamagedRound`, `TestForgedRunBeforeADamagedRoundIsNotServed` (`internal/store`)

**Causes.** The scrub rejected only the last round of the run, and its replacement did not extend the forged parent. The run was served
after each start until the scrub reached it. If a damaged round followed the run, the scrub saw no contradiction, and no repair fitted.

**First fix.** All rounds up to a contradiction by expired keys count as damaged. After each repair, those that a hash links to the newest round
again are served again. A start reads all rounds before it serves any, unless `linked-history` records a clean pass, or no committee has
retired. Only the repairs of 0fe89c5 could store such rounds, so one pass suffices. A repair that links to its successor, but not to its
stored parent, now completes and rejects that parent.

**What remained.** Before a damaged round, forged and authentic rounds are indistinguishable: the link that would tell is the damaged one.
Refusing them was tried, only for expired keys and in a store without `linked-history`. It passed the forged case. But one bad sector in an
authentic store of an earlier release then made all rounds before it unreadable, for good unless another node has that round. So it was undone, and
`TestDamagedRoundOfExpiredKeysLeavesEarlierOnesReadable` fails with it. Both SDKs now refuse such rounds themselves (KE18), which leaves direct readers of the API. Round files that are copied by hand into a directory with
`linked-history` get only the scrub, unless they extend it backwards or the operator deletes that file.

**Cost.** The first start after the upgrade is slower. 50,000 rounds of 120 x 400 took 1.5 s from the page cache and 6 s from the disk, on a
loaded machine; by extrapolation, that is 30 to 125 s per year. The history before a contradiction is 503 until it has been fetched again,
and for good if no node has it.

**Final fix.** Every read compares the header with its leaf in the [history tree](../history-store.md). Peers supply the leaves that a damaged round hides, without that round,
so neither case above remains. Between the upgrade and the first round of format 2, no peer can prove a leaf, and the first fix's rule applies.
