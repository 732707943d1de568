# KE18: Retired keys answered reads by time beyond their term

- **State:** partly fixed. Leaked keys of a retired quorum can still forge rounds of their own term.
- **Found by:** an earlier review (a model)
- **Test:** `TestRetiredKeysCannotAnswerForTheStartOfTheNextTerm`, `TestKnownRetiredKeysForgeHistoryOfTheirTerm` (`client`); "retired keys cannot answer ..." (`sdk/typescript/test/forks.test.ts`)

**Symptom.** Leaked keys of a retired quorum could answer for the first 75 s of the next term.

**Cause.** A term's timestamps could exceed its end by the staleness limit.

**Fix.** In a read by time, they must precede the next term's first sample time. The triage proposed the term's own last sample time. That would reject handovers from before 0fe89c5, whose honest timestamps follow their sample time, and with them every average across one.

**What remains.** The same keys signed the real rounds of their term, so no certificate tells a forged one apart. The triage called this impossible to fix, which is too strong: the hash chain from the checkpoint does authenticate an old round. But that takes every header in between, 2,880 for each day, or a header format with an accumulator. Neither was built.

A second review (a model) found no shorter proof. `previous_hash` is a header's only commitment to the past, so if a client skips one header, leaked keys can replace everything below it. By the figures of `docs/performance.md`, the walk would take Go about a minute per year of age on loopback. One damaged round would make all earlier ones unverifiable, and an offline bundle could not be audited. An accumulator would cover only rounds after a change of the format. So a fix exists for online reads, and was not attempted. Leaked keys of a quorum are outside the assumption Honest.

**Cost.** A read by time rejects a round from before 0fe89c5 whose timestamp reaches into the next term.
