# Progress when faulty members withhold certificates

## Problem

A review of 0fe89c5 halted a height with 12 faulty members of 120, under honest leaders and without evidence. Only the block of a voter's *highest*
notarization was exempt from the inclusion rule. Faulty members can complete a notarization that no honest member can, so they made the voter's highest differ
from the leader's in every view. The spin model had the right rule, "any notarization", and checked no progress. The generated attacks never assembled a certificate.

## Rules

| Rules | Failed views in a row, by the explorer |
|---|---|
| 0fe89c5 | Over the limit of 2, within 7,496 member states |
| Per-vote unlocking alone | Over the limit |
| Any notarization exempts, but only the highest unlocks | Over the limit |
| Both | 2 |

The review ran the first and third rows to five failed views. The scripted attacks then ended in view 2, after 1.7 to 1.9 s, as their controls did.

When view 1 lost its leader, the scripts passed with the fix reverted: the union decided the height before the attack began. They now fail view 1 by announcing a commit that
does not exist, and assert the deciding view. With the fix reverted, all 9 halt again, in view 18 at the deadline or view 101 after 10 minutes. With it they end in view 3, after
1.8 to 2.0 s. The variant that first removes an honest incumbent no longer removes it, so it now tests only that.

The instance keeps the highest notarized view per block, and a lock keeps the view of each `finalize` vote. Each can grow by one element per failed view.
A window would bound them, but a forgotten notarization is the fault that this fixes.

My first argument for the bound of 2 had a cycle: a member locks on a withheld notarization of view v, and refuses in view v + 1. What breaks it is that the
leader entered v + 1 by a nullification of v, and sends it. The bound also needs the window of 2 views for `finalize`.

## The explorer

It runs the Go package, because the halt came from a difference between the model and the code. The first version searched each assignment of frozen sets with
automata of its own. Sharing them across assignments took one family of three blocks, with the game up to view 3, to 253,000 member states.

| Search, before view 1 lost its leader | Member states | Nodes | Failed views |
|---|--:|--:|--:|
| Views 0 and 1, 3 seals | 27,088 | 1,127 | 1 |
| Views 0 to 2, 3 seals | 251,452 | 31,493 | 2 |
| Views 0 to 2, 4 price blocks | 521,072 | 50,888 | 2 |
| Views 0 to 3, 2 seals | 338,512 | 183,044 | 2 |
| Views 0 to 2, honest weights 3, 2, 1, 1 | 152,076 | 502,254 | 2 |
| Views 0 to 2, 5 equal honest members | Unfinished after 4 minutes | | |

So five honest members are searched only to view 1. Four price blocks, and seals to view 4, passed with both rules for view 1, and were then cut from `-long`, which takes
535 CPU-seconds: 116 s on 8 cores of a loaded machine.

Wrong guess: that the quick search finds the reverted exemption. It finds the halt of 0fe89c5, which has both defects, but each alone is sought with view 2 as well.

The mutation tool changes single conditions, and neither reverted fix is such a change. They are textual replacements, compiled through `go test -overlay`.

## Upgrade

Enumerating which members run which version would miss a restart in mid-height. Instead each member has one more action: restart on the other version from its own log.
The old rules are an unchanged copy under `testdata`. The state key includes what the other version would restore, because a log holds more than 0fe89c5 keeps of it.
No fork exists up to view 3. Progress in a mixed committee is not claimed: an old member can still refuse.

Whole logs are a separate test. 0fe89c5 wrote the 36 log writes of one round with locks and a failed view, and today's code finishes that round from each prefix.

`spec/agreement.pml` was deleted. The explorer covers its properties, and unit tests of `signing` its mutations of the reveal, the sync and the frozen set.
