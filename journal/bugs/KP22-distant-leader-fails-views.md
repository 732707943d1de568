# KP22: a distant honest leader failed every view until the timeouts doubled

- **State:** fixed
- **Found by:** `oracle-sim search`, run by a model. It was not reproduced on real processes
- **Test:** `TestStoredAttacksFail` with `distant-leader-misses-the-proposal-timeout.json` (`internal/faulttest/adversary`)

**How it showed.** Three of four members, one of them faulty, were in one city, and the leader had a round trip of 258 ms to them. Views 2 to 4 failed, where `docs/internals/protocol.md` allows two, and rounds took 1.9 to 2.0 s.

**Cause.** The proposal timeout was the unit, 241 ms, which covers the round trip to a quorum. The leader starts its view one delay later, and its proposal takes another.

**Fix.** The timeout also covers the measured round trip to the leader, up to 330 ms and the margin, as the grace interval does for a missing member. Those rounds now take 1.3 to 1.5 s.

No voting rule changes. A faulty leader that claims to be distant gains up to 110 ms by staying silent. That is within the 7T/4 that a late proposal could already cost, and an incumbent counts as late by the same limit as before.

**Cost.** That 110 ms per silent distant leader. `oracle-sim bench` with 40 members gave identical price ages for `slow-entries-reach-one-member` and `slow-false-proposals`.
