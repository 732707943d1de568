# Review of serving thousands of pairs

A model that had not written them read 66128f67 to 420799d6 and 8f4de8c8, and tested them for 20 minutes. [The design](serving-large-rounds.md) has their purpose. No commit needs to be reverted.

## Finds

| Bug | Origin | State |
|---|---|---|
| [ST940](bugs/ST940-waiting-stream-survives-a-truncation.md): a waiting stream survives a truncation | Older than these commits | Fixed |
| [OP941](bugs/OP941-socket-stays-non-blocking.md): a shared socket stays non-blocking | 039e413c | Open |
| [ST942](bugs/ST942-slow-subscribers-delay-resumed-streams.md): slow subscribers delay a resumed stream | 2a2d5473 | Open |
| [CL943](bugs/CL943-price-history-joins-two-branches.md): `GetPriceHistory` joins two branches. Only a unit test has shown it | 04a5a825 | Fixed |

## What held on real processes

| Test | Result |
|---|---|
| 240 streams from random rounds, 40 at a time, at a validator and a gateway with 1,200 pairs | 18,533 events had no gap. One event of each stream equaled the answer of the round's own route |
| 40 streams of whole rounds that never read, at a validator | Its memory rose from 70 to 73 MiB. A resumed stream took 2.3 s instead of 0.05 s |
| One flipped bit in the middle of a gateway's segment, with no upstream running | That round and the range got 503, the stream ended before it, and `oracle history` exited with 1. No other round got 503 |
| A file, a pipe and a terminal as the standard error, three runs each | The parent's descriptor stayed blocking |
| SIGQUIT with 548 goroutines, and `cat` as the reader, two runs each | The dump was whole in a file and a pipe. A terminal got 496 and 536 goroutines, and a socket 492 and 524. KN22 lists this cost |

On two cores, the reproductions of ST602, ST603 and ST604 passed. That of ST601 ended with an error there, because its subscribers lagged before the outage, and it passed on four cores.
That of ST605 ended with an error, as expected without [its port](reproductions.md).

## The new tests

The new tests of Go passed 10 times with `-race` and 10 times with `-cpu 1`. Nine whose results could depend on the scheduler passed 200 times more.
Their waits are in virtual time, except for a limit of 2 minutes on a child process.

The successors of the expected failures require the fixed behavior. That of ST601 no longer requires that the cache keeps the last 7 rounds of 4,000 pairs, because it tests only rounds that a subscriber holds.

## Leads that were not tested

- The iterators and averages of both SDKs also join pages. They were not tested with a truncation that is acknowledged between two pages.
- `GetPriceHistory` omits the error of a later page, so its list can be short although an endpoint has more. The iterator and the commands continue after the last entry, and then get that error.
- A gateway retries missing transcripts by range, and a stream with transcripts now waits for them at old rounds too. Both were only read.
- No power loss was injected after a start that had synced only 32 transcript directories. `moveFirstHeight`, damaged archives and the TypeScript SDK's pages were only read.
