# CL701: a refused request for late votes blocked TypeScript's latest price

- **State:** fixed. No release had it
- **Found by:** an independent tester (a model), with a proxy that sheds that route
- **Test:** "the Retry-After of an optional certificate ..." (`sdk/typescript/test/transport.test.ts`)

**Cause and fix.** The new route fell into the request class of latest values, and shared its `Retry-After`. It now has its own.
