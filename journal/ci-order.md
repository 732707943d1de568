# The order of CI's jobs

## Problem

`.ci/run` must stay under 25 minutes on 32 cores, and tests of real processes have deadlines in real time. It passed locally and then failed elsewhere, and each later run showed another rare failure.

## What failed, and why

| Failure | Cause | Change |
|---|---|---|
| The peak memory of the Go SDK beside a faulty endpoint | A product bug, whose size depended on the collector's timing | [CL500](bugs/CL500-oversized-json-is-buffered.md) |
| An upgraded node could not bind its port | A product bug: `doctor` held the port | [OP501](bugs/OP501-doctor-fails-a-starting-node.md) |
| Three tests of real processes lost rounds within the same 12 s | They ran beside the store's and the simulator's tests, on a busy machine. A stall of the disk is the likely cause, but it was not measured | The heavy packages run first |
| `ThreadSanitizer: CHECK failed` in `client`, once | By reading the runtime: all timers of a `synctest` bubble share one race context, which two threads can use at once | That package's race tests run on one thread |
| A test of the contracts, in one run of 40 by calculation | Its EVM node got port 2049, which `fetch` refuses | No such port is reserved |
| An expected failure, in 1 of 150 and 1 of 600 runs | Its bound omitted the request's own token | 301 ms instead of 300 |
| The replay of a found attack | Two new message fields changed the search's draws | The test uses a stored attack |

The first two looked like noise, and were not. Raising the limit or repeating the test would have kept both bugs.

## Options for the heavy packages

| Option | Result |
|---|---|
| One `go test ./...` beside everything else | 22 minutes with warm caches, and the failures above |
| The heavy packages first, after which `go test ./...` takes their results from Go's cache (chosen) | 25.7 minutes with cold caches beside other work. 23.9 minutes with warm caches, after the background jobs were started before the linters |
| Temporary files in memory | Not tried. The store's tests would then never meet a real disk |

The critical path is the group at idle priority: the mutants take 17 minutes, and the feed's race tests 18.

On one thread, the race detector still reports unordered accesses, but sees fewer interleavings. Other packages with bubbles keep several threads, and can still abort.

## Without the limit of 25 minutes

That limit made tests with real timeouts run beside the mutants and the feed's race tests. CI now runs those jobs first and alone, and then the tests of real time, at most 12 packages at once.
One run of the new order, with the repetition of all changed tests on half of its cores, showed these failures:

| Failure | Cause | Change |
|---|---|---|
| The race tests of `adversary` exceeded Go's default of 10 minutes | The first stage shares its cores | The packages of that stage get 60 minutes |
| `TestSlowestAttackIsStoredAndReplays` made fewer than its 200 runs | The command stops after a minute by default, which the race detector can exceed | The test passes `--duration 1h` |
| `TestHungUpstreamIsNotAskedForEveryBatchOfTranscripts` counted 8 requests | A batch that takes over a second is hedged, as designed | It counts only the requests that precede those to the other upstream. Its limit is unchanged, and it fails without the ranking. Nobody else has reviewed that change |
| Three tests of the relayer found no free ports | Each EVM node took one of about 30 blocks of 127 ports, and 32 tests ran at once | It reserves one port of the devnet's 352 blocks |

Earlier runs of single targets found two tests that [the discovery's wait](replaced-tests-discovery.md) had outdated.

## More threads than cores

CI then failed once more, with a data race in `internal/store`. The end of its output showed only one of the 65 parallel tests that the detector marks, and not the report.

| Step | Result |
|---|---|
| The package under the race detector on 32 idle cores, in earlier runs of CI | Passed each time |
| Reading the marked test | A wrong guess: its crash recorder is not safe for concurrent use, but only one goroutine syncs |
| The package with `GOMAXPROCS=32` on 4 cores | The race in 2 of 2 runs |

The fixture opened the store with its background tasks, and stopped them at once. Two of them could still sync, and `TestOpenSyncsTheDirectoryOfEveryFile` appended to one slice from both.
The product had no race. The fixture now runs those first passes in turn, which covers every test with such a hook. That test starts no task at all, so only the syncs of the opening satisfy it.
`TestFailedWriteLeavesTheRoundInvisible` failed on tmpfs, where the directory that stood for a broken segment is too small to be one. It now fails the write itself.

`.ci/run` repeats the failed tests and the first reports at the end of its output.

The next run showed a rare failure of `TestManualAndALiquidationInAaveAcrossAHandover`, and its repair a second one. Both were faults of the test.

| Failure | Cause | Change |
|---|---|---|
| The liquidating price seemed to be the old committee's | The simulated liquidation saw a pending update, and the read of the adapter did not. With a handover that is 10 s later, it failed in 3 of 3 runs | The test first waits for the update's block, and passed those 3 runs. Every assertion stays |
| `prove-round` failed with "nonce too low", in 2 of 3 loaded runs | It used the account of the running relayer | It uses another account, as the manual now says |

## A host with half of its processor time

CI then failed in the race tests, after 65 minutes instead of 28. Its host was taking up to 46% of the processor time. Two tests of lying endpoints timed out, and one test of the operator's manual failed, whose name the output did not keep.
Every stage with real timeouts was then run under such steal, mostly beside other work on the same cores.

| Observation | Cause | Change |
|---|---|---|
| All 8 gateway cases of `faultproxy` timed out under the race detector, on a disk and in memory alike. Without it they took 3 to 9 s | The runners are built without the detector. It slowed only the test's own process, which mostly encodes inflated JSON: 70 core-seconds instead of 20 | `make race` omits the three packages whose programs are separate processes. They still run without it. A review found that this dropped the only race test of a Go view on several threads, so that one stays. The other in-process clients now have race tests only in their own package |
| With 32 tests at once on 6 cores, 20 tests of the manual and 14 of the node failed together | A test network uses about 0.4 cores for as long as it runs, so an overload sustains itself. CI admitted 12 packages of 32 tests each | 4 packages of 6 tests each. The tests are compiled in the first stage |
| A sync took up to 1.6 s beside 200 nodes | They share one disk | Temporary files are in memory. The store's race tests and the lab still use the disk, and `make deadlines` no longer pays for its syncs |
| Four disk-fault tests exceeded Go's 10 minutes | After each fault they read the whole chain from each node in turn, and the chain grows meanwhile. Each pass therefore prolongs the next by a factor | The nodes are read at once, with the same checks. The package then took 192 s at 47% steal |
| The TypeScript cases of `faultproxy` failed even alone, and some accepted retired keys after the honest endpoint had timed out | The 15 clients of a case share one thread, and took 10 s of it, against a timeout of 5 s. Pairings were 6 s of that | The clients of a process share verified signatures, which cut one scenario's slowest read from 9.9 to 3.8 s. The inflated cases still took up to 14 s, so CI scales the timeout, the faults and the limits by 3. `make faultproxy-typescript` keeps the original scale |
| Three tests of the node exceeded their wait of 30 s under the race detector, beside the heavy packages | They verify or compact thousands of rounds. Without the detector they passed on the same saturated cores | Under the detector only, the node's and the gateway's tests wait four times as long |
| `go test ./...` ran the heavy packages again, beside the tests of real processes | Go's cache keys on `-timeout`, which only `test-heavy` set. Its results had not been reused since it got that flag | Both use 60 minutes |
| The test of a delegated listing found a round without a price, twice beside compilers or other load. It passed 24 of 24 runs at 4% steal | Three validators saw all their vendors frozen at once, for under a second. The vendors run in the test's process. Pausing that for 1 s gives the same logs and error, but no stall was measured in those two runs | The earlier releases are built in the first stage. The test measures stalls of its own process, and excuses only a missing price within one, or a second after it, in at most a quarter of its rounds |
| The upgrades beside the manual's tests and the package's build left 7% of the processors idle, and passed | | They run in turn, and the first stage builds the package |
| `make lab`, `make deadlines` and the Go cases of `faultproxy` passed at 37% to 46% steal on 23 cores. The first two failed on 6 shared cores | | None |

Five runners of three reads each, instead of the scaled timeout, failed more often: every process repeats the pairings and the compilation. That run shared a saturated machine.
The wrong answers of the starved TypeScript clients are [CL120](bugs.md): a client that cannot hear the honest endpoint in time trusts its checkpoint's committee.

A model that wrote none of this read these changes. It found that the extraction of a release could race with `./...`, so `go.mod` now ignores `out`. It also listed what CI can now miss:

- Validators of a devnet share `GOMAXPROCS=6`, so most have one thread. The node's own tests still have six.
- The TypeScript SDK can become three times slower beside a lying endpoint.
- A missing price that the product causes is excused beside a stall, and a slow sync goes unnoticed in memory.
- Races of the in-process clients in `test/` are not detected.
