# Review of the views before the parent

A model reviewed e6b8031e, 0aea18ab, 6e7fa15f, ef20bca1, 93183fb3, bbafdba7, bc6e4b9d, 67ab5ce4, 1f945cd4, 0e347f15 and e4019a74. None needs to be reverted.

| Find | Shown by | State |
|---|---|---|
| [CO900](bugs/CO900-queued-reveals-miss-the-freeze.md): after a late seal, a timely reveal was not counted | A scripted simulation | Fixed |
| [CO901](bugs/CO901-log-replayed-without-the-parent.md): a replayed vote had no ballot | A unit test | Fixed |
| [CO902](bugs/CO902-own-announcement-was-backdated.md): the own announcement was backdated | A unit test | Fixed |

None was shown on real processes. Reading found no way in which an early `nullify` harms agreement or the fence, and no stale cache, unbounded state or panic.

## What was run

| Check, before the fixes | Result |
|---|---|
| Seeds 77000000 to 77000299 at each of 250 ms, 500 ms, 1 s and 2 s | 77000120 (500 ms) and 77000220 (250 ms) violate `recovery`. Both fail alike before e6b8031e, and are not traced |
| 6,405 searched attacks | No violation |
| The lab, 10 validators at 500 ms beside a Byzantine third: 160 rounds, and 140 with a handover and two crashes of all nodes | Passed |
| 9 runs of disk faults and crashes on real processes, from seed 90100 | Passed |
| Ed25519: 39,300 signatures against the previous verifier and the standard library, 15,000 with patterned S. 10,000 patterned multiples of arbitrary points | No difference |

With the fixes, the protocol's and the simulator's tests pass, as do seeds 78000000 to 78000299 at 1 s.
Those took 9 minutes instead of 17 s, and over 10 without the fixes. That is no livelock: seed 78000262 draws 120 members, as one in 20,000 does.

## Leads

- Faulty members that reveal to one member only keep every later price height on the led path, once a few have needed a leader. Before e6b8031e, the same script returned to view 0. That costs time only.
- Members with faster links than 100 Mbit/s were not simulated beside a burst of reveals.
- Early views add messages for heights that a lagging member has not entered. The limit of its buffer was not attacked.
- bc6e4b9d, 67ab5ce4 and 1f945cd4 got no scripted attack.
