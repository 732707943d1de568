# SO1313: a noisy stream without a `Date` header removed firm prices in a trend

- **State:** fixed. [The fix of KE6](../look-alike-faults.md#a-slow-clock-hides-the-lag-of-two-streams-ke6) caused it, and no release has it.
- **Found by:** an independent tester (a model), on the real programs
- **Test:** `TestNoisyVendorWithoutADateHeaderLeavesBusyBooksPriced` (`internal/feed`)

**Symptom.** Beside one vendor with noise of 1 to 3%, a market that rose by 1.5 bps a second had 0 of 30 firm rounds, instead of 23.

**Cause.** The right quotes were dated 31 s earlier before they counted that vendor's reversals, so they refuted none since their last move.

**Fix.** The reversals are counted at the quote's own date. An erratic vendor's move can therefore stay hidden for a lag that a slow clock hides, as the guarantees say.
