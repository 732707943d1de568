# CO102: a refused copy replaces its running original while other members restart

- **State:** open. If a copy of a validator starts while over a third of the weight restarts, and reaches those members first, it votes and the original is suspended.
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownCopyReplacesItsOriginalAtAMemberThatHasJustStarted` (`internal/p2p`)

**How it shows.** `core/copy_wins_while_peers_restart`: a moved member's old host booted as two of four members restarted. The copy won in 4 of 4 runs with the new host 150 ms away. No evidence was raised.

**Cause.** A restarted member keeps the process that completes its handshake first. Once one member has accepted it, the copy disregards refusals of at most a third of the weight.

**Rejected on paper.** If one refusal sufficed, a faulty member could suspend every validator that restarts.
Keeping the older process needs its uptime in `hello`, and would let a suspended copy replace an original that has restarted. Neither was built. See also [KP19](bug-KP19-copy-replaces-the-original.md).
