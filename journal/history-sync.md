# Fetching history in one package

**Problem.** Validators, gateways and `oracle restore` each had their own repair, bootstrap and comparison of chains. Validators fetched no earlier handovers (OP103), and voted only after fetching every missed round (KP8).

**Decision.** `internal/historysync` has one `Source` interface, over peers and HTTP. The options in this table were compared by argument.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Direction of a repair | Newest first, where the successor's hash authenticates each page | Oldest first needs staging and a bisection, and discards work when a source fails |
| Order of sources | By the last time per item | A hedge alone lets a source that sends one round just within the delay win every request |
| A validator's catch-up | In the pure `blocksync`, sharing the verification of a jump | In `historysync`, the simulator could not run it |
| Depth of a truncation | Bisection with history proofs under the first header after the restart | A source's word would let it deepen a truncation; a walk by hash is unbounded |
| A gateway's first fresh round | The first that is due after its start, by its own clock and by the members' clock as an upstream reports it | Twice the skew costs 30 s at every period. The own clock alone reopens KE13 |

A jump passes over the rounds that a fork search compares, so the search also compares the handovers inside a gap. No jump passes the checkpoint's round.
The fork search runs before a truncation, so that a later restart hides no real fork.

**If no node has the earliest rounds,** nobody can compute the first history root, and the chain cannot continue in format 2. Zero leaves would need an agreement on where they end, which no certificate covers. Operators keep the previous release, and launch a new network.

## What the first complete tests found

| Symptom | Cause |
|---|---|
| A gateway served a round that only a lying upstream had | A false alarm. The test changed `Result.Price`, which format 2 derives from the estimate and does not encode, so the forgery was the genuine round |
| A wiped gateway served a lagging upstream as fresh | The fixture dated the start 30 s earlier, to cancel the former wait. [KE13](bugs/KE13-wiped-gateway-with-slow-clock.md) states what the new rule gives up |
| Old transcripts arrived a minute late | Only a stream woke their backfill, and a truncation did not reset it. It now follows the store |
| History leaves after an upgrade, and a base's certificate, arrived a minute late | Each task had found no work at the start. A new format, incarnation or committee now wakes them |
| A validator served an older round as fresh | [HI2](bugs/HI2-older-round-served-as-fresh.md), through an uncertified base |
| In 6 of 40 runs, a client could not pass a handover at a gateway that had just jumped | The handovers were written after the round, and the API remembered their absence for 5 s. They now precede it, and 100 runs passed |
| A validator stayed on a dropped branch | [HI8](bugs/HI8-validator-lacks-the-base.md), still open |

Random simulations last a few rounds, so none reached a jump of 128. The request now names its lowest target, and half of the seeds use 2. Of 5,881 such seeds, none with a jump
(1,031 in all) broke an invariant. The simulator's backfill is a model that copies linked rounds; the real one runs in the tests of `node` and `gateway`.

## Speed

`BenchmarkCatchUp` of `node` and `gateway`: 4,000 rounds of 120 members and 400 pairs, on loopback, with `GOMAXPROCS=6`. Three alternating runs, at a load average of 60 to 185 on 32 cores.

| An empty node | 9cdf2d5: newest round | Now: newest round | 9cdf2d5: rounds/s | Now: rounds/s until the gap is filled |
|---|---|---|---|---|
| Validator, 1 peer | 3.13 to 3.17 s | 0.13 to 0.16 s | 1,262 to 1,280 | 937 to 949 |
| Validator, 8 peers | 3.15 to 3.16 s | 0.13 to 0.14 s | 1,265 to 1,271 | 1,082 to 1,126 |
| Gateway, 1 gateway | 0.98 to 1.23 s | 0.05 to 0.27 s | 3,240 to 4,073 | 1,938 to 2,482 |
| Gateway, 8 validators | 1.31 to 1.59 s | 0.02 to 0.11 s | 2,510 to 3,053 | 1,108 to 1,360 |

The former validator's time hardly varies, so a timer or a rate limit probably sets it; that was not traced.

- The first backfill reached 93 rounds/s from one peer and 430 from eight, because the transport's read rate applied. Its replies are now exempt. A peer cannot cause these requests by a false height, as it can those of a catch-up.
- A gateway fetched a whole page from every upstream before its jump, and transcripts beside its backfill. Without both, single runs with eight validators went from 0.60 s to 0.03 s for the newest round,
  and from 1,085 to 1,717 rounds/s, but the load had fallen too.
- **The whole history still takes 1.1 to 2.5 times as long as before.** A page is fetched, verified and written in turn, whereas a stream overlapped these steps. A year of 30 s rounds takes about 20 minutes by calculation,
  during which the node votes and serves, so prefetching was not built at first.

## Prefetching a page

A day of 1 s rounds in a minute needs 1,440 rounds/s at 4,000 pairs, which had never been timed. A round costs about 2.4 ms for its results tree, 0.7 ms for its pairing,
and 1 ms for decoding at both ends (a profile on two Xeon cores). So 8 cores allow about 2,000 rounds/s, if the upstream shares them, as it does in the benchmark.

The backfill now requests the page before the current one from the same source, while it verifies and stores the current one. The position comes from the unverified page,
so a false one only wastes a request. Three alternating runs on 8 cores of an idle AMD EPYC, in rounds/s:

| An empty gateway | In turn | With one page prefetched |
|---|---|---|
| 4,000 pairs, 6,000 rounds, one gateway | 617, 807, 752 | 1,218, 1,312, 1,300 |
| 400 pairs, one gateway | 3,302, 3,516, 2,836 | 3,880, 4,118, 3,783 |
| 400 pairs, eight validators | 1,350, 1,454, 1,228 | 1,460, 1,384, 1,481 |

A day therefore takes 66 to 71 s by extrapolation, against the target of 60 s. The write of a page still follows its verification. Validators did not get faster, probably because of their limit on history reads.
The upstream's rounds were not compacted. Two pages in the store at once were not tried: they would split the gap in the manifest.
