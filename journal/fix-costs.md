# What the fixes cost

`go test ./internal/api -run '^$' -bench History/gateway -benchtime 30x`, on 32 AMD EPYC cores, three alternating runs of each commit:

| p50, ms | 4f00945 | e4b9285 |
|---|---|---|
| One pair over 1,000 rounds | 30.7, 32.8, 34.2 | 52.1, 56.5, 56.6 |
| The proof of one hour | 8.6, 8.8, 9.9 | 7.4, 10.1, 8.6 |

All fixes up to 5456081 together add 20 to 28 ms to the median price age, and up to 4% of CPU time. Which fix adds the time was not traced.
[The table below](#share-of-priced-pairs) has those runs, with the share of priced pairs. The run with `widen_thin_pairs` was on a loaded machine.

## Share of priced pairs

Measured at ebffed2 and at release 4f00945, which still priced pairs that two books do not bound. Each network has 30 validators on 8 AMD EPYC cores, `wan5`, a period of 3 s,
and 400 streamed books with real spreads and a change every second. Ranges cover three alternating runs of 50 rounds. The share is that of the last 40, in which 3 of 10 vendors may be frozen.

```sh
journal/scripts/measure-priced-share.sh bin/oracle-lab out
```

| Vendors per validator | Priced, % | Price age p50 / p99, ms | At 4f00945, all priced | CPU per round, ms | At 4f00945 |
|---|--:|---|---|--:|--:|
| 5, healthy | 99.2 to 99.4 | 537 to 539 / 568 to 651 | 506 to 512 / 522 to 537 | 137 to 139 | 120 to 132 |
| 5, with the freeze | 87.5 to 88.6 | 536 to 538 / 568 to 655 | 506 to 511 / 522 to 536 | 133 to 137 | 120 to 131 |
| 3, healthy | 83.1 to 83.7 | 520 to 529 / 554 to 611 | 495 to 502 / 512 to 532 | 97 to 99 | 86 to 94 |
| 3, with the freeze | 42.2 to 43.8 | 527 to 531 / 557 to 631 | 497 to 505 / 516 to 533 | 96 to 98 | 85 to 95 |

[Quiet books](../docs/internals/sampling.md#measured-accuracy) lower the shares.
