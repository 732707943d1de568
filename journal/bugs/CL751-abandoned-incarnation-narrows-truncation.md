# CL751: a restart from an abandoned incarnation drops rounds below the reported range

- **State:** fixed
- **Found by:** an independent tester (a model), with both SDKs on real validators
- **Test:** `TestRestartFromAnAbandonedIncarnationReportsTheRoundsThatItHadDropped`, `TestTruncationEndsAtARestartThatTheClientHasFollowed`, the shared cases of `TestSDKsAgreeOnTheRangeOfARestartFromAnEarlierIncarnation` (`client`),
  and [a script](../scripts/abandoned_incarnation_narrows_truncation.py) on real processes

**Symptom.** The validators run from old snapshots, then from their newest disks, and then from the disks of that first restart. A client reports the truncation, but its range omits the rounds between the two bases.

**Cause.** `BaseRound` was the last round of the served chain before the checkpoint. That round belongs to a restart which the client's chain never had, and which had dropped earlier rounds.
An endpoint could also narrow the range, by withholding the base's header.

**Fix.** Incarnations certify disjoint ranges of rounds, so two chains agree up to a base whose incarnation both contain. That is known if it is the checkpoint's own, if it precedes the committee's term, or if the process has followed the chain from it.
Otherwise both SDKs step back to the base of that incarnation. After four restarts, or without a proof, the range starts with the term.
The Go SDK logs each gap by itself, so that a subscription omits no round between them, as it did in [CL612](CL612-subscription-omits-rounds-between-truncations.md).

| Option | Result |
|---|---|
| List the chain's restarts in the checkpoint | Not built. Programs of 0.3.0 refuse unknown keys, and may share the file. A client that skips several restarts would also have to prove each |
| Keep that list in `FILE.state` | Not built. TypeScript has no files, so the SDKs would differ |
| Always start the range with the term | Not built. It needs no request, but one gap would span rounds of the chain |
| Step back by proofs, and remember the followed incarnations in memory | Chosen |

**Cost.** Up to nine more requests, only for a truncation that also drops a restart. If the term has earlier restarts that the process has not followed, the range is then wider than needed.
