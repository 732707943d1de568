# CL200: An endpoint counted as behind a postponed check although it served a later round

- **State:** fixed
- **Found by:** a review of the fix of CL130 (a model)
- **Test:** `TestEndpointWithALaterRoundIsNotBehindAPostponedCheck` (`client`); "an endpoint with a later ... is not behind a postponed check" (`sdk/typescript/test/hash-links.test.ts`)

**Symptom.** Both SDKs returned a past round of the other branch if the endpoint answered the check of an earlier round with `not_published` or `syncing`, as a load balancer with a lagging backend does. It was reproduced with mock endpoints only.

**Cause.** Those two codes always waived the check.

**Fix.** They waive it only if the answer ends before the checked round, and the endpoint has shown no checkpoint from that round on. Otherwise the endpoint is unavailable for that read. A latest value still passes after any refusal (KE15).

**Cost.** While a check is unconfirmed, an endpoint that has lost its disk serves no history until it has that round again.

**Ruled out.** TypeScript does not read Go's `FILE.pending`. It opens no file, so the two SDKs share none, and its manual permits the copy of a Go checkpoint only while `FILE.pending` does not exist. A copy despite that starts a client without those checks. The Go manual now names the file too.
