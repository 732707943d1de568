# Review: the separate signer, the standby and proposals

This is a model-made review, by a model that wrote none of these features. It first followed the manual without reading the code, and then tried the guards with bad input.
All runs were on one overloaded machine (load near 90 on 32 cores), on loopback.

## The manual alone

Five validators on separate homes, a gateway and `oracle market`, with a period of 1 s and epochs of 40 rounds. Four clients polled the gateway's latest price.

| Rounds | Step | Result |
|---|---|---|
| 17 to 20 | One key moves to `oracle signer` | The member missed these 4 rounds |
| 29 | SIGKILL of the active node | The standby took over, and the member missed 1 round |
| 38 | SIGSTOP of the new active node, SIGCONT after 4 s | The member missed 1 round. The resumed node could sign no handshake, and became the standby |
| 47 | `propose --add-pair SOL-USD --sign` | All five approved by themselves. It was pending in round 47, and priced from round 81 |
| 57 | A removal is approved beside that pending listing | It was pending in round 81, and in effect from 121: one epoch after the listing (OP423) |
| 1 to 160 | `oracle rewards` | The gateway and a validator gave the same amounts |

All 452 rounds were published, with a firm price for every listed pair. All 83,956 reads were fresh and priced, and no round had two prices. `/v1/evidence` was empty at the six nodes that were asked.
The median price age at the clients was 27 ms. The largest was 525 ms, which may be a client's first read.

Where the reader had to guess, each now answered in the manual:

- A standby on the same host needs three more listen addresses.
- Each validator of a rehearsal needs another `--print-sources` number.
- The listing was pending 33 rounds before the end of an epoch of 40. The manual promised the last tenth, and gave the minimum only for periods from 5 s.
- "If the command is interrupted, repeat it" leads to "restore it from its backup" once `signer init` has finished. That would put the key back on the node's host.
- Whether failed sources cause a takeover (no), and what a removal does if the pending change alters the same member (it becomes stale). These two came from the code.

Approvals moved to the signer during the review. A second network of four members ran the later build for the checks below.

## Bugs

| ID | Fault | Fix | Test |
|---|---|---|---|
| OP440 | `signer init` is interrupted after the copy, the node runs again, and the command is repeated. It kept the old copy of the log, and deleted the newer log: a silent rollback | It copies again whenever the node has a log, and refuses if the signer has run | `TestRepeatedMoveOfTheKeyTakesTheNewerLog` |
| OP441 | With a `key.json` that is a symbolic link, which the manual permits, `signer init` deleted the link and printed "Moved". The key stayed on the host | It refuses, and names the target | `TestLinkedKeyIsNotLeftOnTheHost` |
| OP442 | A proof of possession does not name the Ed25519 key, and proposals carried no record. A faulty member could announce a joiner's real name and `public_key` with its own BLS key, or hide such a key in a change of weight. The list showed only the expected values; `diff` showed the BLS key, which the manual did not ask to compare. After a quorum's approval, it would cast that member's votes | Proposals carry the records' signatures. `diff` and `approve` refuse the ID of a new key without one | `TestAnnouncedBLSKeyNeedsItsMembersRecord` |
| OP443 | The manual's backup excluded `approvals.json`, but not the new `proposals.json`. A restore brought back revoked approvals | It excludes both | `TestHomeBackupStartsAValidatorWithAPolicySeedsAndALinkedKey` |
| OP444 | A node that writes `{` as its decisions at the signer makes the standby exit at its takeover. The error said to delete the local file, which each session restores. The procedure for a compromised node also kept the intruder's log and approvals | The error names the signer's copy, and the procedure deletes all that a node can write. The standby still exits, as on any damaged decision file | `TestStoppedOrRolledBackSignerCostsOnlyTime` |

For OP442, showing the BLS key in the list was rejected, because it leaves 192 hex digits to each operator. Binding the keys in the committee document would change the format.
The signatures are outside the ID, so that a file and its proposal keep one ID. A faulty member can therefore omit them, and a node takes them from every announced copy.
A file that nobody has announced has none. It can still be approved, and the commands print `Unsigned` for each such member.

## Attacks that failed

**Honest requests that the signer refuses.** `TestSignerRefusesNoHonestMember` passes every signature of the simulator's honest members through the signer's rules.
It uses the generated fault schedules, with 4 to 7 members at the generator's own periods, 1 s and 500 ms. Each seed runs twice: the signer outlasts its node, or restarts with it.
There was no refusal in 1,000 seeds before the closure was added, or in 2,000 after it. The test does not model the signer's clock, or its lease.

```sh
go test ./internal/signer -run RefusesNoHonestMember -first-seed 2000 -seed-count 2000
```

A first run showed 66 nodes with refusals in 600 runs, and looked like a bug. It had included twins, which are two replicas with one key, and the refusals ended without them. That also shows that the check can fail.

| Input, on real processes | Result |
|---|---|
| No credentials file, another signer's credentials, a deleted node, no client certificate, plain HTTP | Each was refused. `doctor` names the cause of the first three. The signer logs such handshakes only at the debug level |
| SIGKILL of the signer, and a new start | The member missed 2 rounds |
| Two of four members paused for 8 s | No change of role during the halt or after it |
| Up to 900 idle connections to the signer, 500 new ones a second, and SIGKILL of the active node | The standby took over within a second. A heavier flood was not tried, so the manual says to restrict the port |
| Approve, fail over, revoke, fail back to the node that holds the old approval | The approval stayed revoked. A standby refuses `approve` |

Evidence stayed empty, and 16,437 reads were all priced.

**Effects that nobody approved.** 4,000 random pairs of changes used names that differ in case, reused keys, weights, pairs and tolerances. For all 3,142 valid combinations, the difference was exactly the union of the two changes' differences.
No pair that applies in sequence failed to combine, unless it shared a subject.

**By reading only:**

- An evicted height stays under a floor, and merging floors only widens them. A signature is returned only after the ledger covers it.
- Each signed message is encoded again and compared, so no other bytes get a signature. A node cannot get a member record or a proof of possession signed.
- Every body has a limit, and file names are from a fixed list.
- A listing that is replayed after a delisting is stale, as is any change whose subject was altered and set back. A node that cannot trace the base approves nothing.
- A copy of a listing without its signature does not hide the signed one.
- Faulty members cannot fill the 16 approvals of a report, because a node lists only its own: at most 15 changes and one combination. Only its operator's unannounced files can exceed that.

The in-process signer ran all other members in both networks, and no fault showed.

## The test of the manual

`TestDelegatedListingFailoverAndKeyRemovalLoseNoRound` had no clients. It now has a gateway and six verifying readers, two of them on the standby through its takeover.
No read may fail, go back or return another header. It also checks the evidence and runs `oracle rewards`. It takes 25 s, for about 5,400 reads.
The two entries of [replaced-tests-proposals.md](replaced-tests-proposals.md) were read, and name no weaker check.

## Not checked

Separate hosts and users, the systemd units, more than five members on real processes, and a power cut of the signer's disk.
