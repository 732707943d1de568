# KP6: withheld reveals fail more than two honest leaders

- **State:** fixed in the simulated attack, without a proof for every distribution of weights
- **Found by:** a reviewer of the protocol (a model)
- **Test:** `TestWithheldRevealsFailAtMostTwoHonestLeaders` (`internal/protocol/scenarios/load`, with `-long`)

**Symptom.** In the simulator, with 120 members and 4,000 pairs, each of seeds 6 to 8 fails 3 honest leaders; the limit is 2.

**Cause.** The quorum needs light voters, which have the least share of each uplink. Reveals that one member holds reach them after the view's timeout.

**Attempts.** Five earlier changes (334494e, de2a410, 9e760c0, b8e8059, a013d65) did not end it; see [review-uplink.md](../review-uplink.md). With doubled timeouts 1 of 14 seeds still failed, and with six times the transfer allowance one missed the deadline.

**Fix.** The earlier attempts lengthened every view, so each faulty leader gained the same time. The transfer is needed only once per height.
Once a third has voted for one price block, a led view now times out no earlier than 12 transfer times into the slow path: 4.9 s at 120 x 4,000, where the three uplinks need 4.8 s.

No voting rule changes. The rule only postpones `nullify`, to one time per height that is at most a sixth of the period away, and a member still nullifies once a third has.
A faulty leader can use up that time by proposing to a third only, and the views then last as long as before.

| Simulated runs with over 2 failed honest leaders; slowest round | Before | After |
|---|---|---|
| Seeds 0 to 13 | 6; 8.5 s | 0; 11.1 s |
| Seeds 100 to 109, first run after the fix | Not run | 0; 7.4 s |

**Cost.** Up to that time per round under attack, and nothing at 120 x 400, where the transfer time is zero.
