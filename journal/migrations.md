# One package for older stored data

## The problem

The readers of older data were spread over the store, the signing rules, the home and the feed. A reader of `signing`, which decides what a member may sign, had to pass 140 lines about a format that nobody signs any more.
Nothing listed what could be deleted once a release is no longer supported.

## Options

| Option | Outcome |
|---|---|
| Support only the previous release, as the design review proposed | Rejected: the data of every release must open. It would also save little, because all four releases share their frames and their log |
| A step that rewrites the data directory before the store opens | Rejected without a build. Rounds of format 1 are signed, so their readers stay in any case. The log's conversion needs the verified tip, which needs an open store. And the earlier release could no longer open the directory after a failed upgrade |
| Readers that return values, which their callers store (chosen) | No new write, so no new crash point |

`internal/migration` reads the marker files, finds broken links in format 1, computes the last priced rounds for the first header of format 2, and removes obsolete caches.
`internal/migration/votelog` turns a log of format 1 into three obligations: closed, lost, and a ballot.
It is a package of its own because `signing` may import no I/O, and the test of that rule now covers it too. So does the mutation check.

The package comment of `migration` lists the readers that stay with their types, and why. `store/migration.go` keeps what needs the store's private records.
The move deletes no lines: its gain is the one list.

## Code that serves older programs

Peer protocol 3 refuses every earlier validator, so the protocol had no such code left, only two comments.
Four candidates remain, because each protects an upgrade that is in progress:

| Code | Without it |
|---|---|
| The lock on the file `lock`, beside the directory's lock | Releases up to 0.2.1 take only that lock. The new program would open the store and the log while the old one still writes them |
| No compaction before the first round of format 2, and marker files that stay | An operator could not return to the earlier release before the switch |
| SDKs request no proofs while the network has format 1 | The upgrade starts with the clients, and earlier nodes refuse that parameter |
| `oracle doctor` reports a running node that lists no releases | The check would pass with an empty list |

The review counted the first as dead code. It is the only guard against two writers, so it stays until 0.2.1 is unsupported.

## Checks

- `make upgrade` passes from 0.1.1, 0.2.0, 0.2.1 and 0.2.2, in 89 to 115 s each.
- `TestStoreOfEveryReleaseOpensAndContinuesInFormat2`, `TestCrashAtEveryWriteOfTheMigrationLosesNothing` and `TestUpgradeAfterEachWriteKeepsEveryCertifiableRound` pass without a change.
- `oracle-sim mutate 'votelog|ResolveLogged|migrateFormat1Log|[eE]xcluded'` catches 65 of 65 mutants.
