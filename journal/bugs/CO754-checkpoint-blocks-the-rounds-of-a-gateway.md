# CO754: a renewed checkpoint kept a validator from taking any round of its gateway

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestMembersOnOldDisksFetchTheRoundsOfTheirGateway` (`internal/node`)

**How it showed.** Validators on snapshots had a newer checkpoint, and a handover followed the snapshots. They stayed `syncing`.

**Cause.** The node always aimed at the gateway's newest round, and no jump may pass the checkpoint.

**Fix.** It aims at the checkpoint's round first.

**Cost.** None.
