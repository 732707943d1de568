# PU2: From half the fee limit on, a transaction could not be replaced

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestFeesAtHalfTheLimitLeaveRoomForAReplacement` (`relay/internal/relayer`), `TestPricesSurviveRandomFaultsOfThePool` (`relay/internal/relayer`)

**Symptom.** No update followed a rise of the market's tip (`public/fee_cap_at_limit_blocks_replacement`).

**Cause.** The first fee cap was twice the base fee, clamped to the limit, and a replacement needs a tenth more.

**Fix.** [The first cap leaves room](../contracts-version-2.md#the-sender), the cap rises by only a tenth, and the last replacement that fits doubles the tip.

**Cost.** Near the limit, a cap covers only one block's rise of the base fee.
