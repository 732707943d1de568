# OP10: `doctor` takes a skipped round for a pruned one

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestUpstreamThatSkippedTheNextRoundIsOK` (`internal/cli/doctor`)

`operator/doctor_takes_skipped_round_for_pruned` was told to move a healthy gateway's history away. The check read only the status 410. It now reads the code too.
