# Review of the fixes in the SDKs and the relayer after 175b229f

A model that wrote none of these changes read those from 175b229f to 23aeb8ff in `chain`, `client`, `sdk/typescript` and `relay`, and tried to break them.
The real programs were built from about c63bb57d. Every network had four validators, and up to eight networks shared four cores on a host that lost a third of its CPU time, so the durations are rough.

## Verdicts

| Change | Verdict | Evidence |
|---|---|---|
| cb2097ff, an uncertified rival handover is a truncation | Keep | Reading, and generated chains in one process. No run on real programs produced such a handover |
| 49072b64, fees and the healthy node across a failover | Keep | On real programs, the scripts of EV1280 and EV1281 pass. The tip rose four times, and three falls arrived after 26, 5 and 3 s |
| 22ec5e84 and 521da1d0, slow EVM nodes | Keep, but they fix only part of EV1282 | On real programs, a fall arrived after 8 s beside a node that took 8.7 s a request. EV1320 and EV1321 remain |
| a6785f0a, many handovers in TypeScript | Keep | On real programs, a view and a subscription passed 30 handovers with round trips of 200 ms, after 31 and 38 s |
| 162204e5, the candle before an unreadable round | Keep | On real programs, every complete candle equaled the one from before the damage, at 16 positions of a flipped byte |

Eleven earlier reproductions of forks, truncations, fees and faulty EVM nodes also pass on real programs.

## Finds

Both ran on real programs, with two EVM nodes, blocks of 12 s and a fall of 30%. Neither is a regression, because the relayer never left a slow node before. Both were open when this review ended, and their fixes were not built.

| ID | Trigger | Time with the old price | Cause | Fix to try |
|---|---|---|---|---|
| EV1320 | One node takes 8.7 s a request, and the healthy one returns a single HTTP error | 104 s in 2 of 2 runs, with one reverted update. Without the error, 8 s | Any rotation sets `isRotating`, which lets the slow node complete a whole step | End a slow step until as many consecutive steps have rotated as there are nodes |
| EV1321 | One node returns blocks at once, and delays its other answers | 45 s at 4 s a request, and 56, 136 and 149 s at 8 to 8.7 s. With slow blocks too, 8 s | `Step` times only `fetchHead` | Also time the reads up to `updateNonce` |

## Whether a rival handover hides a fork

A temporary test compared the answers for 19 checkpoints and 9 served chains with `relateChains`, which sees both whole chains. TypeScript agreed with Go in all 171 cases.
Go also ran with `chain/trust` from before the change. Every case used a new client, so the path for a client that has followed the rounds was only read, and run by the change's own tests.

| Go's answer | Before | After |
|---|---|---|
| The same as `relateChains` | 136 | 138 |
| A truncation in place of a fork | 7 | 4 |
| A fork in place of a truncation | 19 | 20 |
| A refusal in place of a fork | 9 | 9 |

The change hides no new fork. The four remaining cases match [KN10](bugs/KN10-restart-hides-a-fork.md). In two of them, the checkpoint is itself a certified handover, and the served chain restarts from a rival handover to the same committee.
The change removes five false alarms and adds six, as KN10 describes: Go now applies its conditions to a rival handover in a later round too, which also exposes three forks.

## Changed tests

No changed test loses a check.

- `TestCandlesBeforeAndAfterAMissingRoundAreComplete` keeps its assertions, and its node now also refuses a page of one round.
- The test of CL1181 requires the complete candle, where it expected a failure.
- The expected failure of KN10 covers fewer cases, and 13 cases with fixed answers cover the rest.

The new Go tests of rival handovers, candles, delistings and failovers passed 3 times each under the race detector. The relayer's tests use a clock that only the test advances.
`many-handovers.test.ts` passed 6 times under load. Its second test has a real timeout of 1 s, but the subscription retries, and it took 6 to 9 s of its 120 s in the two runs whose times were read.

## Not pursued

- If the unreadable round is one of a candle's four prices, the read of candles ends with an error instead of an incomplete candle. That is older than these changes, and happened at 7 of the 16 positions.
  The first script of CL1181 then reports a failure.
- By the code, a replacement in congestion also rotates to a slow node, as in EV1320.
- By the code, one slow answer of a healthy node now moves the relayer to a fallback node, which may discard the next transaction for `--replace-after`.
