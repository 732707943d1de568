# The deterministic simulator and what it found

## Problem

The agreement core was model-checked for 4 members; the collector, recovery, catch-up and handovers were checked by
reasoning only. Real processes run a round in seconds and do not replay, so they cannot search for rare interleavings.

## Choices

| Question | Options | Choice |
|---|---|---|
| Signatures | Real BLS costs about 1.2 ms per check, and a small seed makes hundreds of them. 64-bit tags cost one SHA-256 | Tags. A seed of 4 to 6 members takes 6.6 ms, of which about 55% is the replica |
| Forks | Compare what nodes publish, or ask whether the honest votes plus all faulty weight could certify two blocks | The second. It needs no faulty member that assembles both certificates and delivers them in time |
| Fault times | Uniform, or near sample times and on sent messages | The second: the protocol is idle for 98% of a 30 s period |
| Reordering | A random delay per packet, or one per height, view, class and receiver | Both. A quorum survives independent delays, so only the second makes members disagree about a view |
| Sizes | 120 members cost seconds per seed, 4 members milliseconds | 96% of the seeds have 4 to 7 members, and 50 per million have 120 |
| Byzantine members | A second implementation, or a wrapper around the replica | A wrapper, which keeps up with protocol changes and also runs in the lab |
| Mutations | Build tags or switches, or a build overlay | Overlay: production code stays clean, and a mutation that no longer applies fails a test |

## Defects of the protocol

1. **An approved document was never stored** (34 of the first 2,000 seeds; 56, 1552, 1882). `SetApprovals` put it in
   memory only, so the later `addDocument` took it for stored. After a restart the member could not load the round that
   names it, and resumed at an older height. With several such members the chain halted; in seed 1552 a rolled-back
   member then signed `nullify` after `finalize`. Fix: approvals go through `addDocument`.
2. **Backoff was counted locally** (4 of 160,000 seeds: 81273, 108809, 120655, 155179). A restarted member had a timeout
   unit up to 64 times shorter than the others, and nullified each view before they voted. With the faulty weight silent,
   57 views were notarized and none finalized. Fix: the backoff is a function of the view, the deadline comes from pulses,
   and the cap is 16. A view that follows a notarization also repeats that block without a lottery, since every honest
   leader would propose it.
3. **False heights lengthened the sync timeout** (84246, 84481). Between rounds only liars claim a new round, and their
   timeouts doubled the shared timeout to 8 s. The real round then waited behind them, and an observer missed its
   deadline. Fix: only claims of a third of the weight back off.
4. **A state reply repeated every `finalize` vote** (a scripted hour of lost `finalize` votes, which ran for over 10
   minutes). The first version of fix 2 did not back off after a notarization, which made it worse. Fix: only votes of the
   last three views are repeated, and that wait backs off too. The test now takes seconds.
5. **One honest suspect disabled the wait for slow members** (seed 2056641, 1 in about 2 million). With an honest member
   among the suspects, the others were no quorum, so any quorum was enough. Known faulty members then crowded out a slow
   honest one, and could force `no_price` for 120 rounds. Fix: the collector then leaves out only the suspects of the parent
   round. Faulty members that behave in every second round can still do it in the others, if an honest member is slower than
   the grace interval. Waiting for every responsive member would close that, but one paused member would then delay prices.

6. **The alternating case of item 5 came up** (seed 532163, 1 of 1,007,719 at 8992fc6). The slow honest member was no suspect,
   but could not complete a quorum without suspects, so nobody waited for it. Fix: every expected member that is no suspect is
   waited for. The gap that remains needs the slow member to be a suspect itself.

Each of the first five got a scripted test. The seeds were kept as tests too, until their executions had drifted ([adversary](adversary.md)).
No seed produced a fork or a price outside the honest range.

## Defects of the simulator

Fifteen seeds failed through the simulator's own mistakes:

- It counted votes when they were sent. A logged vote can leave inside a certificate while power loss drops the vote itself.
- It stopped a retired node that a later document lists again, and expected a wiped node to catch up although every member that it knew had retired.
- It let a member lose its log while another was down for good, which is half of a committee of 4. Seed 51357 shows that
  this can halt the chain: the member adopts its own `finalize`, the notarization is lost, and the others have nullified.
  That is outside the fault assumption, and ends when the stopped member returns.

## Wrong guesses

- Sending an entry to half of the members was meant to break view 0 for the leader behaviors. At 120 members it never did,
  because the others fetch the entry within the grace interval. Sending it as that interval ends breaks 10 of 10 rounds.
- Two scripted tests (early ticks, refreezing) passed with their rule removed. Both were rewritten until they failed.
- Dropping only the nullification check from `findParent` is too deep for the fixed seeds: none of 2,000 caught it, and
  1 of 10,000 once 12% of the seeds held finalizations back. The repeated block of fix 2 masks it. The mutation in CI
  ignores earlier notarizations altogether, and about 1 seed in 340 shows the fork.

## Results

AMD EPYC, 32 shared logical cores. `nice -n 19 oracle-sim run --workers 16 --first 0 --seeds 1000000` at commit b9ac69a:
**no failure**, in 261 CPU minutes (25.5 minutes on the loaded machine; 16 minutes on 16 free cores, by division).

| Members | 4 | 5 to 7 | 8 to 13 | 14 to 40 | 41 to 119 | 120 |
|---|---|---|---|---|---|---|
| Seeds | 560,121 | 399,500 | 36,341 | 3,862 | 131 | 45 |

They ran 5.4 billion events and 6.3 million rounds, of which 1.5 million were decided after view 0 and 290,047 handed over,
with 2.9 million crashes, 531,780 of them with a disk fault. 472,984 seeds had Byzantine nodes and 169,068 had twins.

After aggregators and early proposals, commit 7aee237 ran 301,982 further seeds from 1,000,000 on without a failure, 140,928
of them with members that relied on aggregators.

Commit f1882da, `oracle-sim run --seeds 1000000 --workers 10`: **no failure**, with the same sizes as above; 468,588 seeds had aggregators.

## Sweep of 61ac543

2 of 1,000,080 seeds fail, both with `inclusion`: 446085 and 893788. In each, an honest member is sealed but decides the seal 100 to 160 ms
after the others, on a network whose grace interval is 110 ms, and its reveal misses the price block. In 893788 it had to fetch a
selectively sent commit and asked a faulty holder for the block first. In 446085 it is connected to the other replica of a twin. Both
rounds are priced. `variants/request-seal-at-once.patch` asks three signers at once, and passes both seeds and 20,000 others.
It is not applied yet: three seals are 39 kB, or 0.3 s on a 1 Mbit/s link, and that cost has not been measured.

That diagnosis was wrong. Both members had a fast clock and sampled 300 ms before the others. They took the wait for congestion, and
delayed their requests for entries by 100 ms. Congestion at a seal now counts from pulse + lead, which passes both seeds without the patch.

## Sweeps of 963e0d9 and c1089da

Neither has a failure in seeds 0 to 1,000,079, with the stronger leader behaviors of [incumbent](incumbent.md).

The sweep missed a defect that `TestHostsFollowTheSchedule` hit about once in 30 runs. A member restarted after flooding, so its recovery
requests were rate-limited. Their retry shared the timer of the height, which each synced round restarted, and at a 1 s period it never
fired: the member followed the chain as `syncing` indefinitely. In the simulator a lost message causes a reconnect, which repeats the request.
Recovery now has its own timer.
