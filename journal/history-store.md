# The store's history tree, gaps and truncation

Times are from a shared 32-core Xeon VM at a load average of 70 to 130, with 6 cores allowed and a cold page cache.

## Problem

Format 2 asks three new things of the store: an inclusion proof for any header, rounds with gaps between them (KP8), and the removal of rounds that a restart drops.
Five small files each had their own rules for persistence and damage.

## Design

| Part | Chosen | Rejected, by reasoning |
|---|---|---|
| Tree | One sparse file in the order of `tlog.StoredHashIndex`, with a CRC per hash: 72 bytes per round | Hashes inside the round records: a node that has only the hashes of a gap would need a second place. Tiles: they help HTTP caches, and a start from a frontier leaves partial ones |
| Sync of the tree | Every 10 minutes; a start derives the rest from the rounds | With each round: one more sync on the critical path |
| What is in the chain | Every read compares the header with its leaf | A flag per pass over all rounds (`linked-history`), which KE14 defeated with one damaged round |
| Metadata | One manifest in two copies | Marker files |
| Repair | The backfill, newest first, so that every batch is linked when it arrives | Staging in `tmp/`, which needed the space of the whole run |
| Late certificate of a base | In the manifest | Rewriting the record: a torn write would lose the only copy of a header that the chain needs |

## What the tests found

The first version had no tests. `model_test.go` now runs random operations against a model of the whole chain, and compares every read after every step.
`disktest.Recorder` replaces the sync calls. Before each sync it records the synced and the current state, and the test opens three images of that instant:
a killed process, a power loss, and a random mix by sector and directory entry. Some runs continue from such an image.

| Fault | Found by | Fix |
|---|---|---|
| A power loss kept a later record of a batch, and lost an earlier one and the unsynced leaves. The confirmed rounds before the batch were then linked to nothing, and refused | Crash model | Sync the tree before a batch of several rounds. A single round still costs one sync |
| A start discarded the whole tree if the manifest counted no synced leaf, and with it the only proof across a jump | Crash model, review | Probe the newest leaf instead; a jump records the synced count |
| A torn first record of a backfill turned the whole gap into damage | Review | Only intact records shrink a gap |
| After a crash in a jump, a start read every index of the gap, and reported a damaged tail | Review | Search only the indexes that files span |
| A truncation deleted rounds that an I/O error or an overlapping file hid | Review | Scan every file, and refuse at an I/O error |
| Retired keys could sign a restart for any round of their term, and a backfill stored that round as `unknown` | Review | The round's leaf must be that of a base |
| A forged handover in a gap stayed after its leaf arrived, and one of a dropped branch stayed after the truncation | Review | Compare with the leaf at each read; remove it with the branch |
| A copied record with an invalid certificate raised the fork alarm. One of expired keys was overwritten without a copy | Review | Verify it; keep every valid one as an orphan |
| The proof index stopped for good at the first gap | Review | Skip gaps |

Refusing to truncate stops a validator whose disk has a bad sector in exactly the dropped rounds. Keeping the whole file aside would avoid that, but needs a copy of its
prefix, which can be gigabytes, on the path of a recovery.

One expectation of the model was wrong. After a jump, the last leaf of the gap is stored, but its path needs leaves that are not. A refusal is right there.

## Migration

`BenchmarkMigration`, 525,000 rounds of 120 members and 400 pairs (4.4 GB), one run each:

| | First start | `LoadTip`, with a pair that is never priced | Later start |
|---|--:|--:|--:|
| One reader, newest first | 46.4 s | 37.2 s | 0.09 s |
| Eight readers, each forwards within 64 records | 11.2 s | 8.4 s | 0.13 s |

Every validator makes both passes at the agreed time of the switch, so their sum is a halt: about 40 s for a year of rounds, by extrapolation.
Half of the first version's time was waiting, because backward reads defeat the kernel's prefetch.

The records of format 1 have a pointer to each pair's last price, which would make `LoadTip` two reads per pair. It is not used. Earlier releases wrote those pointers,
nothing certifies them, and a validator with a wrong one would build another first header of format 2 than its peers.
