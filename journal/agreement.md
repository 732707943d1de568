# The agreement protocol

## Problem

Two agreements per price: one on the commits, one on the reveals. The price age is their latency, so every message
delay costs 80 to 112 ms across five regions. A third of the weight may be faulty, and no leader may choose whose
reports count.

## Options

| Option | One-way delays per price | With 39 of 120 down | Verdict |
|---|---|---|---|
| Tendermint (CometBFT), the baseline | 8 gossip steps of several hops each | A timeout per dead proposer: 7.4 s at p99 | The peer to beat |
| Chained HotStuff or Jolteon | 2 x (1 entry + 5) | The same timeouts | Linear traffic, but the slowest |
| Simplex with a leader | 2 x (1 + 3) | The same timeouts | The leader's hop adds nothing: everyone already holds the entries |
| Asynchronous common subset | 9 or more, and a common coin | No timeout | Closes at the bare quorum, which lets a third push the median to the edge |
| **Simplex with a leaderless view 0** | 5 | No timeout | Chosen. Only this one was built; the others are counted, not measured |

## Departures from the starting design, and why they are safe

- **Documents are not fetched before voting.** A quorum of approvals includes more than W/3 of honest weight, which
  stored and checked the document before approving. So the header is computed from hashes alone, an audit needs no
  document, and a vote never waits for a fetch. A node fetches a pending document in the two or more rounds before the
  handover. The first version of the store demanded the pending document with the round, and a member that had not
  approved stopped with an error.
- **Suspects are a bitmap in the header.** A restart reads 120 headers instead of 120 transcripts, and a node that caught
  up without reveals has the same suspects.
- **The seal's decision is not synced before the reveal.** A finalization is final whatever one disk holds. The record
  joins the next sync, which saves one of six.
- **One retransmission mechanism.** A node that makes no progress asks every peer for its state. Reconnects, dropped
  early messages and lost packets in the simulator all use it.
- **Pauses are cut out of the replica's clock.** Otherwise a member that resumes after 12 s freezes and nullifies before
  it has read its sockets.
- **Members that caused a cutoff get only the grace interval afterwards.** With honest suspects, a faulty member that
  ticks and never commits would otherwise send every round to the cutoff without ever becoming a suspect.
- **Neighbors are asked for overdue entries before freezing.** In the simulator, 39 members that send their entries to
  half of the peers then cost 593 ms at p50 and no view change.
- **A reconnect forgets a far-future tick.** Highest ticks kept forever would let clock errors of different members, years
  apart, add up to more than W/3.
- **A split is declared only with two blocks,** and offenders' missing votes do not keep it open.

## A seal in fewer delays

Revealing on the notarization of a seal that holds every member's commit would save a delay. But an equivocated commit
gives a second seal with the same members, which a later view may finalize, so the set of commits would not be final when
reports leave. Two-step finality for an arbitrary value needs 5f - 1 members. See `latency-variants.md` for the numbers.
