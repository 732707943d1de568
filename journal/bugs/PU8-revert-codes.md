# PU8: Only reverts with the code 3 were decoded

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestRevertIsDecodedWithAnyCode` (`relay/internal/ethnode`)

**Symptom.** The relayer sent nothing on an idle chain (`public/revert_code_is_not_recognized`).

**Cause.** go-ethereum's function requires that code, so `FutureRound` was not seen.

**Fix.** Hex data counts with any code, also after `Reverted `. A revert without data is also simulated at the pending block.

**Cost.** None.
