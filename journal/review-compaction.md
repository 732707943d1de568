# Model-made review of compaction, candles and late fixes

A model that had written none of this code read the store's compaction, retention and scans, the fixes CL310 to CL313, and the contracts' late fixes.
It found no lost or altered data in the store. A verdict comes from reading, unless it names a run.

## Findings

| ID | Needs | Finding | Test |
|---|---|---|---|
| CL400, fixed | A quorum's keys | Only the comparison with a parent required `incarnation <= round`. `submitHistory` accepted a forged header with incarnation 2^39. Both it and `challengeTip` refuse a real header whose round is below the tip's incarnation, so the relayer could never stop the verifier. That reopened finding 1 of the [contracts' review](review-contracts.md). A store that had jumped to such a header took the next four real rounds for dropped ones, where incarnation 3 raised the alarm. Certificate checks in Go and TypeScript, and the contract's `setTip`, now refuse the header | `TestIncarnationAboveItsOwnRoundIsRefused`, `TestNoCertificateProvesAHeaderWithAnIncarnationAboveItsRound`, "a round whose incarnation exceeds its number is unverifiable" |
| Test gap, closed | | The lying endpoint passed every packed event unchanged, because its two data lines are no JSON document. It only flipped bits in compact frames, and no runner read candles. It now forges validly coded results, their headers and multiproofs | `internal/faulttest/faultproxy` |
| Test gap, closed | | No test failed the background write of a transcript | `TestRoundIsNotStoredAfterAFailedBackgroundWriteOfItsTranscript` |

The new lies found no fault: 56 seeds in each of five scenarios for Go, 24 for TypeScript, and 8 for a gateway.
A Go runner without the comparison with `results_root` fails `subscribe` in 2 of 128 cases. One without the proofs of candles fails 2 of the 16 default cases of `retired_keys` and `fork`,
and none of 128 in two other scenarios, where an altered field almost always contradicts the candle's other prices.

## Promises of docs/reference/storage.md

`TestRandomOperationsMatchTheModel` passed with `-model-seeds 40`. A run of 150 seeds with the crash tests was killed after 7 minutes at the lowest priority on a loaded machine, without a result.

| Promise | Attack | Why it fails |
|---|---|---|
| Every value is restored bit for bit | A result or report that the coding cannot represent; the pointer in a `no_price` result of format 1 | Each block and transcript is decoded and compared before it is written. An unsupported transcript keeps its file |
| A crash loses nothing | A crash between an archive's rename and the segment's removal; during the extraction of a prefix | The archive is synced and read back first. A short segment falls back to the archive |
| | A truncation during a pass, which then has a stale last index | The revision is compared under `repairMutex`, and a span beyond the tip cannot be encoded |
| | A transcript that is replaced while it is packed | Its removal compares inode, size and time under the writer's mutex |
| Compaction does not fill the disk | Little free space | It stops below 64 MiB, and removes its temporary file |
| Damage never yields a wrong answer | An archive of another branch; a stale cache after a rewrite; zeroed sectors | A scan checks the archive's last hash against the history tree. Cache keys hold the file's version. Zeros fail the checksum |
| A truncation keeps every certified round | A base inside an archive; rounds that a segment hides; packed transcripts | It visits every file, and stops at an I/O error |
| A gap is never a skipped round or a missing price | A range that starts, ends or lies in a gap; pruning during a scan | The scan includes the round before its range, unless the header proves that it is older. A missing round ends a series, and makes candles incomplete |
| Candles follow handovers and restarts | A pair that changes its index within an hour; a base that gets its certificate later | Summaries are per term and hour. Hours with a restart, and uncertified rows, are read from the rounds |
| Pruning keeps hashes and handovers | A crash before the files are removed; a newest round without a certificate | Handovers, tree and manifest are synced first. The newest certified round is retained |
| Data of 9cdf2d5 opens and compacts | A segment that covers many spans | It is removed only after all its spans are archived. `TestStoreOfEveryReleaseOpensAndContinuesInFormat2` has that release's files |
| A served round keeps its transcript after a power loss | The write in the background; another block that wins; eviction from the page cache | `finishWrite` waits for the sync before `Append`, and writes again after an error or for another block. Eviction follows the sync, and drops only clean pages. No real power loss was run |
| A lying endpoint cannot invent a candle's price | The price of an uncertified base | Its verified result is zero. The scenario `restarts` now reads it |

## SDK fixes and contracts

| Attack | Why it fails |
|---|---|
| CL310: an `incarnation` added to a rival's final certificate turns a fork into a truncation | Both SDKs verify that certificate, and refuse the field outside a restart |
| CL311: a weight lands in the wrong term if the answer is itself a handover | `followHandovers` returns one weight per handover, and one for the answer |
| CL312: a batch ends with a fresh round, and so skips the proof | The handover of its committee is then either later than a fresh round, or a rival |
| CL313: a real base passes as dropping its committee's handover | That needs a restart above the handover's own incarnation |
| `challengeTip` without a pin | The zero tip has no ancestor, so the call reverts |
| An old pin and a public orphan stop an honest verifier | An orphan of a lower incarnation reverts, and one of the same or a higher incarnation descends from the pin. The exception is a pinned uncertified handover with a certified rival, which `submitHistory` already treats alike |
| `submitAncestor` proves a base, or a round after unknown ones | It requires the ordinary leaf, and no restart before the round |
| A forged branch evades the auditor by moving its tip | The auditor compares a remembered tip, and then a pinned one |

## Limits that were read, and not run

- A restart whose base a validator has pruned makes `leaveDroppedBranch` return to the genesis. With a checkpoint it finds no round, and the validator stays on the dropped branch. That needs a truncation longer than `round_retention`, which is at least an hour.
- A truncation into an archive rewrites up to 4,095 rounds uncompressed, about 400 MB at 4,000 pairs. That exceeds the 256 MiB that a backfill leaves free. A full disk then stops the node, and loses nothing.
- A page of `/v1/series` checks its timeout only at a result, so one request over a long range in which the pair was not listed reads all of it.
- After a restart of its process, a validator can keep the transcript of a block that lost. A read then logs it as damaged and answers `not_found`, which is also the answer without that file.

## Deleted tests

This command lists the tests of 9cdf2d5 that neither exist nor are named in a list of replaced tests:

```sh
listNames() { grep -oE '(Test|Fuzz)[A-Za-z0-9_]+' | sort -u; }
comm -23 <(git grep -hE '^func (Test|Fuzz)' 9cdf2d5 -- '*_test.go' | listNames) \
  <({ git grep -hE '^func (Test|Fuzz)' -- '*_test.go'; cat journal/replaced-tests-*.md; } | listNames)
```

At 81f6e4183, 318 tests were gone, and the lists named 212. Of the other 106, the lists cover 99 by their file, package or prefix, all in the deleted recovery handshake and file forensics.
Those were checked by name, and four of them by their bodies. The remaining 7 have successors, which [replaced-tests-renamed.md](replaced-tests-renamed.md) names. None needed to be restored.
A [later review](review-deleted-tests.md) read their bodies, and restored some.
