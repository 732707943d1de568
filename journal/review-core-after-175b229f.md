# Review of the core's fixes after 175b229f

A model that wrote none of these changes read those from 175b229f to 23aeb8ff in `internal/`, except `internal/feed` and the relayer, and tried to break them on real processes.
Up to seven networks shared four cores of a host that lost about a third of its processor time, so this review measures no speed. It found no regression, and one older bug.

## Find

**CO1300: a gateway called published rounds `not_published`.** The gateway had started at a checkpoint that a restart then dropped. A proxy hid its upstream's hashes, and the new chain was already higher, so it jumped without a proof.
An upstream with the hashes later replaced its first rounds. It then answered 404 for about 50 rounds before its new first round, some of which the validators served, and a range from there was empty. A restart of the gateway changed nothing.

That happened in 3 of 3 runs, one of them at 175b229f, and not in the one run with the hashes. By reading, the store's leading gap keeps the round numbers of the dropped branch.
[Its fix](bugs/CO1300-gap-keeps-numbers-of-a-dropped-branch.md) passed the same script in 2 of 2 runs.

## Verdicts

| Fix | On real processes | Verdict |
|---|---|---|
| CO313d, a gateway that keeps none of its rounds | In 4 runs, it truncated to an empty store or to the round before a gap, followed within 7 s, and kept each dropped round as an orphan. At 175b229f it stayed on the dropped branch | Keep |
| CO1171, transcripts in the signer's log | All four standbys served the reveals after 4 of 4 failovers. Killed nodes and signers went from 175b229f to the new build, back, and forth again, and lost no log, round or transcript | Keep |
| CO1173, a standby names its active node | The script that showed the bug launches | Keep |
| CO1271, a store below a pruned checkpoint | The script that showed the bug passes. A gateway also passed its checkpoint and two handovers, and did not at 175b229f | Keep |
| HI1193, the end of the discovery | No old round was fresh in 12 starts. The bug showed in only 1 of 12, so that is weak evidence | Keep |
| OP1191, `doctor` | It agreed with the node on an intact, a truncated, an empty and a missing `proposals.json` | Keep |
| CO1240, the frame limit | A network at 250 ms ran under faults, without the trigger of the bug | Keep, with c63bb57d |
| CO1260, exclusions end after 16 views | Seven members, two of them Byzantine, kept every round in 9 episodes of faults, and resumed within 7.3 s. That run lacked the trigger of the bug. By reading, a stall already cleared the same bitmap | Keep |
| CO1241, CO1270, OP1192, OP1292 | Only read | Keep |

Release b6434fc0 has no separate signer. Its killed validators started with the new build, and lost no log.

Two further runs had 26 episodes of kills, pauses and partitions, with 14 handovers. The one at 1 s had signers and standbys, and the one at 250 ms had lost and old disks.
No round had two values, and no served round was lost. Rounds always resumed, at worst after 6.5 s. The three times above 5 s were not traced.

## Changed tests

No changed test loses a check. The new and changed tests outside `internal/protocol` and the fault proxy passed 10 times under the race detector on the loaded cores, except the arithmetic of the frame limit.
That one, and the new tests of `internal/protocol`, which use virtual time, passed at least 3 times without it.

The fault proxy has the same seeds, timeouts and assertions, and still runs 8 cases at once on 8 cores. The README's longer timeout limits no assertion.

## Leads

- A truncation to the round before a gap also deletes the handovers in that gap, which the gateway must fetch again. In two runs, `/v1/handovers` was 503 until an upstream had the hashes.
- By reading, a faulty member that claims a later height can complete a current third that is never reached. The discovery then has no timeout, and the node's latest round is stale until it passes its fence.
- The cases of 4 seeds took 49 s in sum on two loaded cores. So `make faultproxy`, with 100 seeds and two cases at once, is near Go's default timeout of 10 minutes there.
- The second write of the reveals was not timed with many members, or with a signer on another host.
