# CL102: After a gateway's restart, TypeScript reported an unlisted pair as `unavailable`

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "the whole round proves an unlisted pair ..." (`sdk/typescript/test/lagging-endpoint.test.ts`)

**Cause.** Since HI6 and SE42, a node without all rounds answers `syncing` or `pruned` for such a pair, and the SDK took that for a failure.

**Fix.** It then requests the whole round, as Go always does. The pair's last price stays `unavailable` in both SDKs, because missing rounds prove nothing (HI6). The tester's script also requires that denial, and so still fails.

**Cost.** One more request after each such refusal.
