# CL16: A view returned an older latest round than its client

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestViewIsNotBehindALatestReadOfItsClient`, `TestWaitForRoundReturnsNoSupersededRound` (`client`); "a view of ... is not behind a latest read" (`sdk/typescript/test/freshness.test.ts`)

**Symptom.** The client returned round 4, and its view round 3 a second later (`clients/view_regresses_behind_client`).

**Cause.** Only a view's own stream and polls stored into it.

**Fix.** Each latest read stores its round in every open view before it returns. In TypeScript it therefore also requests the views' pairs. `WaitForRound` returns no round below one that the client had verified by any read, and reports `unavailable` if that lasts.

**Rejected.** Storing a subscription's or history's rounds would replay a backlog into the view. Failing a view's synchronous reads whenever such a read is ahead would fail them on healthy gateways. So those reads can trail a subscription or a read of history, and in TypeScript a view of other pairs, until the view's own round arrives.

**Cost.** Beside a TypeScript view of all pairs, `getPrice` transfers a whole round.
