# CL101: After a gateway's restart, a hung second endpoint delayed each latest read by 5 s

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestHungEndpointBarelyDelaysACurrentOneThatFlagsItsRoundAsStale`, `TestFlaggedRoundYieldsToANewerOneThatIsNotOverdue` (`client`), "a hung endpoint barely delays ..." (`sdk/typescript/test/lagging-endpoint.test.ts`)

**Symptom.** For 30 s after the restart, a read took 5 s. Without a second endpoint, TypeScript reads slowed to 1 s.

**Cause.** Since the fix of KE13, a started gateway flags current rounds as stale. Both SDKs counted that as a failure, waited for all other endpoints, and backed off.

**Fix.** A flagged round that is fresh, and whose successor is not overdue, is an answer. The read polls the other endpoints, and waits at most `HedgeDelay`. The flag is a failure only if one has a newer round.

**Cost.** The other endpoints are polled every 1 to 3 s, instead of in each read.
