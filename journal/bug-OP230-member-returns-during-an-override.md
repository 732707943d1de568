# OP230: a member that returned late in an override's wait halted the chain, or lost its round

- **State:** partly fixed. If the only holder of a lost round supplies its block just after an override's wait, that round is replaced, or the decisions split and the network halts until the other members move `data/wal/` away and override again.
- **Found by:** an independent tester (a model)
- **Test:** `TestOverrideKeepsTheRoundOfAMemberThatReturnsDuringItsWait`, and the expected failure `TestKnownBlockAfterTheWaitOfAnOverrideSplitsTheDecisions` (`internal/protocol/replica`)

**How it showed.** `member_returns_during_override`: three of four members lost a served round and overrode. The fourth returned with it 17 s into their wait of 20 s, and they replaced it. At 12.2 s, two members decided each block, and all four halted.

**Cause.** The search of [OP201](bug-OP201-override-beside-an-overdue-round.md) began 10 s after the seal's decision, while the wait still counted from the start. So the members voted for a rival before they had asked the holder.

**Fix.** An overridden member searches at once, and its wait restarts at the price height. No voting rule changes. The tester's script keeps the round after returns at 12.2, 17 and 19.5 s, and with a second pause.
A faulty member can cause that restart only once, with a seal's finalization, and withholding the block does not extend the wait.

**What remains.** A block that arrives after the wait meets votes for its rival. If a member ignored it after the rival's notarization, a served round would be replaced where the network now halts.
Waiting without a limit would let a faulty member prevent every override.

**Cost.** An override that learns of a seal late waits up to two more periods (at least 20 s).
