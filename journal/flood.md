# What a flood costs an honest validator

## Problem

Under `bench-byzantine`, single-core validators had a price age p99 of 2,191 ms and 84 MB of RSS. The targets are 2,000 ms
and 80 MB. [cpu.md](cpu.md) has the earlier work on memory.

All figures are from one shared 32-core VM at a load average of 15 to 135, with GOMAXPROCS=1 per validator. CPU per round
moved between 151 and 248 ms with that load alone, so variants ran **side by side**, selected by the validator's ID.
Validators waited 0.1 to 2 s per round for a core, so the price ages at 120 validators show neither a gain nor a loss.

## Where the cost is

I expected the small flood messages to dominate. Per round, an honest validator sent 2,470 messages. Of those, 890 were votes,
680 certificates, 330 entries and 240 announcements: the all-to-all steps of disputed heights. Replies to the flood were
about 3% of the messages but 89% of the bytes: 3.2 MB of stored rounds and 1.1 MB of committee documents. The flooders replayed
them, which was 70% of the bytes received. In the profile, writing took 18%, reading 19%, verifying votes and certificates 11%,
and serving history 5%.

## Variants, side by side

About 20 validators per row, 42 rounds. Each cell is the group's mean per round in three runs. In the third, the flood was
patched to leave out its malformed messages. "In round" runs from the commit to publishing; only the first run kept up with
the period, which that figure needs.

| Each on top of the previous one | CPU, ms | Sent, MB | Peak RSS, MB | CPU in round, p99, ms |
|---|---|---|---|--:|
| Read rates survive a reconnect, and the two fixes below | 202, 191, 219 | 2.47, 1.70, 2.20 | 55, 53, 55 | 267 |
| One committee document a minute, burst 3 | 198, 187, 213 | 2.12, 1.37, 1.67 | 54, 52, 55 | 249 |
| **An offender gets no rounds again** | 192, 184, 208 | 1.19, 0.92, 1.01 | 54, 51, 53 | 245 |
| Reads pause after a malformed message (removed) | 188, 180, 208 | 1.15, 0.92, 0.95 | 53, 51, 53 | 219 |

Keeping the token buckets across reconnects gained nothing by itself (224 against 199 ms, consecutive runs). It closes a
hole: two reconnects a second each earned a new burst of 187 frames and 4 MiB.

## What failed

- **A ban of 2 s for a malformed message** (c288c6f). Messages received fell from 2,900 to 2,090 a round, but CPU rose from 187
  to 201 ms, side by side. Each ban ends in a handshake and a state request.
- **A ban of 60 s** gave 61 ms and a p50 of 637 ms, the figures of 39 crashed members. An attacker avoids it by sending
  nothing malformed, so it would only have hidden the other behaviors from the benchmark. It also cuts off a repaired member for a minute.
- **Pausing reads for half a period** (8bbe223) turns a flooder into a late member, and rounds wait for those. With 4 of 13
  flooding, the flooded rounds' maximum price age averaged 1,880 ms with it and 1,470 ms without, over three runs each.
- **Smaller replies caused a regression.** With 4 of 13 flooding for 18 s, rounds *after* the flood took up to 3.9 s and counted
  69% of the weight. Replays of large replies had been getting the flooders disconnected as oversized, which discarded their
  backlog by accident. A member that stays at its frame rate for 3 s is now disconnected, and the second round after the flood
  was normal in all six runs. No connection was closed that way in `storm-pause` or `disks`.
- Fair ordering in the inbox was not built. A batch is applied as a whole before the step, so its order changes no delay.

## Result

`bench-byzantine` with 30 rounds, alternately. Short runs overstate the bytes, because every peer starts with a full burst.

| | CPU p50, ms | CPU max, ms | Sent p50, MB | Sent max, MB | Peak RSS max, MB | Price age p50 / p99, ms | Deadline misses |
|---|---|---|---|---|---|---|---|
| b405e89 | 243, 248, 217 | 307, 317, 301 | 1.21, 1.25, 1.34 | 8.1, 8.4, 8.8 | 69, 71, 69 | 1,698 / 4,408, 1,694 / 3,925, 1,407 / 2,754 | 2, 2, 0 |
| eea1f90 | 226, 228, 202 | 269, 267, 253 | 0.68, 0.69, 0.69 | 3.2, 3.3, 3.3 | 62, 63, 64 | 1,663 / 2,530, 1,735 / 3,334, 1,513 / 2,598 | 0, 1, 0 |

## Memory bounds

The buffer for later heights now scales with the committee, 69 KiB at 120 x 400, and counts the decoded size of entry lists. A
peer's share of an inbox batch is 64 KiB plus one message. Neither was measured by itself. For 39 members the bounds add up to
about 38 MiB, from 50. That is an estimated 90 MB of RSS, still above the target. The rest is send queues (12 MiB), replies (8)
and unfinished small messages (10); those limits were left alone, because large committees need them.

## Two review findings

- **Unfinished replies.** Eviction closed the connection whose reply had started first, which faulty members could arrange to be
  an honest one. It now discards the reply to the oldest *request*, and the connection stays. Members that are asked later can
  still displace an honest reply, at the price of one timeout. Block requests no longer grant a large reply.
- **Repeated history.** A reconnect lets a member start over once an hour, and only when it would otherwise be refused. An outsider
  can change its key, so only the shared rates bound it.

## Aggregators

In a healthy run of 40 rounds, validators 0 to 9 used 24 ms a round more than validators 50 to 59: reading 7.5, the scheduler
and epoll 7, writing 3.7, and BLS 1.7. The cost is one wake-up per vote packet. Polling less often would add its interval to
three steps of the critical path, so nothing was changed.

## Review

With 4 members and replies lost for 1 s, an honest member's retries used up every holder's three documents, and it waited 60 s. The limit is now
one in 10 s. A reader that pauses for 12 s at a 1 s period, with 24 frames a round, takes an honest backlog for a flood. That was kept: the
reconnect is faster than reading stale messages.
