# KN20: restarts are slow beside faulty members, and probably have more liveness defects

- **State:** open
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** expected failure: `TestKnownFaultyMemberDelaysARestart` (`internal/protocol/scenarios/recovery`)

**Symptom.** Faulty or paused members can add 17 s to a restart. On real processes at 1 s, restarts beside Byzantine members [took 9.8 to 14.4 s](../independent-tests-after-0.3.0.md#recorded-histories).

**Risk.** The last 5,000 seeds before 0.3.0 still found a liveness defect, and the exhaustive search omits the fence, unequal weights and timers. Testers (models) have since found more, such as CO600b, CO604 and CO754, which are fixed.

**Fix to try.** More seeds, with rollbacks beside clock steps and handovers.
