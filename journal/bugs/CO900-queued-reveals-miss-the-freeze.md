# CO900: reveals that queued behind those of earlier rounds missed the freeze

- **State:** fixed
- **Found by:** [a review](../review-early-views.md) (a model), in the simulator. It was not run on real processes
- **Test:** `TestRevealsThatQueueBehindEarlierRoundsAreCounted` (`internal/protocol/scenarios/pacing`)

**Symptom.** At a period of 500 ms, one seal was 3.5 s late. The following rounds did not count a member that was 150 ms away on 100 Mbit/s.
That was three rounds with the bytes of 120 members and 400 pairs. The script delays the seal's votes, in place of several faulty leaders.

**Cause.** A late seal releases the reveals of all later slots together, and an uplink sends them in order. Each price height allowed for the transfer of its own reveal only.
While price heights froze one after another, that hid the defect at this size, although not at 1.9 times the bytes. Since they can freeze before their parents, they all froze at once.

**Fix.** The transfer time counts from when an uplink has passed the window's earlier reveals. The wait for certificates already used that estimate.

**Cost.** After such a burst, a height with a missing reveal waits one uplink time longer for each earlier slot: 27 ms at 400 pairs, and 274 ms at 4,000.
Each of those slots is also one period younger. On schedule nothing changes, unless an uncoded reveal takes longer than a period, as with 16,384 pairs at 1 s.
