# Proposals through the network

## The problem

A model-made adoption trial of 9cdf2d5 found that a proposal was a whole committee in a file. Nobody saw who had approved it, any handover made every other proposal stale,
the removal of a leaked key could not even be proposed beside a pending listing, and a pair that nobody could price was listed. A listing took an approval from each of 81 operators.

## The decision

A proposal is a *change*: a base committee, an expiry round, and the entries that differ. Members announce changes and approvals over their authenticated connections.
Each derives whole committee documents from the changes that it approves, and lists their hashes in its reports as before. No signed format and no header rule has changed,
and the validator key signs nothing new. `docs/internals/protocol.md` ("Deriving documents") has the rules and their arguments.

## Options

Only the chosen design was built. The others were rejected by argument.

| Question | Option | Outcome |
|---|---|---|
| Which successor does a member list? | All that it has approved with quorum support, as one document | Rejected. If 81 of 120 approve one change and another 81 a second, only 42 may list the same document, without any fault. A faulty member causes the same by showing an approval to some only |
| | Also changes that only others have approved | Rejected. A stale announcement would outlive a revocation, and a member change would need no explicit approval |
| | Each change alone | Always progresses, but takes an epoch per change. Kept as the fallback |
| | Each alone, and the combination | The lowest hash wins, so the combination wins by chance |
| | The combination of one common quorum first, each change alone after K + 2 rounds | Chosen |
| | Salted change IDs in the reveals, so that all members see the same support | Rejected. It adds 32 bytes per approval to every reveal, and a node without that round's transcript still needs the fallback |
| How does a removal pass a listing? | Let a quorum replace a pending committee | Rejected for now. It changes the header rule, the independent checker, and the window's rule for slots that may hand over |
| | Schedule changes of pairs only at the end of the epoch | Chosen. They activate in the same round as before, and a removal joins them |
| What stops a replay? | Expected old values in the change | Rejected. After a delisting, or a weight that is set back, the old values hold again |
| | A list of applied IDs | Rejected. A node that was away, or lost its disk, lacks it |
| | No handover since the base has altered a subject | Chosen. It follows from certified committees alone. A node that cannot trace the base approves nothing |
| How do announcements travel? | Signed and relayed | Rejected. The mesh is full, and each approver repeats the whole change, so relaying adds only signatures and a signer request |

## Wrong guesses

- **The delay started only when another document was preferred.** Faulty members could then start it at one honest member after another, so that some member always withheld the change: up to 81 delays in a row.
  It was found while writing the progress argument. The delay now starts when the change has a quorum. `TestFaultyAnnouncementsDelayAChangeOnlyByTheHold` searches 276,480 transitions of the planner
  (four members, three changes, all honest approvals, any faulty announcement in any round), and fails with the old rule. It searches one member's view, and relies on inclusion for the rest.
- **Two decodings a second per member seemed a sufficient bound.** With 39 members that send 96 KiB each, one step took 0.72 to 1.24 s, so they could occupy over one core. Each now has a budget in bytes.
- **Checks of delegated listings ran back to back,** so a leaked listing key could have exhausted the vendors' rate limits. They are now 10 s apart.

## Measurements

`go test ./internal/proposals -bench Step -benchtime 3000x -count 3`, with 120 members and 4,000 pairs, on a loaded machine. A node runs ten steps a second, outside the protocol loop.

| Case | One step | Share of a core |
|---|--:|--:|
| Three open listings that all approve | 21 to 34 µs | 0.03% |
| 39 members flood | 1.2 to 1.6 ms | 1.6% |

No network of 120 real validators has exchanged proposals. The tests on real processes have five or six nodes.

## Removals beside other changes

A review left three ways to delay the removal of a leaked key.

| Bug | Option | Outcome |
|---|---|---|
| CO483: another change of that member makes the removal stale | A member that approves a removal stops listing its other changes of that member | Rejected. Faulty members see the proposal first, and complete the other quorum before the removal has one |
| | A weight is a subject of its own, named by the key | Chosen. A removal has no such subject, and a replacement has that of the new key. Replays still fail, because removing or adding the member alters its name |
| CO484: a full report omits the highest hashes | One limit for files and proposals at approval | Rejected. It needs a check in two stores, and would refuse the urgent approval |
| | Changes of members first, and a warning for each omitted document | Chosen. The files now pass through the service that derives the other documents |
| OP423: a pending listing delays a removal by an epoch | Members withhold the listing's second approval | It gains nothing. The header drops the listing only at the boundary, so the removal still gets the next one |
| | A quorum replaces the pending committee | Not built. It is a new header rule for `chain`, the independent checker and the audit of stored history. The window's rule 5 also relies on a pending change being fixed: members commit in the slot of a handover because they know which committee follows. That needs its own search and review |
| | Files wait for the end of the epoch, as proposals do | Chosen. Before, a listing that was approved as a file was pending at once, and could cost a removal a whole further epoch |

Neither choice makes a member list a document that it has not approved, so the safety argument is unchanged. A withheld file is listed from the round in which a proposal would be, and activates in the same round as before.

With the default epoch of 120 rounds, a removal takes effect at most about 122 rounds after its quorum, and about 134 beside a pending listing. Before, a file made that up to 240.
In an epoch of at most 4H rounds a listing is always due, so the bound there stays two epochs. These figures follow from the rules.
A proposal that gives the leaked key another name still makes its removal stale. That needs the explicit approval of honest members of over a third of the weight.

## What remains

- A change that gets its quorum while another is pending waits one more epoch. For a pending listing, that is the last tenth of an epoch. A pending change of members can occupy the whole epoch.
- In that last tenth, a faulty member can complete a listing's quorum in its report without announcing it. The listing then competes with a removal by its hash, and can delay it by one epoch.
- A node that starts from a checkpoint cannot approve a proposal whose base precedes the committees that it holds.
