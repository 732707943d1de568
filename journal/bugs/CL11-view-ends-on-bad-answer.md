# CL11: One malformed answer ended a TypeScript view

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "a view retries after a malformed first answer" (`sdk/typescript/test/subscription.test.ts`)

**Symptom.** A maintenance page with status 200 before the first round ended the view permanently (`clients/typescript_view_ends_on_one_bad_answer`).

**Cause.** Any `UnverifiableError` from every endpoint counted as a wrong genesis file.

**Fix.** Only another `network_id` does. It has no cost.
