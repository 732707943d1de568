# CO312: waits before each epoch boundary add up

- **State:** open
- **Found by:** a review of overlapping rounds (a model)
- **Test:** the expected failures `TestKnownEpochBoundaryDelaysASample` and `TestKnownWaitsForCommitsBuildABacklogInShortEpochs` (`internal/protocol/scenarios/pacing`)

**Symptom.** With reveals held for 1.5 s at a period of 500 ms, the epoch's last round is sampled 533 ms late. With epochs of 1 s and a faulty member, seals become sequential, and 2 rounds have no price.

**Cause.** A round that is 2 rounds before a boundary can schedule a change for it. The boundary's slot cannot commit, and the next cannot open, until that round's reveals show that it has not.

**First fix, undone.** [The distance became K + 1 rounds](../pacing-clock.md). That is a field of the signed header, and 0.3.0 had been released with 2, so [its rounds failed their audit](OP700-release-changed-without-a-version.md).

| Option | Verdict |
|---|---|
| A signed format 3 | Not built. Every SDK and deployed contract would need an upgrade, for a delay at periods below 5 s |
| Verifiers accept both distances | Not built. `oracle audit` of 0.3.0 would refuse new rounds, and a round in flight at the upgrade could have two headers |
| Honest members leave scheduling approvals out of the K - 1 rounds before those 2, and `MayHandOver` relies on that | Left to try. It keeps the format. An approval of a pending change stays allowed, since no slot opens after one that may drop it. It cannot cover epochs below K rounds, which would need approvals at every n-th boundary only. It is a rule of the protocol, and needs its review |

The two expected failures were the regression tests `TestEpochBoundariesDelayNoSample` and `TestWaitsForCommitsBuildNoBacklogInShortEpochs`. A reviewer (a model) confirmed that their limits, workloads and seed are unchanged.
