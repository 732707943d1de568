# CL131: After a failed refresh, retired keys forged past rounds

- **State:** fixed, under the assumption of [CL120](CL120-stale-checkpoint-hides-a-retirement.md).
- **Found by:** a tester of the clients (a model)
- **Test:** `TestHonestEndpointExposesRetiredKeysAfterItsOutage`, `TestOutageOfEveryEndpointAdmitsNoRetiredKeysAfterwards`, `TestRetiredKeysDoNotKeepAClientAfterAnOutageOfTheHonestEndpoint` (`client`); `sdk/typescript/test/retired-keys.test.ts`

**Symptom.** 6 s after an outage of the client's link, `GetPriceAt` returned a forged 50,000 beside an honest, current endpoint.

**Cause.** A refresh without any answer suppressed the next one for a minute, in both SDKs.

**Fix.** A refresh that fails as `unavailable` stays due, unless an endpoint is merely behind (CL207). The tester's script passes.

A stale answer of the forging endpoint still started the interval. Now a refresh is incomplete if the checkpoint stays stale and an endpoint has given no verified answer. If it took less than `HedgeDelay`, the next one stays due. Otherwise each read starts or joins one in the background, and waits until `HedgeDelay` after its start. That case also needed the fix of CL201, and was tested with mock endpoints only.

The Go test then failed in some runs: the wait for the honest endpoint's branch check ended between its contradicting answer and the proof, so the read preceded the alarm. Both SDKs now wait once more in that case (TypeScript: "a read waits once more ..." in `required-checks.test.ts`).

**What remains.** The read whose own refresh has failed, or is still running after that wait, continues (CL120). A full wait would cost each read a timeout in a halt beside a hung endpoint, which is CL133. If every endpoint answers with a stale round, the interval is still a minute (KE18).

**Cost.** All of it arises only with a stale checkpoint. While reads of the latest round time out on every endpoint, each read of history first waits for that timeout, and one with a shorter deadline fails. Beside one failed or lagging endpoint, each read of history adds a read of the latest round, whose failures reach `OnEndpointError`. Beside a hung one, reads wait up to `HedgeDelay` once per `RequestTimeout`.

## With history proofs

The text above describes 9cdf2d5. In Go, an endpoint that missed a cross-check is asked every second, and with a new request before a stale checkpoint proves history. A forged chain that is fresh is therefore exposed about a second after the outage, and a stale one at once. The process must still be running then. See [the Go SDK on history proofs](../go-sdk-layers.md).
