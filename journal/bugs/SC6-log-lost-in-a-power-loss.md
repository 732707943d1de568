# SC6: a member that loses its log in a power loss of all stays out for 34 s, and a halt in that time needs its operator

- **State:** open
- **Found by:** a run at full size (a model)
- **Test:** the expected failure `TestKnownLogThatAPowerLossDestroysKeepsItsMemberOut` (`internal/protocol/scenarios/recovery`)

**Symptom.** One of seven members loses its disk in a power loss. The chain resumes without it. Two others crash 18 s later, and the five publish nothing until `oracle accept-data-loss`.

**Cause.** It is not that of CO604. Ticks are not logged, so a member that has just started may have amplified any tick up to its horizon, and answers with that. All have just started, so the loss lasts until the chain has passed the horizon.
If the chain stops earlier, the member cannot exclude a lost vote for the tip's child, and enters no restart.

| Option, none built | Obstacle |
|---|---|
| Use the tick bounds if every member has answered | One absent member defeats it, and it needs clocks that never start behind, which a lost log does not need today |
| Bound the loss by the answers' logged reservations | A vote follows a logged decision, but a commit or an entry into a restart follows only unlogged ticks or requests. The member could sign twice |
| Log a bound on the own ticks and requests with each reservation, and answer with that instead of the horizon if the log is intact | The one to try. It is free in healthy rounds, and costs a sync for each tick of a stall. Faulty and rolled-back members are under a third together, so two quorums share an intact honest member. It changes the signing rules, and needs their exhaustive search |
