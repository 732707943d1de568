# CO600b: two power losses around a handover halted a quorum with intact disks

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestRestartOfTheNextCommitteeOutlastsAPowerLoss` (`internal/protocol/replica`)

**How it showed.** `core/restart_after_handover_base_halts`: three of four members lost power in the round of a handover, and again just after their restart. Two of them and the fourth then published nothing in 100 s.

**Cause.** Both committees had restarted on the handover with the same number. After a start, `enterSealHeight` compared only that number, and replaced the logged decision of the new committee by the certificate of the old one. No peer could verify that proof.

**Fix.** The certificate of a handover is never taken for a restart of the next committee. [CO603b](CO603b-served-rounds-become-skipped.md) makes two such restarts the rule, so it needs this fix.

**Cost.** None. The script's timing predated the closing of commits. Ported, it shows the bug before the fix, and not after it.
