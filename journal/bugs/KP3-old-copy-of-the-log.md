# KP3: an old copy of the vote log looks intact

- **State:** fixed. Every start is fenced, so old logs on any share of the weight can truncate history and cannot give a round two values, within the assumptions of `docs/internals/protocol.md`.
- **Found by:** a review of the journal and the manual (a model)
- **Test:** `TestSnapshotsOfAnyShareGiveOneValuePerRound`, `TestFixedSeeds` (`internal/protocol/scenarios/recovery`)

The notes below predate [the fence and restarts](../restarts.md).

**How it showed.** A quorum that started from old disks answered each other, and certified a second chain before an intact member connected.

**Fix.** `wal/identity` shows a copy. A quorum with copied logs of a third of the weight waits for every member, and a later round then proves the loss.
A start also checks the newest rounds that `oracle restore` has stored, which used to bypass that proof.

Two further kinds of old log are lost without any peer. `wal/state` shows the copy of a log that was open, which no documented host move makes.
The mirror of [CO51](CO51-hidden-log-counts-as-intact.md) shows any old `data/` in a current home. With copies on all four validators, on real processes:

| Put back | Before | After |
|---|---|---|
| The home, copied while running | Fork | Lost votes |
| `data/`, copied during a stop | Fork | Lost votes |
| The home, copied during a stop | Fork | Fork |
| The same, but current: a host move | Resumes | Resumes |

A restore can reuse the marker's inode number, so its birth time counts too. Restores over the existing files are [OP70](OP70-live-copy-restored-in-place.md).

**The timeout forked.** The wait for every member ended after T, two periods, with no evidence. A log whose files were recreated now has no timeout, and `wait_reason` names the silent members.
"Three of four moved hosts, and the fourth is dead" and "three were rolled back, and the fourth is unreachable" gave the same files and messages, so the first now needs one more file:
the operator creates `wal/moved`, which restores the timeout and keeps the log. On real processes, with three of four homes, and the fourth member stopped:

| The three homes | Before | After |
|---|---|---|
| Old copies from a clean stop | Fork after 20.7 s | Wait for the 45 s of the run; lost votes and no fork once the fourth starts |
| Current copies | | Wait; resume 20.3 s after the declaration |
| `chown -R`, or an upgrade from 4f00945 with it | | Resume after 20.4 s |

**Agreement, progress and inclusion.** The rule only delays a member's first vote. It applies while unconfirmed members of W/3 have answered; with less, the answers share a confirmed member with every earlier quorum.
A faulty member can withhold its answer, and so halt a third of the weight that has moved at once, until their operators declare it. It can also answer with an old height, which matters only if no honest member has the later rounds.

**Rejected.** Treating every copy as lost, or removing the timeout after a `chown` too: ordinary maintenance beside a dead member would end in the override.
No weight below that of all members can replace the timeout, because one member alone may have stored the newest round. Requiring the declaration even if every member answers would halt the documented move of all validators.

**Why the rest cannot be fixed.** In each row, every validator reads the same files and receives the same messages in both executions. The first must resume by itself, so the second signs again.

| Must resume | Forks |
|---|---|
| A quorum loses power after round r, and boots an hour later while the others are down | It runs on, and its snapshots from round r are put back an hour later |
| A quorum stops for an hour | It moves and runs on, and an hour later starts the old hosts, whose files the copy did not change |
| A quorum stops, and changes the owner of its homes | It runs on, overwrites its homes in place with copies from that stop, and deletes the newer files |
| All validators stop after round r, and start on other hosts an hour later | They run on after the copy, and start the copies an hour later. Only gateways and clients have the later rounds |

**Cost.** After a copy on a third of the weight at once, the network halts while another member is silent, until the operators declare their moves.
After that, or after a `chown` or `chmod` on a third, it waits two periods, and at least 20 s, for that member.
A log that is moved by a file copy after a crash is lost, although it is current. On a third of the weight, that needs the original disks or an override.
