# OP230: a member that returned late in an override's wait halted the chain, or lost its round

- **State:** fixed. The override is deleted. A restart decides one base, whenever a member returns.
- **Found by:** an independent tester (a model)
- **Test:** `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` (`test`), `TestIntactMembersKeepTheRoundsThatAQuorumOfSnapshotsHasTruncated` (`test`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `member_returns_during_override`: three of four members lost a served round and overrode. The fourth returned with it 17 s into their wait of 20 s, and they replaced it. At 12.2 s, two members decided each block, and all four halted.

**Cause.** The search of [OP201](OP201-override-beside-an-overdue-round.md) began 10 s after the seal's decision, while the wait still counted from the start. So the members voted for a rival before they had asked the holder.

**Fix.** An overridden member searches at once, and its wait restarts at the price height. No voting rule changes. The tester's script keeps the round after returns at 12.2, 17 and 19.5 s, and with a second pause.
A faulty member can cause that restart only once, with a seal's finalization, and withholding the block does not extend the wait.

**What remains.** A block that arrives after the wait meets votes for its rival. If a member ignored it after the rival's notarization, a served round would be replaced where the network now halts.
Waiting without a limit would let a faulty member prevent every override.

**Cost.** An override that learns of a seal late waits up to two more periods (at least 20 s).
