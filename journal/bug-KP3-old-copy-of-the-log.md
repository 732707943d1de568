# KP3: an old copy of the vote log looks intact

- **State:** partly fixed. Old logs on a third of the weight can still fork the chain if the whole home is put back from a disk snapshot, or from a copy of a cleanly stopped node while no validator with a later round answers within two periods.
- **Found by:** a review of the journal and the manual (a model)
- **Test:** `TestOldLogsOnEveryValidatorDoNotVote` (`test`), `TestCopyOfAnOpenLogIsLost` (`internal/store/wal`), `TestSnapshotOfTheDataDirectoryIsLost` (`internal/home`), `TestOldLogsOnAQuorumWaitForTheIntactMember` (`internal/protocol/replica`), `TestRestoredRoundsRevealAnOldLog` (`internal/protocol/replica`), `TestCopiedLogsOfAllMembersNeedNoOverride` (`internal/protocol/replica`), `TestKnownOldLogsOnAQuorumForkWhileTheIntactMemberIsStopped` (`internal/protocol/replica`)

**How it showed.** A quorum that started from old disks answered each other, and certified a second chain before an intact member connected.

**Fix.** `wal/identity` shows a copy. A quorum with copied logs of a third of the weight waits for every member, and a later round then proves the loss.
A start also checks the newest rounds that `oracle restore` has stored, which used to bypass that proof.

Two further kinds of old log are lost without any peer. `wal/state` shows the copy of a log that was open, which no documented host move makes.
The mirror of [CO51](bug-CO51-hidden-log-counts-as-intact.md) shows any old `data/` in a current home. With copies on all four validators, on real processes:

| Put back | Before | After |
|---|---|---|
| The home, copied while running | Fork | Lost votes |
| `data/`, copied during a stop | Fork | Lost votes |
| The home, copied during a stop | Fork | Fork |
| The same, but current: a host move | Resumes | Resumes |

A restore can reuse the marker's inode number, so its birth time counts too. Restores over the existing files are [OP70](bug-OP70-live-copy-restored-in-place.md).

**Rejected.** Treating every copy as lost: a `chown` or a host move on a third of the weight would end in the override.

**Why the rest cannot be fixed.** "Three of four moved hosts, and the fourth is dead" and "three were rolled back, and the fourth is unreachable" give the same files and messages.
The first must resume. A snapshot of the device does not even differ from a reboot, and neither does a restore that keeps the inodes and deletes newer files.

**Cost.** After a copy, `chown` or `chmod` on a third of the weight at once, the network waits two periods, and at least 20 s, while another member is silent.
A log that is moved by a file copy after a crash is lost, although it is current. On a third of the weight, that needs the original disks or an override.
