# SE61: validators of the longer branch raised no fork alarm

- **State:** fixed
- **Found by:** an independent tester (a model), as a lead
- **Test:** `TestLongerBranchComparesTheTipOfALaggingMember` (`internal/node`), `TestOldDisksOnAQuorumRaiseTheAlarmOnEveryValidator` (`test`)

**Symptom.** Five of seven validators restarted from old disks, and outgrew the first branch. When the other two returned, those raised the alarm, and the first of the five had none after 90 s. The second test shows this on real processes.

**Cause.** A validator asked for a member's round only if its status contradicted the own tip. A lower height with a lower round looks like ordinary lag.

**Fix.** At most every 10 s, a validator requests the newest round of one connected member that lags, and compares it with its store. The alarm still needs a valid certificate.

**Cost.** That request. A member that returns with a round which an override has dropped now stops the latest values of every validator, and not only its own, until the operators resolve the fork.
