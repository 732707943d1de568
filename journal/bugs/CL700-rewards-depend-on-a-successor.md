# CL700: the same range gave different rewards on two honest gateways

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestRewardsRefuseIncompleteData` (`internal/cli`)

**Symptom.** The range's last round became the base of a restart. A gateway without its successor scored it, and a current one did not.

**Cause.** The unsigned `not_published` for the successor counted as proof that the round is no base.

**Fix.** A round is scored only with its successor. Without `--to`, the range ends before the latest round. Two tests gained one round, and keep their assertions.
