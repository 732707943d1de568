# CL850: with unreachable endpoints, the audit of a bundle passed a dropped round

- **State:** fixed
- **Found by:** a model, by reading the code
- **Test:** `TestAuditOfADroppedRoundFailsIfNoEndpointAnswers` (`client`)

**Symptom.** `oracle audit --bundle FILE --url URL` gave the result of an offline audit, without a message, if the URL did not answer. From a checkpoint before a restart, it passed a round that the restart had dropped.

**Cause.** `AuditBundle` ignored the error of its read of the latest round, also if that was a fork.

**Fix.** It returns that error. A stale latest round still suffices.

**Cost.** An auditor without a working endpoint must omit `--url`.
