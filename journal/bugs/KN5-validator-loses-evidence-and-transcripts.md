# KN5: a validator lost evidence in a crash, and never replaced a damaged transcript

- **State:** fixed
- **Found by:** a model, by reading
- **Test:** `TestValidConflictsAreStoredWithoutARound` (`internal/node`), `TestValidatorFetchesADamagedTranscriptAgain` (`internal/historysync`), `TestScrubReportsATranscriptThatWasDamagedBeforeTheStart`, `TestDamagedEvidenceIsRewrittenFromItsCopy` (`internal/store`)

**Symptom.** Two conflicting votes stayed in memory until their round had ended, so a stop or crash lost the proof. A round with a damaged transcript could never again be audited at that validator.

**Cause.** The replica deferred the two pairings, so that no vote would wait for them. Only the gateway read the store's list of damaged transcripts.

**Fix.** The replica outputs each conflict at once, and a background task verifies and stores it. The task pauses for 19 times each verification, so forged conflicts take at most 5% of a core, and it drains its queue at a stop. A validator asks its peers and gateways for each damaged transcript for about two minutes, and again after each scrub. Peers exchange no evidence, so the store keeps a second copy of each proof, and rewrites a damaged one.

**Rejected.** Verifying at once in the protocol loop: 39 faulty members could delay every round by their pairings.

**Cost.** An equivocator's 8 stored proofs can now come from consecutive rounds. Each proof takes two files.
