# Review of the led views and of derived committees

This review is model-made, by a reviewer that wrote neither change. It covers the shorter [led price heights](led-price-heights.md), combined with the closure,
and "Deriving documents" in `docs/internals/protocol.md`. The evidence is reading, unit tests and the simulator. The reviewer also wrote the three fixes, and nobody else has reviewed those.

**Verdict.** No fork, excluded reveal, halt or unapproved committee was found. Findings 1 to 3 are fixed, and 4 to 6 are open.

## Findings

| No. | Severity | Finding | State and evidence |
|--:|---|---|---|
| 1 (CO481) | Medium | **Faulty members failed an honest leader's view.** With the near members they are a quorum of announcements, so the leader proposed before it knew what the distant ones lacked. Their `nullify` votes, sent in advance, started the wait after a quorum, which ended while the distant members fetched the reveals | Fixed: that wait starts no earlier than the view. `TestEarlyAnnouncementsCannotFailAnHonestLeader` |
| 2 (CO480) | Medium in short epochs | **Listings could displace a removal.** A listing without an announced quorum was never withheld. Faulty members could complete its quorum in their reports, and a proposer can lower its hash through the expiry round. In an epoch of at most 4H rounds listings are always due, so each handover could go to one. That needs a supply of listings that over W/3 of honest weight, but no honest quorum, approves | Fixed: a combination that alters a member starts the delay of every change of pairs. `TestUnannouncedApprovalOfAListingCannotDisplaceARemoval` checks the listed documents, not a whole network |
| 3 (CO482) | Low | **`revoke ID` succeeded while the file's approval counted.** At the limit of 15 proposals, `approve FILE` keeps the file without a decision on the change, so the ID did not lead to it | Fixed: the revocation computes the file's hash. `TestRevocationOfAnAnnouncedProposalNamesItsFile` |
| 4 (CO483) | Medium | **Another change of the same member can make its removal stale.** If honest members of over W/3 have left a weight change of that member approved, faulty members can complete its quorum at any time. The removal then needs a new proposal, new approvals and another epoch. Each such proposal works once | Open, by reading. The rules now say so, and "Replace a leaked key" has a step that revokes those proposals |
| 5 (CO484) | Low | A report takes the 16 lowest hashes of up to 16 files and 16 derived documents. More than 16 arise only if the operator approves files that the node cannot announce. A removal can then be omitted without a message | Open, by reading. Automatic approvals alone cannot cause it |
| 6 (CO485) | Low | Early `nullify` votes also fail an honest leader's view if voters that the quorum needs are a round trip of over 3T/4 away. This does not depend on the early proposal | Open. See the last column below |

## Finding 1

The script has 4 near, 3 distant and 3 faulty members, and T = 242 ms. The table has the deciding view and the price age with a near leader, and the reveals sent 225 ms into the grace interval.

| One-way delay to the distant members | 60 ms | 76 ms | 92 ms | 108 ms |
|---|---|---|---|---|
| Without the early proposal | 2, 848 ms | 2, 940 ms | 2, 1,036 ms | 3, 1,334 ms |
| With it | 2, 518 ms | 2, 614 ms | 3, 898 ms | 3, 996 ms |

So the early proposal was faster even with the lost view, if the next leader was honest. With another seed at 92 ms it took until view 5 and 1,751 ms. With the fix, both seeds take view 2 and 710 ms.
The fix cannot lengthen a view beyond 7T/4, which a faulty leader could already reach. Requiring every announcement instead would let one faulty member disable the early proposal.
The benchmarks of 120 members were not repeated with the fix.

The first script found nothing: at 80 ms, and without forged round trips, view 2 succeeded. A sweep of 24 combinations of the two delays found 7 in which only the early proposal lost a view.

## Attacks that failed

All are by reading, unless a run is named.

| Attack | Why it fails |
|---|---|
| An early proposal that omits a timely reveal | It has every sealed member's reveal. Seals are excluded, and each voter still applies the inclusion rule |
| An earlier freeze through `ObserveReveals` | The grace interval still runs from the height's start. The height now counts as one that did not wait for its parent |
| Claims of lost reveals while `ParentRound` is still 0 | A member claims only its own, which it could withhold. The freeze checks for enough entries again |
| One junk vote that ends view 0 while view 1 is skipped | It costs a leader, as one selectively sent reveal already did. A view-0 notarization with every sealed reveal still decides |
| A lock of view 0 that is shown to one member before the early proposal | Not scripted. It can fail a view, within the bound of two in `docs/internals/protocol.md` |
| More work through early blocks | One block is prepared and spread per view |
| An effect that no quorum approved | A member combines only its own approvals, and `apply` compares the resulting difference with the change |
| Names that differ in case | Subjects, lookups and the check for duplicates all ignore case. A change of case is displayed |
| One key in two changes; a member at a third of the weight | `NewCommittee` refuses the combination, and after a handover the remaining change |
| Replay after a value is set back | Each handover since the base counts, and committee hashes never repeat |
| Replay at a truncated node, or after a checkpoint | Its documents replace an old committee, or the change is `unverified` |
| Restarting the delay, or filling the cache of combinations | The delay starts once per committee and process. A full cache leaves the single documents |
| `revoke` while a combination is in a signed report | Each committed document is searched for the change, and an unreadable one counts. The store is read after the replica |

## Changed tests

The commit of the led views only adds tests. The two changes in `replaced-tests-proposals.md` keep their faults: an unpriced pair is now refused, and then listed with `--force`.
The search in `TestFaultyAnnouncementsDelayAChangeOnlyByTheHold` asserts what each member lists, not what a header schedules, so it could not show findings 2 and 4.

## Runs

With the fixes and the closure, the tests of `pacemaker`, `replica`, `sim`, `adversary` and `proposals` pass, and an adversary search of 1,759 runs finds no violation.
No sweep of fresh seeds was completed, and nothing ran on real processes.
