# Bugs after c5555e60

Models wrote and tested all of this. Three tested c5555e60 for about 50 minutes each, and found 12 bugs. Three others then tested the fixes for about 25 minutes each, and found 9, of which 8 came from those fixes or were left by them.
None saw a fork, a wrong certified price or a wrongful liquidation. The host lost 30% to 47% of its processor time throughout, so all timings are inflated.

## What can still give a wrong answer, a fork or a halt

| Bug | What remains |
|---|---|
| KN1 | A quorum on old disks with slow clocks signs a round again, if no node with a later round is reachable. It was not attempted again |
| KE6, SO211 | Wrong firm prices beside a slow clock, or beside frozen replicas after a start without history. Bounds would be right in both of the runs that look alike, and that was not built |
| KE7, KN7 | Two frozen rates in a depeg, and a jump after a thin pair's last poll |
| CL120 | A client that does not hear an honest endpoint in time accepts retired keys. Starved TypeScript clients showed that |
| KN10, KE13 | A fork that is reported as a truncation, and an older round that a wiped gateway with a slow clock serves as fresh |
| SC6, CO313, CO1173 | Rare halts after lost disks, and at a launch with standbys. The first two were not attempted |
| CO832, CO840, KP15, CO314 | Late, skipped or unpriced rounds at 16,384 pairs, at 100 ms, and under faults at 250 ms. Seeds 88100254 and 88100371 violate `recovery` at 250 ms, and are only partly traced |

## Fixed

| Area | Bugs |
|---|---|
| Wrong prices and bounds | SC1, SO281, SO607 |
| Lost firm prices | SC932, SO931, and most of SC930 |
| Halts | CO1100, CO1103, CO1104, CO1172, CO1021, CO1022 |
| Nodes after a fast clock, and their status | CO1101, CO1102, OP801 |
| Readers | KN13, CL1040, CL1041, CL1120, CL1122, CL1123, the dashboard, and parts of CL1121 and ST942 |
| Listings and logs | OP1140 to OP1142, CO1170, OP941, and most of SO707 |
| Regressions of these fixes | SO1160, SO1161, CL1180, CL1190, and most of CL1181. SO1162 and CO1171 stay open |
| CI | [A slow host](ci-order.md#a-host-with-half-of-its-processor-time), and [a cheaper first stage](ci-first-stage.md) |

## Costs

- Verified candles take as long as a verified history (KN13). For 64 pairs and 540 rounds at a gateway, that was 21 s instead of 5 s, in one run.
- A sample can now wait for late sources, for 150 ms or, unannounced, 600 ms (SC1). That narrows the promise that a hung source delays no sample.
- An observation that is over 800 ms old gives only bounds, so a stall of a host can cost a round its firm prices.
- Bounds in a dispersion are 238 bps wide at the median instead of 202 (SO281). SO607's fix costs 0.3 points of firm results beside small outliers.
- A needed member that pauses for 2.5 to 6.25 s beside a fenced one now causes a restart (CO1022).
- Several limits of the feed's tests rose with these costs. [Their review](review-refresh-and-spikes.md) lists them, and [the review of the readers](review-candles-and-views.md) lists three other weaker tests.
- CI checks less in real time, as [its review](review-failover-and-clocks.md) lists.

## Not done

- The main job's 12% more CPU time did not show in the feed's profiles, and stays untraced. No price age was measured on machines after these changes.
- CO1021, CO1022, OP801, CL1040, CL1122, CL1123, the dashboard and the signature cache were reviewed only by reading. SO281, SO607 and SO707 ran only in simulation.
- No tester used faulty members or more than 7 validators.
- CO1173, CL1121 and KE25 have no expected failure.
- [The audit](audit-of-tests-and-promises.md) compared the deleted tests and the promises with those of 0.3.0. KN31, KN32, KN35 and parts of KN33, KN34 and KN36 [remain](loosened-tests.md#weak-tests-of-030-that-remain).

## Final checks

| Check | Result |
|---|---|
| The reproductions of earlier releases | All 93 pass, with the script ports. Twelve needed a second run, because the checkout lacked its Node.js packages. They ran before the fix of CL1190 |
| Repetition of the 158 tests that changed after c5555e60 | No failure in 5,798 runs |
| The same under the race detector | Two long simulations exceeded 10 minutes on a saturated machine, and left time for only 136 runs. CI runs neither under the detector. The 32 tests of concurrent packages then passed 807 runs |
| `make faultproxy-typescript` at its original scale | Passes beside the end of CI's first stage |
| `go test ./...` on 2 cores, and the main job with 120 validators | Not run |

The first runs of CI's stages found a long line, an outdated label in the live dashboard's test, the missing price of [a stalled vendor](ci-order.md#a-host-with-half-of-its-processor-time), and CL1190.

A full run of `.ci/run` then failed only in one test of the relayer, with "address already in use". A process that another test forked held a copy of the probe's listener until its exec.
The probe now excludes forks, which `TestProbedPortIsFreeWhileOtherGoroutinesStartProcesses` checks. Only the affected packages ran after that fix.
The first version of that fix still failed once per process, because Go forks without its lock to detect pidfd support. The final one passed in 96 of 96 new processes.
