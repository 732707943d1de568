# CL3: A published round was reported as not published

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestReadOfAPublishedRoundDoesNotShareAnEarlierRefusal` (`client`); "a read of a published round shares no earlier refusal ..." (`sdk/typescript/test/freshness.test.ts`)

**Symptom.** Beside a paused second gateway, a read failed 2 s after the healthy one had served the round (`clients/published_round_is_not_published`).

**Cause.** It joined an earlier request, which held the old refusal while it waited for the paused gateway.

**Fix.** Such a request asks the refusing endpoint again after each hedge delay. That alone leaves a window after the last poll, so a caller also repeats a failed request that began before its call.

**Cost.** A caller that joins a request for a round that really is unpublished waits for two requests.
