# CO841: healthy heights took the slow path at periods below 440 ms

- **State:** fixed
- **Found by:** a model, in the simulator's timeline at a period of 250 ms
- **Test:** `TestHealthyRoundsOf250MsStayOnTheFastPath` (`internal/protocol/scenarios/load`)

**Symptom.** In five regions, most members announced their sets at most price heights, and at many seals, without any fault. A round took 30% more packets.

**Cause.** The floor of the unit was half the period, which assumed a local network. The unit was then shorter than a healthy height.

**Fix.** The floor falls below 220 ms only if every connected member is near. [Short periods](../short-periods.md) has the options, the gain and the cost.
