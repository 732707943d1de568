# KE18: Retired keys answered reads by time beyond their term, and forged rounds of it

- **State:** partly fixed. In format 2, past rounds and bundles need a proof under unretired keys. In format 1, an offline audit accepts retired keys.
- **Found by:** an earlier review (a model)
- **Test:** `TestRetiredKeysCannotForgeABundle`, `TestRetiredKeysCannotForgeHistoryOfTheirTerm`, `TestRetiredKeysCannotAnswerForTheStartOfTheNextTerm` (`client`); `sdk/typescript/test/retired-keys.test.ts`; expected failure: `TestKnownRetiredKeysForgeABundleOfFormat1` (`client`)

**Symptom.** Leaked keys of a retired quorum could answer for the first 75 s of the next term, and for any round of their own.

**Cause.** A term's timestamps could exceed its end by the staleness limit. The SDKs accepted a past round on its certificate alone.

**Fix.** In a read by time, timestamps must precede the next term's first sample time. The triage proposed the term's own last sample time. That would reject handovers from before 0fe89c5, whose honest timestamps follow their sample time, and with them every average across one.

Both SDKs link a retired term's round to the first round of the current committee, through every header in between. They go backwards, and keep one hash per page, so a timeout or failover loses no progress. A term counts as current while its rounds can be fresh, so that no latest price depends on history. Behind an endpoint with a forged round 1, `oracle price --round 1` printed 1e-18. It and a TypeScript process now reject that answer. Gateways and `oracle restore` extend their own hash chain, and are unchanged.

**Wrong guesses.** The triage called this impossible. The first version linked only keys that had retired over 14 days ago. It also left a contradicted header to the later check of its certificate, but a long range could evict the contradiction before that.

**What remains.** `previous_hash` is a header's only commitment to the past, so the proof needs every header up to the auditor's current committee. Those need not exist at the export, and a forged bundle is what an honest export on the forged chain would be. An auditor must accept both or neither.

**Cost.** The first read of a round 28,800 rounds (10 days) before the current term, at 4 x 400 on loopback and a loaded machine, took 50 MB, 4 to 6 s in Go and 6 to 10 s in TypeScript. Before, the command took 8 KB and 0.03 s. By extrapolation, a year takes 1.8 GB and 2 to 6 minutes, in each run of a command, and from each endpoint that a hedged read asks. That includes the last price of a delisted pair. `TrustExpiredCheckpoint` omits the check, for trusted endpoints.
An endpoint with a damaged round in between, or without a round of the current term, cannot serve the earlier terms to an SDK. A read by time rejects a round from before 0fe89c5 whose timestamp reaches into the next term.

## With history proofs

The text above describes 9cdf2d5. A past round needs a proof under the checkpoint. A bundle carries one under a later header, and needs another from an endpoint once that header's committee has retired. See [the Go SDK on history proofs](../go-sdk-layers.md).

An auditor or client whose root precedes the retirement also depends on [CL120](CL120-stale-checkpoint-hides-a-retirement.md).
