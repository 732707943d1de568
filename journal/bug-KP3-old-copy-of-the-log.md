# KP3: an old copy of the vote log looks intact

- **State:** partly fixed. Old logs on a third of the weight can still fork the chain if they come from a disk snapshot, or if no validator with a later round answers within two periods.
- **Found by:** a review of the journal and the manual (a model)
- **Test:** `TestOldLogsOnAQuorumWaitForTheIntactMember` (`internal/protocol/replica`), `TestRestoredRoundsRevealAnOldLog` (`internal/protocol/replica`), `TestCopiedLogsOfAllMembersNeedNoOverride` (`internal/protocol/replica`), `TestKnownOldLogsOnAQuorumForkWhileTheIntactMemberIsStopped` (`internal/protocol/replica`)

**How it showed.** A quorum that started from old disks answered each other, and certified a second chain before an intact member connected.

**Fix.** `wal/identity` shows a copy. A quorum with copied logs of a third of the weight waits for every member, and a later round then proves the loss.
A start also checks the newest rounds that `oracle restore` has stored, which used to bypass that proof.

**Rejected.** Treating a copy as lost: a `chown` or a host move on a third of the weight would end in the override.

**Why the rest cannot be fixed.** "Three of four moved hosts, and the fourth is dead" and "three were rolled back, and the fourth is unreachable" give the same files and messages.
The first must resume. A snapshot of the device does not even differ from a reboot.

**Cost.** After a copy, `chown` or `chmod` on a third of the weight at once, the network waits two periods, and at least 20 s, while another member is silent.
