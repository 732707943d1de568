# Has a fixed bug returned?

The independent testers of earlier releases left 110 scripts. Each reproduces one bug on real processes, and is kept outside this repository.
Release 0.3.0 deletes interfaces that some of them use, so a script that no longer runs says nothing about its bug.
A model that wrote none of the code adapted those scripts to today's interface, and kept their triggers and judgements.

## Totals

| Scripts | Result |
|--:|---|
| 90 | Passed unchanged, at 1b1f8eec. They were not repeated afterwards |
| 1 | Showed a bug that had returned ([CL501](bugs/CL501-dropped-handover-in-typescript.md)). It passes unchanged since the fix, 722d4b2d |
| 17 | Pass through today's interface |
| 1 | Shows a behavior that 0.3.0 restores on purpose: plain text for invalid HTTP. It passes a weaker judgement |
| 1 | Fails as it does at 9cdf2d5, because its mock of Kraken omits messages that Kraken sends |

So one bug had returned, and is fixed. No fault needed a Go test in place of its script.

The 20 scripts below ran at 722d4b2d and again at ebd80d77, whose validators and gateways are those of the frozen 3cc5cbaa. The verdicts were equal.
The exception is `long_repair_is_discarded`, which ran only at 722d4b2d. Each run had a network namespace of its own, and shared three cores of a busy machine.

Unchanged, 16 of the 20 pass at 9cdf2d5. The other four are marked †, and are among the five that no longer fitted that release. The fifth is not among these 20.

## Scripts that used the override

These scripts called `oracle override-lost-votes` on a stopped node. They now start the node, and run `oracle accept-data-loss` with the hash from `oracle committee status`.
No timeout for the network to resume was raised, although a node without a log now waits 30 s. The two scripts in which it must not resume watch for 50 s instead of 20 s.

Some scripts timed a crash by counting the writes of the log, which have changed. They now wait until `oracle_round_phase_seconds_count` shows that the commit or reveal has left.

| Script | Why it did not pass | Further adaptation | Result |
|---|---|---|---|
| `core/restored_committee_has_no_addresses` | No override | None | Pass. A committee without a genesis member resumes |
| `core/override_replays_commit_of_dropped_branch` | `wait_reason` has other words | It expects "is lost" | Pass. Three more rounds follow one acceptance |
| `operator/override_replays_abandoned_log` | No override | The kill follows the commits, on links of 50 ms | Pass. Four rounds follow one acceptance |
| `operator/restore_omits_pending_committee` | No override | The first round after the halt now exceeds the expected number by itself. So it requires five more rounds, and the new committee's hash | Pass |
| `operator/fork_with_handover_raises_no_alarm` | No override | The second branch grows by 30 more rounds | Pass. The intact validator raises the alarm, and `restore` stores the fork. Without the handover, it sees a truncation and no alarm |
| `operator/backup_repeats_override` | No override | The backup is taken while the acceptance is in effect. Any new round now counts as the bug, because a truncation raises no alarm | Pass. The nodes wait. With a second acceptance, the script shows its symptom |
| `operator/override_outlives_its_start` | No override | Each node accepts the loss alone, and is stopped | Pass. The next start waits. With a second acceptance, the script shows its symptom |
| `operator/late_answer_undoes_override` | `oracle_height` no longer shows a stalled price height | The kill follows the reveals, and the round must be unpublished. All five nodes must resume | Pass |
| `operator/override_creates_evidence` | No override | The kill follows the commits, and the round must be unpublished. It reads the evidence of all nodes | Pass. No proof in two losses of disks |
| `operator/override_forks_with_paused_intact_validator` | The crash came after the certificate | The pause follows the reveals. An alarm on any node, a second hash of round 3 or a validator that stays behind counts as the bug | Pass. The resumed validator still certifies round 3, and then keeps it as an orphan. All nodes that were asked answer `unknown` |

## Other scripts

| Script | Why it did not pass | Adaptation | Result |
|---|---|---|---|
| `clients/fork_across_handover_is_missed` † | **The bug had returned** in the TypeScript SDK | None | Pass after the fix. Both SDKs report the fork |
| `clients/typescript_slow_engine_falls_behind` | The README's engine now imports `decimal.js`, and prints other lines | It links the package, and puts the 3 s of work into today's loop. The engine must process ten rounds | Pass. The engine is never a round behind, at an age of at most 2.1 s |
| `core/outsider_requests_displace_member_sync` | Its `hello` had peer protocol 2 | Protocol 3. The validator must answer one such request before the flood | Pass. Rounds resume after 2.2 to 2.3 s, against a limit of 7 s |
| `operator/four_file_backup_does_not_start` † | It restores four files, and the manual has since prescribed an archive | The manual's two `tar` commands | Pass |
| `serving/checkpoint_gateway_ignores_fork` † | Old disks alone now cause a truncation, so the upstream had no alarm | The old disks also drop a handover | Pass. The gateway adopts the alarm |
| `serving/lost_checkpoint_marker` | The manifest replaced the marker | It deletes both copies of the manifest, and in one more run only one | Pass. Handovers, pairs and verified reads work. Without both copies, rounds before the checkpoint answer 503 instead of `pruned`, and `doctor` warns, as the manual states |
| `serving/long_repair_is_discarded` | `propose` refuses unpriced pairs | `--force` for `propose` and `approve`. It no longer watches staged files, and requires every round with the holder's hash within the same 130 s | Pass. 14.9 MB were zeroed, and all 177 rounds were read within 11 s |
| `serving/plain_text_errors` | The fix of [SE22](bugs/SE22-plain-text-errors.md) was reverted on purpose | **Weaker:** it requires the statuses 400 and 431, which the manual promises, and no JSON | Pass. The answers are plain text without CORS. The control's valid requests still get JSON |
| `sources/coinbase_renewal_drops_healthy_connection` | `propose` refuses unpriced pairs | `--force` for `propose` and `approve`. The added pairs must be listed at the end | Pass. No round of 33 lacks the price |
| `sources/kraken_ticker_omits_size_changes` † | Its mock of Bitstamp has no `timestamp`, so the pair had no price before the outage | The mock sends one | **Fails, and so does 9cdf2d5.** It passes on a mock that sends changes of size, as Kraken does |

The last script supposes that Kraken's trigger `bbo` fires only for a new price ([SO16b](bugs/SO16b-kraken-size-changes.md)). A constant quote is then `frozen`, and the pair has no price while a second of its three vendors is down.
A public recording refutes that premise. In `test/fixtures/raw/kraken/bbo` of winterchill-trading/kraken-feed (ebd82eb), 102 of 147 updates of BTC/USD change only a size, without a trade.
The recording has no pegged pair.

## Ports after 0.3.0

[`scripts/reproduction-ports.patch`](scripts/reproduction-ports.patch) adapts the testers' Python scripts to release 0.4.0. Apply it with `patch -p1` in the directory that holds their `bugs/` and `open-bugs/`.
It changes 14 files, and adds one script, which repeats CO605 with separate signers. The ports follow peer protocol 4, a round of four network delays, the new check before an upgrade, and `--force` for unpriced pairs.

Four kinds of port change what a script accepts or sets up:

- The control of `fork_at_handover_is_not_submitted` also passes if a verifier of version 2 follows the truncation.
- Scripts that need an uncertified base now also accept an endorsed one, or prevent the endorsement by a lost log or withheld reveals.
- `upgrade_halts_after_passed_check` also passes if `oracle restore` refuses the damaged stores, so that nobody switches.
- `idle_connections_exhaust_files` exits with 2 unchanged, because a node now refuses its limits of 128 and 256 open files. The port requires that refusal, and opens up to 3,000 connections at the lowest limit that a node accepts, which was 887. It passes.

The JSON errors of [SE22](bugs/SE22-plain-text-errors.md) are back since 807f0d20, so the weaker judgement of `serving/plain_text_errors` above no longer describes the product.
