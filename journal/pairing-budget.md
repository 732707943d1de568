# Bounding the pairings of one step

## Problem

A failed aggregate was bisected to the end in one step: up to 150 pairings, or 180 ms, with 39 invalid shares. The driver reads and sends nothing during a step,
so the target's reveal left too late to count. The offenders were searched for again among the `finalize` votes, and forgiven before every round.

## Options

| Option | Result |
|---|---|
| Drop offenders' votes before a search, and forgive only at a frozen height | The scripted attack on the aggregators fails. One search remains, and still omits a reveal in 2 of 3 rounds when three regions freeze early |
| 4 pairings per step, with offenders' votes dropped and the old forgiveness | No omission in either attack |
| All three | No omission. Built |
| Restart from the whole aggregate after each invalid share, which needs no stack | Not built: about 7 pairings per share, or 270 |
| Verify each share after a failure | Not built: 120 pairings at worst, but about 40 instead of 7 for one invalid share, which faulty members can repeat in 39 rounds |

The budget does not shorten the search: the target still spends 180 ms of CPU. It lets a peer's finalization in, which ends the search.
Received certificates go first, then quorums that need no search.

Certificates share the budget. Otherwise 39 forged ones, buffered for the price height, would be verified in the step that sends the reveal.
A valid certificate can still queue behind them, for 39 pairings or 47 ms, until their senders are offenders. That omitted no reveal at 11 arrival times, 20 ms apart.

Conflicting votes need no pairing to make an offender, because the connection authenticates the sender. Their evidence is verified between rounds, or one period late if there is no gap.

## A failure

The first version asked for an immediate step whenever work was queued. A decided instance is never advanced, so a member that had the decision without its
block spun without end. The unit tests passed, and a simulation hung.
