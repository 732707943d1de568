# CL10: A client expired while its subscription replayed history

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSubscriptionThatReplaysHistoryKeepsItsRootCurrent` (`client`); "a subscription that replays history ..." (`sdk/typescript/test/subscription.test.ts`)

**Symptom.** `oracle watch --from 1` ended with "checkpoint has expired" on a healthy network (`clients/subscriber_in_use_expires`).

**Cause.** Rounds below the checkpoint do not advance it.

**Fix.** Once the root has a quarter of its maximum age, a delivery starts a read of the latest round in the background. That happens when the consumer takes a round, because one batch can last a slow consumer longer than the root.

**Cost.** At most one request a minute at the default age limit.
