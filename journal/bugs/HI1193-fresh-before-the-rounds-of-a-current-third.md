# HI1193: a validator on an old snapshot served an old round as fresh while it fetched the later ones

- **State:** fixed
- **Found by:** the script of [HI604](HI604-old-snapshots-serve-a-fresh-regression.md), on real processes, in 1 of 12 starts
- **Test:** `TestCurrentThirdEndsTheDiscoveryOnlyOnceItsRoundsAreStored` (`internal/protocol/replica`)

**How it showed.** Three of four validators started from snapshots. After round 20, one served round 14 with `stale: false` for 0.14 s.

**Cause.** The three answered each other's handshakes from their old disks, so each had reached the positions of a quorum. One then fetched the later rounds from the fourth, and passed its fence.
Those two were members of W/3 with passed fences, which ended the discovery of the others before they had the rounds. HI604's fix assumed that such members had already passed their fences when they answered.
The cause was found by reading. The test reproduces that state, and the failing run's messages were not recorded.

**Fix.** Only members that are not ahead count toward that third.

**Cost.** A starting node that is a round behind when its handshake ends is fresh one fetch later. If the third includes a faulty member that overstates its height, the node stays stale until the chain passes its own fence.
