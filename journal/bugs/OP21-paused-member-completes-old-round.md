# OP21: a paused validator certified the round that an override had replaced

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestPausedMemberNeitherForksNorHaltsAnOverride` (`internal/protocol/replica`), `TestOverdueRoundIsConfirmedByABareQuorum` (`internal/protocol/replica`)

**How it showed.** `operator/override_forks_with_paused_intact_validator`: on resuming, the validator read two lost votes from its sockets, added its own, and stored the old round.

**Cause.** Votes outlive the logs of their signers, and a decision was stored however old its votes were.

**Fix.** An overdue round is stored only after fresh answers confirm it, and an override waits for a silent member until that member's round is overdue.
`docs/internals/protocol.md`, "Recovery", has the rules and the argument. No voting rule changed.

**Rejected.** A new handshake after a pause misses a partition, and a member that had voted already and so signs nothing more.

A review of the design (a model) raised these attacks:

| Attack | Answer |
|---|---|
| The first design used only the wall clock, which may be 15 s slow | The monotonic time since the parent decides too, and a commit from the log is always overdue |
| Confirmation is on the path of every long outage | `confirmation_test.go`: a silent member, restarts of one and of all, lost votes, lost requests, one holder of the votes, both sides of a handover, and peers that name no round |
| The certificate reaches members that have stored the rival | A decided height ignores it, and so does a member on another seal |
| Two overrides at one height return conflicting votes | Adoption skips the second: `TestRepeatedOverrideOfOneRoundResumes` |

No test targets a confirmer that lacks the block, or an exhausted reply limit; the request is repeated in both cases.
`make long` passed, and `oracle-sim search` found no violation in 17,342 runs. Neither includes overrides.
1,500 random schedules of losses, pauses and overrides on 4 to 7 replicas had no fork; 13 needed a second override, after a refusal.

**Cost.** The first round after an outage takes one more round trip. An override waits two periods, and at least 20 s, if a member is silent.
A paused member that still runs 4f00945 does not confirm.

**Unexplained.** In one later run of the script on a loaded machine, the overridden members and the gateway did not all reach round 5 within 40 s, and the logs were not kept.
In 99 further runs of that part, 83 of them with a random pause time, they resumed in about 22 s.
