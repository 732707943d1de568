# Review of the verified candles, the views and the fixes beside them

An independent tester (a model) read the changes from c5555e60 to 44dc1666 in the SDKs, the API, the commands, the store, the log queue, the examples and the proposals.
The runs used unchanged programs as separate processes, on two cores of an overloaded machine.

## Finds

| Find | Evidence |
|---|---|
| CL1180: verified candles failed with `syncing` at a gap that a gateway had not backfilled | 3 of 3 runs in both SDKs. The command of c5555e60 returned every candle, and so did both SDKs without the gap. With the fix, both returned every candle in one run |
| [CL1181](bugs/CL1181-candle-before-a-gap-is-incomplete.md): one damaged round made the earlier candles incomplete | 2 of 2 runs in both SDKs, and none without the damage. One candle remains in Go |

The first control of CL1180 failed, because the script's range ended after the gateway's latest round. The script then took that end from the gateway.

## What held

- 82 queries gave the same candles in the command, TypeScript and the command of c5555e60. They covered a halt, a truncation, a listing, a delisting, a gateway with a checkpoint, and ranges before the genesis time.
- After 41 handovers and with a round trip of 200 ms, `oracle watch` had a round after 15 s. A TypeScript view needed 34 s and 60 s, and had none after 60 s in a third run without a trace. In the two traced runs, every attempt kept its progress.
- A node left a socket that it shared with its parent blocking, and the relay ended, after SIGTERM, SIGKILL and SIGQUIT. Without `cat` in `PATH`, the socket still becomes non-blocking.
- By reading, the key of TypeScript's cache of signatures covers every input, a proof under the last handover is sound, and the bytes of an archive's summaries are unchanged.

## Costs and leads

- One hourly candle of each of 64 pairs, over about 540 rounds, took 21 s instead of 5 s from a gateway. From a validator it took over 120 s instead of 46 s. Each is one run.
- For a pair that was never listed and a range after the latest round, `oracle candles` printed nothing instead of failing. This was seen once, and 477450dc addresses it.
- By reading, the guides' engines no longer wait for the last bound of a pair that they first need in a round without a gap, which delays a liquidation by one round.
- By reading, a node with revocations now writes a file at each start, and automatic approvals of an earlier release are never replaced.
- The dashboard, the proposals, the example engine and TypeScript's preemption were only read. No run had archives, retention or the stored data of 0.3.0.

## Changed tests

| Test | Verdict |
|---|---|
| `TestKnownSlowSubscribersAtRecentRoundsDelayAResumedOne` | **Its workload changed.** The earlier one, with slow readers of a small selection, still fails by 2 s, and no test bounds it now. Slow binary readers delayed a real stream by at most 0.8 s in three runs, and by 0.3 s at full speed |
| `BenchmarkSeries` | **Narrower.** It no longer measures verified candles, whose code is new |
| The tests of forged candles in both SDKs | As strict. The forgeries are the same, and reach the SDKs through the claimed candles. TypeScript's expects two more refusals since CL1180 |
| `TestReadersSeeEveryRoundInOrder` | It lost its timeout of one minute, so only the package's timeout ends a hang. Its assertions are the same |
| The dashboard's tests of DA603, DA604 and DA606, and the test of OP941 | Stricter. They were expected failures |
| The tests of agreement, archives, format 1, revocations, CL305 and OP423 | As strict, or stricter |
