# EV614: A hung first `--url` disabled the comparison of the verifier's round

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestHungEndpointDoesNotPreventAComparison` (`relay/internal/relayer`), `TestHeaderThatCannotBeComparedIsReported` (`relay/internal/relayer`)

**Symptom.** The verifier served a forged round until the relayer's own update erased it (`contracts/hung_first_url_disables_audit`).

**Cause.** One comparison had 1 s for all endpoints, and forgot a tip that another had replaced.

**Fix.** Each endpoint has its own comparison, which continues in the background. The event of [KN8](KN8-forged-round-behind-real-one.md) keeps the evidence, and `OracleVerifierUncompared` fires after 2 minutes.

**Cost.** A step waits up to 1 s for an endpoint whose previous comparison was timely.
