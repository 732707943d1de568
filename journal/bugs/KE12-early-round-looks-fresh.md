# KE12: A round that was certified early later looked fresh to the SDKs

- **State:** assumption. It is fixed for a reader or node that sees the round early. The rest is an assumption: the bytes equal those of a round that was certified on time.
- **Found by:** an earlier review (a model)
- **Test:** `TestRoundThatWasVerifiedEarlyIsStaleAtItsSampleTime`, `TestEarlyRoundIsFreshForANewClientOnlyAtItsDate` (`client`); "a round that was verified an hour early ..." (`sdk/typescript/test/freshness.test.ts`)

**Symptom.** A quorum whose clocks are an hour ahead publishes a round. An hour later its prices passed as fresh.

**Cause.** The age came only from certified times.

**Fix.** Both SDKs keep the time at which they first verified a round in the future, and count its age from then. Both save it in the checkpoint. KP2 has the node's side: it refuses that round as a latest value, which also protects a new client.

**What remains.** "Certified an hour early" and "certified on time" have the same bytes, because every clock that signs is wrong in the first case. A client that first sees the round at its date, from a node that did so too or lies, cannot tell them apart. The same holds for reads by time. I checked this argument of the triage, and found no way around it.

A second review (a model) tried two rules on paper. Distrusting the first round after skipped ones fails, because the fast quorum continues with consecutive rounds, and only its last one lies in the future at the halt. Relaying the arrival time from node to node helps no reader whose nodes all came late, and would let one upstream's unsigned claim stop a gateway's latest values.

Nor can a new reader refuse its first round until a second arrives on time. A lying endpoint replays each of several early rounds at its date, and an honest network would give no short-lived client a price within a period.

**Cost.** If a client's own clock was slow beyond the budget and is corrected, the round that it saw meanwhile can stay stale until the next one.
