# SE70: Small reads of history delayed a validator's latest price

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestSmallReadsBarelyDelayOtherRequestsAtTheRateLimit` and `TestSaturatedClassLeavesASixteenthToTheLaterOnes` (`internal/api/httpserver`), and those of CL71

**Cause.** One was that of CL71. Also, the fix of SE21 exempted small reads from the deferral at the request limit, because the SDKs' fork checks are such reads.

**First fix.** At most 16 small reads wait in the rate limiter at a time. With one, as for other history, pollers of the latest price would starve the fork checks. The manual said that history never delays the latest price, and now gives this bound.

| Load of 200 connections | Median before | After |
|---|--:|--:|
| One binary round | 201 ms | 18 ms |
| Ranges of 16 prices, latest price with an old `min_round` | 102 ms | 13 ms |

**A misleading measurement.** On a loaded machine, the tester's script still reported 25 to 553 ms under the first load, while `curl` beside it took at most 3 ms. Its 200 threads share one Python interpreter with the measurement. The table is from the same script with one process per connection, which fails before the fix and passes after it.

**Second fix.** The remaining 17 ms came from binding a token to its request on arrival. Now every request reserves a token, and a due token goes to the first of three classes that waits: latest values, small reads, other history.
Beside 200 pollers of small reads, the test's request waits at most 2 ms in virtual time, and the two semaphores are gone.

**Cost.** Strict priority would let pollers starve history, so a class with a backlog passes every 16th token on. With all three saturated, they get 93.8%, 5.9% and 0.4% of the requests.
