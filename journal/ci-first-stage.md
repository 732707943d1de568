# The processor time of CI's first stage

## Problem

CI has a limit of 90 minutes. Its first stage took 17 minutes of 32 idle cores, about 500 core-minutes, and twice as long on a host that lost much of its CPU time.
The mutants ended after 15 minutes, and the feed's race tests after 17. No check was to lose a mutant, a seed, a case or a state, and no limit was to change.

All numbers below are from 4 cores of a host that lost up to 47% of its CPU time. Each is one run, and the stage was not timed as a whole.

## Mutants

A mutant ran the whole test binary of each package that reaches it, with `-test.failfast`. That flag does not stop parallel tests that have begun.
A mutant of the signing rules therefore paid about 40 s for exhaustive searches after a test of 10 ms had already failed.

| Option | Result |
|---|---|
| Whole packages, as before | 444 CPU-seconds for every 60th mutant, 38 in all. That suggests about 400 core-minutes for all 2,253, with a wide error |
| Each test runs alone once, and a mutant runs only the tests that reach it, the quickest first (chosen) | 23 CPU-seconds for the same 38, and 50.5 core-minutes for all. As before, 2,222 are caught and 31 survive |
| Also, the quick tests of the quickest package come first (chosen) | 38.3 core-minutes for the 2,259 mutants of a later commit, of which the same 31 survive. An endless loop now meets a lower CPU limit first |
| A stored list of the test that catches each mutant | Not built. The 3,414 runs that ended within 3 s took 7 core-minutes together, so little is left to gain, and the list would need upkeep |
| A CPU limit relative to the selected tests, and not to their package | Not chosen. 22 endless loops took 32 of the 50.5 core-minutes, but a mutant that only slows a quick test would count as caught |
| Not running the 31 listed survivors | Not chosen. They cannot fail the command, but their runs show an outdated reason. They cost about 7 core-minutes |

A survivor that the list lacks still runs against whole packages, since a test can reach more after other tests than alone.

A wrong guess was that compilation mattered. All mutants already shared one binary for each package, so the command adds only the builds of eight test binaries to Go's cache.

## The race detector

`SEQUENTIAL_TESTS` in the `Makefile` names 21 tests that the race targets skip. Their goroutines were established by reading the code.
Apart from the single worker of a search, they can start only the workers of `chain.ComputeResults` and of the verification of a batch, which the tests of `chain` run under the detector.
Parallel subtests among them share no fixture. `TestEndorsementsKeepOneValueAndRecoverCertifiedRounds` does share one, so it stays.

| Package | User CPU-seconds under the detector, before | After |
|---|---|---|
| `cmd/oracle-sim` | 324 | 3 |
| `internal/faulttest/byzantine` | 133 | 6 |
| `internal/signer` | 247 | 154, nearly all in a concurrent test of failovers |
| `internal/faulttest/adversary` | Not measured; 603 s elapsed in the stage | 13 |
| `internal/protocol/signing` | Not measured; 341 s elapsed in the stage | 41 |
| `internal/feed` | Not measured | The three skipped tests take 66 of the package's 234 s without the detector |

A second wrong guess was that the feed's tests run on one goroutine. Nearly all start the pollers of a real feed in virtual time, so they stay.
A build tag on whole files was rejected, because a test that is added to such a file would silently miss the detector.

## Serial paths

17 tests of the feed ran one after another before any parallel test began. They take 50 s, and about ten times as much under the detector. They are now parallel.
So are the subtests of four loops over seeds in the scenarios. The longest of these loops took 150 s on about two cores.

## What was left

| Candidate | Finding |
|---|---|
| `long` and `accuracy` repeat the ordinary tests of `test-heavy` | The feed's take 4.5 core-minutes, and those of signing and consensus 1.8. Dropping them from `test-heavy` would make `go test ./...` run them beside the tests of real processes, and CI is to run that very command |
| Fixtures of the simulator | In a profile of four catch-up scenarios, 64% is in `Replica.Advance`, and no function takes over 8% by itself. The keys are already fakes |
| Fixtures of the feed | The largest single cost is the safety model's search of recent books, at 6% |
| A higher `GOGC` | Background marking takes 5% in both profiles |

## Timeouts in real time

| Timeout | Change |
|---|---|
| The linter's 10 minutes, with cold caches beside every other check | Removed |
| One minute for 100 synced appends in `TestReadersSeeEveryRoundInOrder` | Removed; the timeout of `go test` remains |
| The source's default of 5 s in the feed's two tests with a real socket | One hour; neither test is about timeouts |
| 20 minutes for a run of a mutant | Unchanged. A run is now one slow test, and not a package, unless the mutant is an unlisted survivor |
