# What the fixes cost

`go test ./internal/api -run '^$' -bench History/gateway -benchtime 30x`, on 32 AMD EPYC cores, three alternating runs of each commit:

| p50, ms | 4f00945 | e4b9285 |
|---|---|---|
| One pair over 1,000 rounds | 30.7, 32.8, 34.2 | 52.1, 56.5, 56.6 |
| The proof of one hour | 8.6, 8.8, 9.9 | 7.4, 10.1, 8.6 |

All fixes up to 5456081 together add 20 to 28 ms to the median price age, and up to 4% of CPU time. Which fix adds the time was not traced.
[The manual](../docs/performance.md#share-of-priced-pairs) has those runs, with the share of priced pairs. The run with `widen_thin_pairs` was on a loaded machine.
