# CL605, CL609, CL610, CL614, CL615, CL616, HI608: the interfaces disagreed, or failed without need

- **State:** fixed. HI602b is CL605, and US603 is CL609
- **Found by:** three independent testers (models), on the released programs
- **Test:** `TestSDKsAgreeWithTheAPIOnRandomQuestions` (`client`, and `npm run test:agreement`), and those below

| ID | Symptom | Cause and fix | Test |
|---|---|---|---|
| CL605 | A pair had no last price after a crash | `last_priced_round` named an uncertified base. The store and both SDKs now continue at its parent | The one above |
| CL609 | The price at a time was `unknown` only in HTTP | There were three limits. All now use that of an average: one period after the round's timestamp. The test found a fourth difference, the gap before an uncertified base | The one above |
| CL610 | Latest reads failed behind a load balancer | The only endpoint was asked once. It is now asked again for up to `HedgeDelay` while it is behind a fresh round, which delays that error | `TestLatestReadWaitsForTheSlowerNodeOfALoadBalancer`, and `restarts.test.ts` |
| CL614 | A view was behind `GetLastPrice` | That read fetched one pair. It fetches the round while a view is open | `TestLastPriceAdvancesAView` |
| CL615 | `oracle watch` called an unknown round `skipped` | It relied on the incarnation. An omitted parent is now unknown | `TestWatchCallsAnUncertifiedHandoverUnknown` (`internal/cli`) |
| CL616 | A pair that never had a price was `pruned` | The failure of a shortcut ended the search | `TestLastPriceOfAPairThatNeverHadOneNeedsNoHistory` |
| HI608 | Honest endpoints were refused after a handover | Only a stale checkpoint advanced after `ErrRetired`. Now any does | `TestPastRoundAfterAnUnconfirmedCheckpointSurvivesAHandover` |

DA601 is CL609 in the dashboard, which showed the last round before a restart where the API answered `unknown`. By reading, both now use that round for one period. It was not repeated in a browser.
