# PU12: `deploy-adapter` deployed an adapter that could not be read

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestMistakesGetAnErrorThatNamesTheCause` (`relay/internal/cli`)

**Symptom.** Too few decimals and a mistyped sequencer feed gave an address (`public/unreadable_adapter_is_deployed`).

**Cause.** Nothing was checked before the deployment.

**Fix.** The command checks the decimals against the price, the listing, the feed, the ages and the tolerance. Every address flag checks its EIP-55 checksum.

**Cost.** The oracle must have a fresh round for a deployment.
