# How the dashboard gets its data

**Problem.** Validators serve the dashboard on one core, with 64 subscriber slots and up to 4,000 pairs. An open tab must cost little.

Figures are from a devnet with 1 s rounds and headless Chromium, on a shared 32-core AMD EPYC with a load average near 100.

| Option for the live round | 400 pairs | 4,000 pairs | Outcome |
|---|--:|--:|---|
| JSON (`curl /v1/rounds/latest \| wc -c`) | 48,279 B | 475,390 B | Rejected |
| `pairs=` for the visible rows | Not measured | | Rejected: each result carries a Merkle path, and the count of `no_price` needs all pairs |
| Binary frames (`?format=binary`) | 8,338 B | 80,338 B | Chosen. It costs a decoder, which is tested on the vectors |

A stream would hold a subscriber slot per tab, and the status poll is needed anyway for the node's clock and connected weight. So the
poll triggers the download. Reveals come as a binary transcript, limited by size instead of by a fixed interval, so a small network shows every round.

| Through a validator | 7 members, 400 pairs | 4 members, 4,000 pairs |
|---|--:|--:|
| Navigation to the first chart | 424 ms | 1,364 ms |
| Of that, the range request for 59 rounds | 117 ms | 541 ms |
| Steady state over 15 s | 2 requests/s, 21 KB/s | 1.9 requests/s, 84 KB/s |
| Search keystroke, with layout (100 rows a page) | 9 to 25 ms | 10 to 27 ms |

The range request is the largest server cost: it returns a header and a proof per round, and a validator limits it to a quarter of a core.
It is sent once per selection, and later points come from the live rounds.

**Wrong guess.** The first test paused a validator and expected `connected_weight` to drop. It did not within 105 s, because the connection stays open.
The stale banner depends on the round's age, so it did appear. The test now pauses for staleness and recovery, and kills for connectivity.

## Healthy while unpriced

The margin was the counted members' weight. A member with broken sources is counted and abstains, so the page showed +30% with nothing
spare, and +20% with no pair priced. Each result has its own `counted_weight`, so the margin is now that of the weakest pair, at no cost in requests.

Prices and reveals came in one request, so a hung transcript froze the prices. Each panel now has a `Resource` with its own request, error
and retry. That adds two binary rounds per new round (8 KB each at 400 pairs): the prices apart from the reveals, and the start of the
change window. The table above predates them.

Arrow keys on the chart move a cursor, and only Enter holds a round. Holding on each key was not built: key repeat would send three
requests and add a history entry per step.

**Found only in screenshots,** with every test passing: a green margin under a "No quorum" banner, a "Live" badge above a held round on a
phone, and a linked round at the chart's edge when it loaded before the latest one. Each has an assertion now.

## Spare weight that is gone, and rows that move

The margin came from the last round alone, so it stayed at +28.6% for 29 s after two of seven members had stopped. It now subtracts the counted members
that the status lists as missing. Taking the minimum with `connected_weight` alone was rejected: one member that abstains and two that are gone cost three,
and that minimum says two. Subtracting exactly, from the reveals, would tie the margin to the slowest request, so it is a lower bound.

Rows were rewritten by position, and a click opened another pair in up to 5 of 8 tries. Three things move a row, and each needed its own fix:

| Cause | Fix |
|---|---|
| A row gets another pair | One element per pair, for life |
| A new round changes the order | The order pauses under the pointer or the focus. A touch screen reports neither, so there it never changes by itself |
| An alert pushes the page down | The heights above the table are locked while the pointer is on it. Scrolling to compensate was not built: it cannot undo an alert that ends at the top of the page |

The label of a round hid its milliseconds, so entering it opened the round before. Reading a whole second as its end would have fixed that too, but the page
would then disagree with `oracle price --at`. The label has the milliseconds instead.

Outdated values were dimmed by opacity, to 2.7:1. They now take the muted text color, and a test composites and measures every visible text in both color schemes.

## Format 2

The binary frames now carry coded bounds. The page has no build step, so it decodes them itself (`codes.js`), and a test compares all 256 codes with decimal arithmetic.

| Question | Rejected | Chosen |
|---|---|---|
| When `no_price` is an alert | Always. A healthy devnet has 4 to 6 of 400 pairs too uncertain, so the badge never said "Live", and every weekend would be red | If an open market lacks an estimate or a bound, or over a tenth of all pairs lack a firm price. The tile counts every reason |
| Spare weight beside an unpriced pair | The weight 0 of that pair, which hid every other margin ([DB1](bugs/DB1-unpriced-pair-hides-the-risk.md)) | The weakest firm price. If there is none, the alert uses the counted and connected weight |
| The chart's band | `low` to `high`, which was under 1 bps beside a price 68 bps off | The bounds. A missing one reaches the edge of the chart |
| The truncation alert | As long as the node has an orphan, which is forever. For a day after the newest restart, which any later restart renews | For a day after the first restart that follows the last orphan, at the cost of one request |

**Mistakes.** A truncation first discarded every cached round but the latest, which then entered the new chart as its last point. The test that steps back through the chart found it.
A shorter chart made the tap test fail: the redraw on `pointermove` had always replaced the shape under the finger, which cancels the click. The old test had tapped between two gridlines.
The first readout repeated both bounds, wrapped in some rounds, and moved the chart. That showed only in a screenshot.
