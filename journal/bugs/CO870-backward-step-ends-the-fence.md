# CO870: a backward step of one clock ended the fence, and its member committed twice

- **State:** fixed
- **Found by:** the simulator, in seed 87300994 with 7 members, one of about 21,000 new seeds. It also failed before the other changes to the fence
- **Test:** `TestBackwardStepOfOneClockEndsNoFence` (`internal/protocol/scenarios/recovery`)

**How it showed.** A member commits, loses its log, and starts with a correct clock. That clock then steps back by 40 s. The member forgets its fence and its loss, and commits again once the round is within its horizon.

**Cause.** The fence followed the lowest horizon since the start, so that a clock which was a year ahead fences nobody for a year. One clock cannot tell that correction from a wrong step, but the other members' clocks can.

**Fix.** The fence falls only while the claimed clocks of a quorum, with the own one, are at most twice `max_clock_skew` ahead. The new horizon then covers the present of an honest clock in that quorum. A further forward step does not lower the fence either.

**Cost.** After the correction of a fast clock, the fence stays until a quorum has sent its statuses. If the clocks of a quorum step back together, it looks like a correction, as in [KN1](KN1-old-disks-with-slow-clocks.md).
The fix ran only in virtual time, because the real programs have no setting for another clock.
