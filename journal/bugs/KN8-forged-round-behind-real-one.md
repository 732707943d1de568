# KN8: A forged round went unnoticed once a real one had followed it

- **State:** fixed
- **Found by:** a model, by reading
- **Test:** `TestForgedRoundIsProvenAfterARealOneHasReplacedTheTip` (`relay/internal/relayer`)

**Symptom.** A quorum could store a forged price, and then replace the tip with a real round of other pairs.

**Cause.** The verifier kept only its tip, and `submitHandover` replaced that without a comparison.

**Fix.** Every accepted certificate is emitted as `HeaderAccepted`, which the relayer compares and passes to `submitFork`. A handover whose parent precedes the tip now stops the verifier. That a quorum can forge a price until then is an assumption of the guarantees.

**Cost.** 3,756 gas per update, and one `eth_getLogs` per block.
