# CO102: a refused copy replaces its running original while other members restart

- **State:** assumption. A key runs in one process at a time. With two, a starting member that cannot dial the original keeps the first that connects, and reports each process to the other.
- **Found by:** an independent tester (a model)
- **Test:** `TestRestartedMemberPrefersTheProcessAtTheSavedAddress`, `TestMemberThatMeetsTheCopyFirstKeepsOneProcessAndReportsBoth` (`internal/p2p`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `core/copy_wins_while_peers_restart`: a moved member's old host booted as two of four members restarted. The copy won in 4 of 4 runs with the new host 150 ms away. No evidence was raised.

**Cause.** A restarted member kept the process that completed its handshake first. Once one member has accepted it, the copy disregards refusals of at most a third of the weight.

**Fix.** An inbound process whose address record is newer than the saved one waits until the first dial of the saved address has ended. A running original is then connected, and the copy is refused.
If the pinged connection closes, its replacement gets 100 ms, because simultaneous dials close one of the original's two connections.
The tester's script was not kept. With one rewritten from the description above, the copy won in 3 of 3 runs before the fix, and in none of 3 after it.

No voting rule or format changes. The wait is bounded, and a faulty member can delay only its own connection (`TestRestartedMemberAcceptsAMovedPeerIfTheSavedAddressHangs`).

**Why the rest cannot be fixed.** B and C start with A's old address, and find a process of A there. D refuses that process, and the messages of a second process of A have not arrived yet.
That equals a plain restart of A beside a faulty D, in which A must vote with B and C. So one refusal cannot suffice.
Changing to the older process once it connects would come after the copy has signed, and would let a suspended copy replace an original that has restarted. See also [KP19](KP19-copy-replaces-the-original.md).

**Cost.** If a peer has restarted and its saved address drops packets, a starting node accepts it up to 4 s later. A process whose predecessor's connection closes during the ping is accepted 100 ms later.
