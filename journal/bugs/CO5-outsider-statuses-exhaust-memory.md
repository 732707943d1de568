# CO5: peers without a member key make a validator retain over 1 GB

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOnlyHistoryRepliesExceedTheMessageLimit` (`internal/node`), `TestStatusWithOversizedSubscriptionsIsDropped` (`internal/protocol/replica`)

**Symptom.** In `core/outsider_statuses_exhaust_memory`, 250 outsiders were probed during a short partition, and each answered with a status of 6 MiB.

**Cause.** A request for history admits one large message of any type, and the replica kept each peer's newest status with its unchecked `subscriptions`.

**Fix.** The node drops any message above 512 KiB other than rounds or a committee. The replica drops a status whose bitmap exceeds the 512 bytes of the largest
committee; that is the only field of variable size, and the status is the only message that it retains of an outsider.

**Rejected.** Probing only a few outsiders at once. To the replica, seeds and the members of a later committee are outsiders too, so false claims of a height
would delay the request to the one honest holder.

**Cost.** None for honest peers.
