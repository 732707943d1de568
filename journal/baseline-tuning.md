# Tuning the CometBFT baseline

Problem: a comparison with an untuned baseline would flatter this product. [bench/baseline](../bench/baseline/README.md) has the method and the
resulting figures. In two of its four runs, one VM was lost before its records were collected.

## 120 single-core VMs in five regions

Tuning runs had 2 to 6 rounds each, so differences under 0.1 s are noise. Their base is `tuned` with
`-gc-percent 400 -commit-grace 20ms -timeout-propose 1s -timeout-vote 50ms`.

| Change from the base | Age p50 / max (s) | CPU s | Sent MB | RSS MB |
|---|---|---|---|---|
| none | 1.19 / 1.50 | 0.57 | 4.7 | 116 |
| commit grace 60 ms, GOGC 1000 | 1.14 / 1.56 | 0.50 | 4.9 | 181 |
| gossip sleep 20 ms, flush 10 ms | 1.19 / 1.34 | 0.45 | 4.3 | 117 |
| gossip sleep 3 ms, flush 1 ms | 1.32 / 1.66 | 0.63 | 5.4 | 116 |
| 6 peers | 1.38 / 1.50 | 0.46 | 2.8 | 95 |
| 12 peers, gossip sleep 5 ms, intraloop sleep 1 ms | 1.16 / 1.53 | 0.57 | 5.4 | 126 |
| 14 peers, mempool fanout 7 | 1.20 / 2.04 | 0.53 | 5.1 | 137 |
| 20 peers | 1.61 / 2.36 | 0.79 | 9.1 | 157 |
| 40 peers, propose timeout 3 s | 2.72 / 4.41 | 1.33 | 17.3 | 222 |
| full mesh, propose timeout 5 s, gossip sleep 50 ms, flush 20 ms ³ | 9.77 / 14.37 | 4.04 | 61.6 | 636 |
| vote extensions | 3.66 / 7.28 | 1.50 | 11.6 | 169 |
| minimal port to v0.38.27 (not tuned separately) | 2.72 / 4.28 | 0.74 | 5.9 | 141 |
| minimal port to v0.40.1 (not tuned separately) | 1.19 / 1.52 | 0.57 | 4.6 | 134 |
| 39 stopped | 3.07 / 9.38 | 0.67 | 3.0 | 104 |
| 39 stopped, propose timeout 650 ms, vote timeout 10 ms | 2.68 / 7.48 | 0.69 | 3.2 | 106 |
| 39 stopped, propose timeout 450 ms, vote timeout 10 ms | 4.13 / 6.43 | 0.84 | 4.2 | 107 |

³ 10 of 240 records were incomplete at exit.

## One host, loopback

120 processes with GOMAXPROCS=1 on 28 cores (`taskset -c 0-27`) of a 32-core AMD EPYC (family 26) VM
with 125 GiB. These runs are CPU-bound. Other jobs ran on the host at times.

| Run | Rounds × period | Age p50 / p99 / max (s) | CPU s | Sent MB | RSS MB |
|---|---|---|---|---|---|
| **base, 4 peers** | 20 × 3 s | **1.03 / 1.28 / 1.38** | 0.32 | 1.5 | 102 |
| base, 4 peers, short run | 5 × 3 s | 0.88 / 0.96 / 0.98 | 0.28 | 1.4 | 76 |
| tuned, 4 peers | 20 × 3 s | 1.10 / 1.79 / 1.85 | 0.33 | 1.5 | 170 |
| tuned, 4 peers, repeated | 20 × 3 s | 1.14 / 1.66 / 1.77 | 0.35 | 1.5 | 170 |
| tuned | 20 × 3 s | 1.53 / 2.76 / 2.91 | 0.42 | 4.1 | 243 |
| **tuned, 6 peers, 39 stopped** | 20 × 10 s | **1.47 / 5.25 / 5.27** | 0.64 | 1.3 | 175 |
| default | 15 × 15 s | 7.19 / 9.00 / 9.16 | 2.27 | 17.6 | 107 |
| default, 39 stopped (the slowest rounds overlapped the next tick) | 15 × 30 s | 14.64 / 48.70 / 48.74 | 2.44 | 7.4 | 91 |

Short runs of the base, age p50: 6 peers 1.04 s; 10 peers 1.58 s; 20 peers 2.40 s; full mesh, no
price in 60 s. With 6 peers: gossip sleep 25 ms and flush 10 ms 1.13 s; mempool fanout 3 0.97 s.
With 4 peers: gossip sleep 5 ms and flush 2 ms 1.08 s; vote extensions 3.85 s; v0.38.27 2.57 s (one
of 5 rounds incomplete); v0.40.1 1.14 s.
