# CL134: Reads of a retired term with a short deadline never succeeded on a slow link

- **State:** fixed
- **Found by:** a tester of the clients (a model)
- **Test:** `TestShortDeadlinesLinkARetiredTermOnASlowLink` (`client`); "header pages shrink after a cancellation" (`sdk/typescript/test/hash-links.test.ts`)

**Symptom.** On 2 Mbit/s, 20 of 20 reads with a deadline of 2 s failed in both SDKs.

**Cause.** Header pages grew to 3 s, and a canceled page did not reduce the size.

**Fix.** A cancellation halves the page. In the tester's script the first 2 of 20 reads still time out while the headers download. At 4f00945, which checked no hash links, none did.
