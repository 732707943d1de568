# Transport and the protocol loop

## Problem

Each of 120 members sends 10 messages a round to 119 peers, in 6 bursts: about 730 writes and 1,190
received messages, 325 KB each way. The budget for the whole round is 60 ms on one core. Encrypting
325 KB takes 0.2 ms, so the cost is system calls and wake-ups. The floor for TCP is one write and
one read per burst and peer.

All figures are from one shared 32-core AMD EPYC VM, Linux 7.3, Go 1.26.8, with a load average of
20 to 350 from other jobs. Absolute CPU times moved between 70 and 87 ms with that load. So variants
were compared **side by side**: one 120 x 400 devnet in which the validator's ID selects the variant,
20 processes each, GOMAXPROCS=1, CPU from `/proc/PID/task/*/schedstat`. On loopback a write also pays
for the receiver's TCP processing.

## Choice

TCP with mutual TLS 1.3, one connection per pair. QUIC was not built: an earlier comparison on this
kind of machine gave 109 against 30 µs per message and 64 against 21 KiB per endpoint.

The protocol loop encrypts and writes inline, without blocking. A goroutine takes over only while a
socket is full. Each connection has one reader goroutine, which also decodes.

## CPU per round, 3 s period, three windows of 15 s

| Variant, each by itself | CPU, ms | Context switches | Peak RSS, MB |
|---|---|---|---|
| Inline writes, raw system calls (two identical groups) | 79.2, 79.3, 79.3 and 79.0, 79.0, 78.5 | 520 | 30 |
| Inline writes, `syscall.Syscall` | 84.7, 86.0, 86.5 | 760 | 30 |
| `net.Conn` and a goroutine per write | 89.3, 88.2, 88.7 | 760 | 30 |
| No `Gosched` before draining the inbox | 80.4, 79.6, 79.8 | 530 | 30 |
| GOGC=400 | 76.1, 77.2, 76.8 | 520 | 45 |

- Raw system calls gain 7 ms. `syscall.Syscall` wakes the runtime's monitor thread whenever the
  process was idle, and that thread then polls every 20 µs. The sockets are nonblocking, so the
  scheduler need not know of the calls.
- Inline writes gain 3 ms more. I expected the opposite order. Their main use is that a vote leaves
  before the loop starts on anything else.
- The yield that lets other readers join a batch gains under 1 ms. I expected more.
- GOGC=400 gains 2.5 ms, but would multiply the heap of a 1,000-member node by five. A 16 MiB ballast
  does the same for a small heap only: 2 ms at a 30 s period (105.8 against 107.1, 88.8 against 91.5),
  close to the noise, for a peak RSS of 43 instead of 30 MB.

What remains, as shares of a CPU profile of 24 validators: write system calls 19%, reading and
decrypting 10%, protobuf decoding 5%, scheduler and epoll 5%, encrypting 4%. Ed25519 verification of
commits takes 18% and BLS 10%. A round takes 732 writes and 1,339 reads: the second read of each burst
returns EAGAIN. Dropping it was not built. With edge-triggered epoll a short read can hide a FIN, so
it needs TCP_INQ, and all read calls together are under 5%. Fewer bursts per round is the next real gain.

`GOMAXPROCS=1 go test -run xx -bench Broadcast ./internal/p2p` counts sender plus receiver, for 200 B:

| Peers | CPU per message | Live heap and stack per endpoint |
|---|---|---|
| 1 (includes the wake-up from idle) | 320 to 360 µs | |
| 119 | 40 to 57 µs; 97 µs at a load average of 125 | 20 KB |
| 999 | 30 to 32 µs | 21 KB |

It was too noisy here to rank the two write paths (46 to 79 µs with a goroutine per write).

## Dialing members that are down

With 39 of 120 killed and a 30 s period, each survivor redials each of them every 5 s. With jitter per
peer a round cost 203 to 214 ms. With all redials of a process on one time grid it cost 88 to 101 ms,
as much as a healthy round (87 to 109 ms). The wake-up is the cost, not the dial. The grid starts with
the process, so nodes do not synchronize. Dial timeouts use the same grid.

A refused dial backs off to 5 s, because a member that restarts dials everyone itself. The price: a
partition made by a firewall that rejects packets heals in 5 to 7.5 s at worst.

## Healing after a partition

Two nodes in a private network namespace, through a TUN device that delays each packet by 100 ms and
drops all during the partition; MTU 1500. Time from healing until a new message has arrived in both
directions, with one sent every 50 ms. Median / maximum of 10, in seconds:

| Partition | 20 s user timeout | 4 s user timeout | 20 s and `TCP_RTO_MAX_MS` = 1 s |
|---|---|---|---|
| 2 s | 1.7 / 2.3 | 1.9 / 2.2 | 1.3 / 1.5 |
| 5 s | 2.7 / 3.3 | 1.3 / 1.9 | 1.0 / 1.4 |
| 10 s | 5.3 / 6.0 | 1.5 / 1.7 | 0.9 / 1.6 |
| 16 s | 5.8 / 6.1 | 1.3 / 1.8 | 1.1 / 1.6 |
| 25 s | 1.2 / 1.7 | 1.4 / 1.7 | 1.2 / 1.8 |
| 40 s | 1.4 / 1.7 | 1.4 / 1.8 | 1.4 / 1.8 |

The last column is used from Linux 6.15 on, the middle one before. With dials on the time grid the last
column repeated as 1.2 to 1.6 / 1.4 to 1.9. The worst case is one SYN interval plus 3 to 4 round trips.
36 members stopped with SIGSTOP for 12 s were all counted in the next round, and the one that was
inspected had kept all its sockets.

## Congestion control after idle periods

The same link, a round's seven messages after 2.5 s of idleness, 160 samples. Delay of the reveal beyond
the one-way time, p50 / p98 in ms:

| Reveal | Loss | BBR | CUBIC | Reno |
|---|---|---|---|---|
| 1.7 KB (400 pairs) | 0 | 1 / 3 | 1 / 3 | 1 / 3 |
| 16 KB (4,000 pairs) | 0 | 59 / 67 | 112 / 116 | 112 / 116 |
| 1.7 KB | 1% | 1 / 204 | 1 / 204 | 1 / 262 |
| 16 KB | 1% | 56 / 312 | 202 / 435 | 204 / 607 |

I expected BBR's pacing to delay the vote that follows a 1.7 KB reveal. It did not. A 16 KB reveal is
paced over a quarter of a round trip, which is still better than a second flight. Sockets ask for BBR.

## Other decisions

- **One connection per pair.** "The lower key's dial wins" refuses the redial of a peer whose old
  connection is half-open. So the lower key numbers connections as it accepts them, and the other side
  keeps the highest number.
- **Addresses are pulled.** Sending all records on each connect is cubic in the members at start-up. A
  node sends only its own, and asks two random peers about members that it cannot reach.
- **Large messages must be asked for.** A node with an empty disk may need a 4 MB answer from a peer
  outside its mesh. Each request grants one, so other outsiders stay at 128 KiB.
- **Read rates** were 512 frames and 4 MB a second per member, at which 39 flooding members saturated one core. An honest
  member sends about 12 frames a round, so the rates are now 48 frames and 0.5 MiB a second, plus 24 frames and 128 KiB a round.
- **Round trips** ride on frames, 8 bytes each. The link above read 201 to 203 ms for 200.
- **Reads against votes.** No priority scheme was built. One validator of 7, pinned to one core,
  published after 16, 30 and 21 ms idle, 26, 28 and 23 ms under `wrk -c200` on one price, and 31, 23 and
  25 ms under `wrk -c200` on ranges, and was counted in every round. The API's rate and duty limits held
  the load to 980 and 90 requests a second.

## Protocol 2: proofs of life

The raw system calls above were deleted and then restored ([cpu.md](cpu.md)). Three faults had one cause: the transport believed the peer or the socket.

**A forged round trip.** One echo field turned 200 ms into 0.

| Option | Result |
|---|---|
| Echo a nonce, and subtract the hold time | The hold time is the forgeable part |
| The kernel's `TCP_INFO` | Measures a proxy, or the lab's loopback, instead of the peer |
| Ping everyone each period | Not built: 238 more wake-ups a period at about 0.25 ms each would double a round's CPU |
| **Keep the echo, floored by the shortest handshake or ping; ping only if the echo is lower** | Chosen. A steady link sends no pings |

The handshake alone is no floor: at a start it includes the CPU time of 119 others.

**Stopped peers.** With 2 of 4 under SIGSTOP, every tool said 40 of 40, because the replica counted missed pulses and a halt has none. Now a member that is silent
for a period plus 1 s is pinged. On a devnet with 30 s rounds the status changed after 30 s, and Prometheus had `OracleQuorumLost` firing, with both names, within 107 s.

**A copied home.** Each new session replaced the old one, so the two processes took turns and equivocated.

| Option | Problem |
|---|---|
| The older session wins | A host that lost power blocks its successor for the 20 s of the TCP timeout |
| Wait at each start, and listen for the own key | Delays every restart, and misses a copy that starts later |
| **Ping the older session** | Chosen. A closed socket costs nothing, a dead host 2 s. A copy replaces an original that is paused for 2 s |
| The refused process exits | systemd restarts it, no scrape sees the alert, and it takes over at the original's next restart |
| **It disconnects and keeps serving its status** | Chosen |
| It stops at the first refusal | One faulty peer could stop anyone. An address record proves nothing, because old ones can be replayed. So over a third of the weight must agree |

**The backlog after a pause.** The token buckets saw 12 s of honest frames arrive at once. A burst of 12 s for everyone was rejected: every peer is silent between
rounds, so 39 flooders could each save 600 frames for the start of a round. Credit now comes only from the reader's own pause, which a 2 s timer or a slow handler call reveals.
Devnet of 4, 100 ms period, one validator stopped for 12 s, both binaries side by side, three times:

| | Connections closed as floods | Counted again after, ms |
|---|---|---|
| df30b80 | 3, 3, 3 | 3,272, 3,225, 3,335 |
| With the credit | 0, 0, 0 | 586, 356, 142 |

A backlog that a stalled network causes earns no credit, because the reader cannot tell it from a peer that has saved up.

## Work that no limit counted

**TLS records.** The read rates counted frames and plaintext, and `crypto/tls` accepts 16 key updates per plaintext byte inside one `Read`.

| Option | Problem |
|---|---|
| Charge ciphertext to the byte rate | A key update has 27 bytes, so 1 MiB/s is still 39,000 key derivations a second |
| Compare ciphertext with plaintext | TLS reads ahead by tens of KiB, so each new connection would get over a thousand for free |
| **Pass TLS one record at a time, against a budget that each frame header renews** | Chosen. It needs a 2.5 KiB buffer per connection, so that a reveal still takes one system call |

Unused budget expires, or a peer could pack many frames into one record and spend the savings at once.

**Accepted sockets.** The handshake slots were taken on a new goroutine, and an eviction closed its socket on another. On one core the accept loop outran both.
It now takes the slot itself, and closes the evicted socket before the next accept. 256 handshakes and 256 outsiders were also all of the 512 files that the API leaves, so handshakes got 128.

**Refusals by retired members.** A third of any committee in a node's past could close its network for good.

| Option | Problem |
|---|---|
| Ignore refusals until the node has caught up | A real copy never catches up, because every member refuses it. It would take over at the original's next restart |
| Stop signing, and keep dialing | The same takeover, and then the original is refused |
| **Send only requests for history, avoid the refusing members, and weigh their refusals again under each committee** | Chosen. When the suspension ends every connection is closed, because the protocol resends only on a new one |
