# CL15: TypeScript's last price blamed healthy gateways

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "a pair that gets its price back ..." (`sdk/typescript/test/lagging-endpoint.test.ts`)

**Symptom.** 29 of 859 calls failed as `unverifiable` while a pair got its price back (`clients/typescript_last_price_unverifiable`).

**Cause.** The search ended at the call's latest round, but was compared with a priced round that a concurrent read had verified later.

**Fix.** That lower bound is read before the latest round. It has no cost.
