# EV602: A relayer with 2,600 pairs stored no price

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestManyPairsAreSplitIntoSeveralUpdates` (`relay/internal/relayer`), `TestGasMarginStaysWithinTheCap` (`relay/internal/ethnode`)

**Symptom.** Every step failed at the cap of 2^24 gas (`contracts/large_update_exceeds_gas_cap`).

**Cause.** All due pairs went into one update, and the margin of the gas limit had no cap.

**Fix.** An update has at most 200 groups, with the oldest stored results first. One of 20 groups follows a refusal. The margin ends at the cap, and stored prices are read in pages of 1,000.

**Cost.** Each further update pays the fixed 170,000 gas, and takes one more block.
