# CL224: each queued page of a hung endpoint took its own timeout

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "a hung endpoint fails all queued pages ..." (`sdk/typescript/test/header-pages.test.ts`)

**Symptom.** The only gateway paused during 30 proofs of last prices, and TypeScript's last call failed after 154 s. The fix of CL221 caused it.

**Fix.** The timeout of a smallest page fails the pages that were queued behind it. Go's attempts already have one timeout for all their requests.
