# Review of the packed reveals

This is a model-made review of 7e62bd4c ([reveals on disk](reveals-on-disk.md)). It found no defect in the code, so the commit stays.

## The coding

`Pack` treats a report as bytes and restores any value, valid or not. A cell has at most 56 bits and starts at most 7 bits into its word.
An abstention wraps around in the search for the base, and the difference 0 restores it.

The new `FuzzSetWithAFaultyRevealIsRestored` gives one member arbitrary report bytes and up to 16 approvals, among up to 256 members and pairs.
It ran 37,211 inputs, and the existing fuzzer of `Unpack` ran 135,025, each for 25 s on a busy core. Neither failed.

A faulty member can undo the saving, as the manual says, but adds little CPU. These are the best of 40 calls at 120 x 4,000 on a busy machine, for 3,425,520 bytes of reveals:

| Reports | `Pack`, ms | Bytes |
|---|--:|--:|
| All honest | 3.6, 3.8 | 1,367,713 |
| One has the highest price for each pair | 6.0 | 2,340,193 |
| It also has unbounded bounds | 3.7 | 2,940,193 |
| It also has an unknown age, and another has the lowest price | 4.8 | 3,406,273 |

So the end of the disk backlog (CO316) is shown only for honest reports.

The frame's checksum rejects damage before `Unpack` runs. `Unpack` itself checks counts, widths and lengths, but cannot detect a changed value.
It allocates at most 4,096 reports of 16,384 pairs, about 480 MB, which a crafted file with a valid checksum can reach. No peer's bytes are unpacked.

## Readers

- Every read of `transcripts/BUCKET/ROUND` uses `decodeTranscriptFile`. Orphans, packs, peers and the API get the decoded transcript, and pruning reads no content.
- Only `restoreMachine` decodes a frozen record. `home` reads only a start record, and the signer parses none. A node with a signer packs no record, and a standby discards its log. I read these paths, and ran no signer.
- Older data cannot look packed. A canonical transcript starts with `00 01` or `00 02`, and no release has field 9 in `Record`.
- The transcript reuses the log's packing only after a comparison of all bytes.

No committed test gave a packed file to the scrub, compaction, truncation or `RemoveForeignTranscript`. Three tests in `store/transcriptfile_test.go` now do.
They fail if `packs.go` or `transcripts.go` decodes only the canonical form.

## A real network

The lab ran 12 validators and a gateway with 16,000 pairs at 8 s, for 16 rounds. A round's reveals had 1.37 MB, and its file about 0.68 MB. All 228 files of the validators were packed.
Every validator was killed three times, and restarted after 1 s:

| Killed after | Result |
|---|---|
| Its `notarize` on the prices of round 3 | Published with all 12 reveals, which only the packed logs and files still held |
| Its `finalize` on the prices of round 7 | The same |
| Its reveal of round 11 | The chain restarted, and the round is `unknown`. A control run with 100 pairs at 5 s, which packs nothing, lost the same round |

Every invariant with a case held. `oracle doctor`, `export` and `audit --bundle` worked on the running network.
I then damaged a round of one stopped validator, and `oracle restore` repaired it. After its restart, `oracle audit` passed for all 19 rounds that it held.

## The manual

`docs/reference/storage.md` matches the code. It did not say that a pair's lowest price excludes abstentions, and now does.
The changelog said that packing halves a validator's writes. They fell by 31% at 16 members, so it now speaks of the reveals' size.

## Two other changes

**`TestSlowestAttackIsStoredAndReplays` (dba6aa31) is at least as strict.** It no longer requires that the found attack causes `slow_path` in another committee, and that attack indeed causes none.
The old assertion also passed without `--attack`, whose default behaviors cause 6 such events. The new one needs `nullification`, which only the stored attack causes, and a failed view in the replay of the found attack.

**`findDateAgainst` (4138eaa4) is right.** A quote that depends on another rate than the compared one loses only the exemption for a shared delay, and so has the rule of before b85d810a there.
`findUnrefutedBounds` still grants that exemption, but it intersects with the quote's `possibleBounds`, which the new condition has widened.
