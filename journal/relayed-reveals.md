# Relays for a leader's reveals

## Problem

Faulty members can show 39 reveals to one member just before it freezes. Every voter then needs 62 KB. From the leader that is 7.4 MB, or 590 ms at 100 Mbit/s, which
failed its view. 0fe89c5 therefore attached only two reveals after view 1, and three new ones failed three honest leaders in a row.

## Options

| Option | Verdict |
|---|---|
| Attach only what no earlier proposal had | The first leader still sends everything |
| Each member fetches from the nearest announcer | A sole holder has the same uplink as the leader, and its vote queues behind the answers |
| The leader seeds a few members, and neighbors forward | A region has no honest seed in a tenth of the cases, and a member's neighbors can all be faulty |
| Propose only entries that a third has announced | One honest member and the faulty third are a third |
| Public relays, by member index | Faulty members can own all relays of a reveal |
| **8 relays per reveal, drawn in private by the leader** | Built. The leader sends 0.5 MB, and each relay 0.5 MB |

The leader fixes its block when it nullifies the previous view, so the relays work while the nullification is in transit. A later reveal is in no timely member's set.

120 x 400, 100 Mbit/s, 1% loss, `slow-late-proposals.json`; p50 / p90 in ms of 24 to 40 rounds:

| | |
|---|---|
| 0fe89c5 with the fixes of the halts | 3,506 / 4,501 |
| Union view; every proposal has all missing reveals | 4,894 / 6,382 |
| Relays, asked with the proposal | 2,667 / 3,079 |
| Relays, asked with the `nullify` vote | **2,580 / 2,695** |

## Faults found afterwards

- Four empty announcements made more reveals missing than there were relays, and the last reveals got none: 8 honest leaders failed in a row. Each now gets fewer relays instead.
- A searched attack took 3.4 to 4.0 s. I blamed the repair after the freeze, limited it, and nothing changed. The attack sent 7.5 MB to each member's downlink, which counts against
  the fault budget. Without that burst it took 1.4 s.
- At 4,000 pairs on machines capped at 100 Mbit/s, honest reveals took 300 to 630 ms, every set differed, and a round took 5 s. The grace interval now starts after three times their transfer time.
  Extending it while reveals arrive was rejected: TCP's slow start leaves gaps of a round trip.

At 120 x 4,000, one holder and empty announcements failed more than 2 honest leaders in 6 of 8 runs, at 3.3 to 10.6 s. Adding the transfer time to the unit of a price height left 2 of 8,
at 4.1 to 7.6 s, but delayed every first leader and failed another test. Adding it only to the voters' timeouts also leaves 2 of 8, at 3.2 to 6.7 s, and is built.
Both remaining runs have 99 light faulty members, whose reveals are 1.6 MB for each voter.

## Format 2

A reveal grew from 32 to 57 bits a pair, so the wait for withheld reveals hit its cap of a sixth of the period at 120 members and 4,000 pairs. `TestWithheldRevealsFailAtMostTwoHonestLeaders` then failed three honest leaders.
The cap is now a quarter. The other attacks on large reveals still meet the deadline with clocks 15 s behind, at simulated price ages of up to 9.3 s in `TestRequestsForLargeRevealsCannotCauseAMissedDeadline`.

The first leader also fixed its block while the only holder was still sending it 99 reveals, so that holder refused it. `TestRevealsOfOneHolderCannotDelayARound` took 9.3 s, against 2.1 s in format 1.
A leader now waits while announced reveals keep arriving, for up to half the transfer time, which gives 2.8 s. Faulty members can cause that wait, and no timeout is longer for it.
Beside floods of requests the first leader still fails in three of four seeds, which are the 9.3 s above.
