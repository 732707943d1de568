# EV612: A waiting update stored a spike that had ended

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestWaitingUpdateOfAnOutdatedPriceIsReplaced` (`relay/internal/relayer`)

**Symptom.** A block stored 73,452, which was 36 s old, while the oracle had 104,855 (`contracts/obsolete_spike_is_not_replaced`).

**Cause.** The relayer compared the oracle only with the stored price, so nothing was due.

**Fix.** It also compares the waiting update. A waiting transaction of an earlier process or a reorganized block has unknown prices, so all pairs become due after `--replace-after`.

**Cost.** One more replacement. A block can still include the spike within `--replace-after`.
