# OP40: delayed confirmations forked the documented recovery

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestConfirmationsExpireDuringAPause` (`internal/protocol/replica`)

**How it showed.** `recovery/delayed_confirmation_forks`: a paused member resumed after an override, read old confirmations, and stored a round that the others had skipped.

**Cause.** The fix of [OP21](OP21-paused-member-completes-old-round.md) drew one nonce per round, so answers outlived their senders' logs.

**Fix.** The nonce and its answers expire after T, two periods and at least 20 s, on the wall clock or on the monotonic clock with its pauses.
An answer follows its nonce, and an override waits T for a member that is silent or at the price height. So the answer expires before its sender votes again.

**Progress and inclusion.** Only the own clocks cause an expiry, so a faulty member cannot. The new request leaves at once, and has all of T
(`TestSlowConfirmationsCompleteAnOverdueRound`: answers take 59 s, with T = 60 s). The block is decided already, so inclusion is unchanged.

**Cost.** An overdue round waits while the quorum's round trip is T or more. A lifetime that grows on each expiry would outlast the override's wait, and allow the fork again.

**Limit.** A pause or a hung disk between the check and the write still stores the round late. That is a round whose only holder does not answer,
as in [KE16](KE16-override-drops-a-round.md), where `--url` finds it. The tester's lead of a buffered sync response was not examined.
