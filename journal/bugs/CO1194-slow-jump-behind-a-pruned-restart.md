# CO1194: a member behind a restart that every peer has pruned takes 15 s to catch up

- **State:** open
- **Found by:** the simulator, in 2 of 20,000 new seeds with retentions. Both also fail at 175b229f
- **Test:** the expected failure `TestKnownMemberBehindAPrunedRestartMissesARound` (`internal/protocol/scenarios/sync`)

**How it showed.** In seed 4385971158, a member was paused during a restart, and its peers kept 1 to 4 rounds. It caught up 15 s after it resumed, so one round of 10.4 s did not count its report.
Seed 4386973429 has over 100 members and the same retentions. A member that was down during a restart did not count 37 s after its start. That seed is only partly traced, and may have another cause.

**Cause, from the trace.** No peer can prove the restart. The member tries each weaker kind of request only after a backoff, and its fourth request for a jump is the first that it accepts.

**Fix.** None was tried, for lack of time. Only the simulator has shown it, with retentions far below a node's minimum of one hour.
