# EV603: `provePriceAfter` refused the 15 s after a restart

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestProvePriceAfterRefusesTimesThatARestartMayHaveDropped` (`relay/internal/contract`)

**Symptom.** 14 current rounds reverted with `UnknownRound`, although `prove-round` admitted them (`contracts/round_after_restart_is_refused`).

**Cause.** The refused range included the tolerated clock skew.

**Fix.** It ends at the restart's sample time, and `after_ms` applies the same rule. A summary cannot show that a round is the restart's first, so the rule uses the time.

**Cost.** No gas. If most clocks were ahead, a dropped round can also answer a time just after the restart, until a relayer has submitted that restart. `submitAncestor` had already allowed that.
