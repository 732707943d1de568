# CO41: `revoke` succeeds falsely after a lost log

- **State:** open. After a lost vote log, a revoked approval can still count in the round in progress.
- **Found by:** an independent tester (a model)
- **Test:** none yet

After the loss of `data/`, the replica reports no committed approval, so `revoke` printed "Revoked" and the change was scheduled. There was no time for a fix.
