# Model-made trial of the manual

The manual had just been rewritten. A model that had not seen the project then used only README.md, docs/ and the programs' help and output, at commit e4d3886a, on two cores.
It opened no source file until the tasks were done. No person took part, and a model reads faster and more completely than most people do, so this shows that the facts are there, not that they are easy to find.

## What it did

| Task | Outcome |
|---|---|
| The README's commands | `go install`, `devnet`, `price` and `audit` worked. `go test ./...` was not run, because the machine was shared |
| Its own liquidation engine, in another module | It compiled at the first attempt. Four accounts with two or three long and short positions, and a margin of 5% |
| A fall of 30% in 40 s | The engine liquidated the account with fivefold leverage in round 16, and kept the hedged, the short and the twofold one |
| Three of seven validators paused for 30 s | `stale` after 19 s, as documented. The next round came about 1 s after SIGCONT |
| Four validators (weights 30, 27, 23, 20) and a gateway | Launched by the operator's steps |
| One lost disk; a host move | Both worked as written |
| Two of four disks lost | Rounds resumed 27 s after the validators' last start. Rounds 17 to 34 are `unknown`, and there was no orphan |
| 40 bytes of a stored round overwritten | On one validator, repaired 40 ms after its start. On all four, `oracle restore` on one repaired all |
| One round recomputed from the API | All four commit digests, and the estimates and bounds of all three pairs, matched at the first attempt |

## Guesses and surprises

| Page and sentence | What happened | Fix |
|---|---|---|
| Recovery, "Rounds or a committee that no peer or member has `supplied`" | With round 7 damaged on every validator, the API answered 503, and **every check of `doctor` was `ok`** | `has_damaged_rounds` in the status, and a warning in `doctor` |
| Recovery has no entry for damaged files | The procedure had to be pieced together from the storage reference. The log names a height, which the guide did not define | New section "Damaged rounds" |
| SDK, "lists each member's report of the pair" | `audit --pair` listed only the estimates, so it could not explain the bounds on which a liquidation rests | Three more columns |
| Recovery, "a missing file or directory" | On a lost disk, `doctor` said "create a home with `oracle init`", which makes a new key | The error names the backup first |
| API, "The commits and counted reveals" | No example. It had to guess that `member_index` indexes the genesis file's members, and what the all-zero `parent_hash` is | New section "Reveals" |
| README, `oracle price` and `oracle audit` | `weight 7/7`, `notarize in view 0`, `sealed` and `no_price` are unexplained, and `low` and `high` look like the bounds | The SDK guide explains both outputs, and the README links to it |
| API, "`observer` (a validator outside the committee)" | A gateway has that state too | API and glossary |
| Recovery, One node, "Run `oracle doctor`" | It fails at first, and mentions `accept-data-loss` | The step says so |
| Recovery, "Wait until `oracle doctor` passes" | It passed on an intact validator during the halt, because the round was not stale yet | The step names the validators, and the table has a note |
| Recovery, "Later rounds are truncated" | 18 rounds were `unknown`. Was anything lost? | The page says how to tell |
| Recovery, "vote log" | The node says "write-ahead log", and `doctor` says "log" | Glossary |
| Operations, "Every procedure ... of recovery works on them" | The script had no gateway, which two procedures need. It did not name the simulator's port, or say that `--print-sources` needs the same `--listen` | The script starts a gateway. No test runs that script, because its ports are fixed. It was run once before and once after the change |
| Operations, "omit `--checkpoint`", and then step 6 passes it | The file did not exist. The command creates it | The step says so |
| Operations, "Renew your `member.json`" | On which host? | The step says so |
| Engine, "compare the equity with that margin" | At which price is the margin computed? Which pairs exist? | Both added |
| Worked example, "this rule widens nothing here" | The first real round had a pair where it does | One more sentence |

## One round, explained

Round 5 of the four validators, from `/v1/rounds/5` and `/v1/rounds/5/reveals`. The total weight is 100, and a quorum is 67.

1. All four sampled at 04:57:31.000, which is the genesis time plus five periods of 2 s.
2. Each signed a digest of its salt and report. The seal at height 9 has all four commits (`sealed` is `0f`).
3. All four revealed (`counted` is `0f`). Hashing each reveal as the formats page says gives its commit, such as `e8356959…` for alice.
4. Each computed the results and the header at height 10, whose hash is `f5962f39…`.
5. alice, bob and dave (`signers` is `0b`, weight 77) form the certificate. It is a `notarize` in view 0, which is final because `counted` equals `sealed`.

The reports of SOL-USD, with the bounds decoded:

| Member | Weight | Estimate | Codes | Lower bound | Upper bound |
|---|--:|--:|---|--:|--:|
| alice | 30 | 219.99868 | `020002` | 219.95468 | 219.99868 |
| bob | 27 | 220.00004 | `030002` | 219.93405 | 220.00004 |
| carol | 23 | 220.09489 | `000302` | 220.09489 | 220.16092 |
| dave | 20 | 220.13047 | `020002` | 220.08645 | 220.13047 |

- **Estimate.** From the lowest, alice has 30 and bob 57, which reaches half: 220.00004.
- **Lower bound.** From the highest, carol has 23, dave 43 and alice 73: 219.95468. A quorum estimated 220.00004 or more, which is higher and changes nothing. Rounded outward to 3 bps, it is 219.93405.
- **Upper bound.** From the lowest, alice has 30 and bob 57: 220.00004. But the estimates reach a quorum only with carol's 220.09489, so that is the bound. Rounded outward to 5 bps, it is 220.11005.
- Both distances are within 50 bps, and all evidence is 2 s old, so the price is firm. The certified result has the same three values.

## Checks of the rewrite

**Guarantees, against 519e937f.** No limit or promise was missing. Six had changed in meaning, and are restored:

| Rewritten as | Before, and again now |
|---|---|
| Skipped rounds with clocks over a period apart stood under "Beyond the budget" | It had no such condition. With a period below 30 s, those clocks are within budget. The promise Deadline now names the exception |
| A wrong report becomes the price "if half of the weight shares those vendors" | Less is enough: the median is over the reporting weight, and faulty members can help |
| "Nothing stops a read of the latest price" | Only three causes are excluded. A halt or a fork does stop it |
| "Every endpoint hides new rounds" | One endpoint, if no other supplies them |
| An uncertified base stays `unknown` "after a power loss" | After any restart |
| Only "no round is skipped" held with clocks 15 s off | The deadline does too |

**`max_clock_skew` of at least 5 s.** The changelog said that overlapping rounds need it. No code checks it, and they do not. Four validators ran at a period of 500 ms, and two were paused for 2.5 s, once per row:

| `max_clock_skew` | Published and priced | `stale` at the end of the pause |
|---|---|---|
| 0 s | 42 of 42 | Yes |
| 1 s | 42 of 42 | Yes |
| 5 s | 42 of 42 | No |

The advice is right for another reason. A round is stale after two periods plus the skew, and its successor may arrive a period plus 5 s after it. So the skew should be at least 5 s minus a period. Both pages now give that reason.

**Tests of the manual.** `findBlock` matches the same blocks as before, and only removes their indentation. `TestEverySnippetOfTheManualRuns` checks more of the engine than before, with exact equities, but was weaker in one way.
It used to run each Go snippet at once. After the rewrite it only saved the snippet, so a snippet without a later `go run .` was never compiled. The test now fails on such a snippet. It also skips `text` blocks, which hold sample output.

`checkAlertMetrics` failed since the signer's alerts were added, because its network has no separate signer. `TestStandbyTakesOver` now checks the `oracle_signer_` metrics against a node that has one, and the lifecycle tests check all others.
