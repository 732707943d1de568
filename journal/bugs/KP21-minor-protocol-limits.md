# KP21: minor and untraced protocol limits

- **State:** partly fixed. A node with an unreadable old committee document serves earlier rounds faster than its uplink limit. A member on 1 Mbit/s receives a missed round from most of its peers. Faulty members can cause repeated builds of a block, and with packet loss sometimes fail an honest leader. By reading, none loses data or gives a wrong price.
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestRoundThatIsSampledOverAPeriodLateHasNoPrice`, `TestPriceHeightDoesNotWaitForTheRevealsOfWipedMembers` (`internal/protocol/scenarios`), `TestCommitBehindALargeSyncResponseIsCounted` (`internal/protocol/scenarios/sync`), and the expected failures `TestKnownUnreadableCommitteeUnderchargesEarlierRounds` (`internal/protocol/replica`), `TestKnownSlowLinkReceivesDuplicateSyncResponses` (`internal/protocol/scenarios/sync`), `TestKnownRepeatedFalseDescriptionIsBuiltAgain` (`internal/protocol/pool`)

**Symptom.** In the simulator, a round is sampled 12 s late after a pause of 12 s at a period of 3 s, and a round with wiped members takes 15.8 s. The other items had not been run: progress during a rolling upgrade, duplicate sync responses on a slow link, a commit delayed by a large response, repeated builds of false block descriptions, missing votes under slow entries, undercharged sync responses, and the scheduler on machines.

**Cause.** A round that began before an outage keeps its timestamp. A status does not distinguish a wiped member from a restarting one, whose reveal would still arrive.

**Earlier attempts.** See [resuming.md](../resuming.md) and [review-pacing.md](../review-pacing.md).

**Fix of the late sample.** A read by time returned a price from any time later. A member now commits a report without prices once its clock and a quorum's have passed the round's deadline.
The round cannot be skipped instead, because others may have committed for it, and its timestamp cannot move, because their earlier prices would look fresh.

- *Progress.* Only the report's content changes, and it keeps its approvals.
- *Inclusion.* That quorum has timely honest clocks of more than W/3, whose ticks started the round a period earlier. So faulty claims cannot unprice a timely round, unless those clocks have stepped back by over a period since the parent.
- *Bound.* Faulty or delayed statuses can hide lateness up to the spread of the clocks. A status that waited in a socket during a pause looks like a slow clock, so each member's highest recent reading counts ([CO122](CO122-late-sample-after-restart.md)).

On real processes at a period of 3 s, 2, 3 and 4 of 4 validators paused for 4.2 s before a sample. That round was priced before the fix, and is `no_price` now, also with two validators of 4f00945. The following rounds are priced.
`TestReturningMemberJoinsTheCommitsOfAStalledRound` required a price from such a sample, and now requires that the member counts.

**Fix of the wait.** A status has the new field `is_reveal_lost`, which earlier releases ignore. If only such members' reveals are missing, the grace interval applies instead of the cutoff.
The claim concerns the sender's own reveal, which it could as well withhold.

**Cost.** One round after an outage, already past its deadline, can be `no_price` where it had prices.

**The other items.**

| Item | Finding |
|---|---|
| Undercharged sync responses | Reproduced by the expected failure: a target of 4,289 bytes, where the charge must exceed 66,664. `loadCommitteeHistory` stops at the unreadable document, so larger committees before it are unknown. Not fixed |
| Progress during a rolling upgrade | Concerns members that still run 0fe89c5, whose rules no later release can change |
| False block descriptions | Reproduced by an expected failure. With 120 members, 117 builds took 115 ms at 400 pairs and 628 ms at 4,000, in one run on a loaded machine. Not fixed: a cache would not help against descriptions with different members |
| Duplicate sync responses | Reproduced by an expected failure. On 1 Mbit/s at 400 pairs, a member of 120 received 119 copies, 1.2 MB, and stored the round 1.7 s later than on 100 Mbit/s. Each timeout of one unit probes another third. Not fixed: it cannot tell a slow link from faulty members that withhold answers |
| A commit behind a large response | With one queue on a simulated uplink of 100 Mbit/s, a response of 1.2 MB delayed the commit by 87 ms. It was counted at one-way delays of 1, 50 and 150 ms |
| Missing votes under slow entries | `oracle-sim bench --byzantine 39 --loss 0.01 --attack slow-entries-with-one-holder.json --runs 6 --rounds 50 --timeline` failed an honest first leader in 2 of 300 price heights. The highest price age was 3.3 s, and every timely report counted. The cause was not traced. Format 2 changed the draws, and 53 further seeds did not show it, which is too few to call it fixed. It has no expected-failure test now |
| The scheduler on machines | Not run, because no machines were available. It names no failure, so it has no expected-failure test |
