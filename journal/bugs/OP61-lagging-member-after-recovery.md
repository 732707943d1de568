# OP61: the documented recovery stayed halted if a needed intact member lagged

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestWaitReasonNamesTheRoundsThatALaggingMemberLacks` (`internal/protocol/recovery`), `TestStalledCatchUpNamesTheMissingRound` (`internal/node`), `TestAThirdOfTheDisksLostWhileAnIntactMemberLags` (`test/operations`)

**How it showed.** `operator/recovery_from_checkpoint_strands_intact_member`: the restored members started at checkpoints, so no validator had the rounds that the intact one lacked. No `doctor` said so.

**Cause.** The procedure restored only the lost disks. The hint for a lagging node rests on claims that a failed sync erases, and it advised moving `data/` away, with the needed log.

**Fix.** The procedure also restores the intact validators that lag. `wait_reason` uses the heights in the handshake's answers, and both hints name `oracle restore`.
The script embeds the earlier procedure, so it still halts: `doctor` now names the remedy, after which the network resumes. Validators still fetch rounds only from each other.

**Cost.** None. A false height in an answer only adds the hint.

**Retest.** An independent tester (a model) adapted the script to the current manual (`recovery/recovery_restores_lagging_member`), and found the bug fixed.
