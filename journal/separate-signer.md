# A separate signer, and a standby

**Problem.** The key sat in the process that parses the messages of peers and vendors, and a failed host took its member out until an operator acted.
The goals were: no conflicting signature even from a faulty node, a takeover within 3 s or one round, and under 10 ms more price age on a LAN.

All figures are from a shared 32-core machine with a load average of 20 to 110, on loopback, with a disk that syncs in about 0.3 ms when idle.
No real LAN was available, and the kernel has no `netem`.

## Where the boundary lies

| Option | Why it lost or won |
|---|---|
| Run `signing.State` in the signer | The signer could enforce locks and the reveal rule. But it would parse and verify every entry and certificate, which is the code that the key should be away from, and each of them would cross the LAN |
| One session owns each instance, and the signer has no voting rules (the first proposal) | It stops mistakes, not a faulty node |
| **Keep `chain.Signer`, and parse each message in the signer** | No change in `internal/protocol`. The signer encodes what it has parsed again, and compares the bytes. It checks everything that needs no certificate, which includes the whole definition of evidence |

`chain.Signer` has no error result. A failed request returns a zero signature and ends the session, and the driver checks that before it performs an output.
The alternative, an error at three call sites in the safety packages, would have given the machine a half-signed state that it then had to recover from.
Dropping the machine reuses the path of a crash, which the simulator already searches.

The peer certificate was self-signed, which is a signature on arbitrary bytes. No peer checks the issuer, so a constant key now issues it.
The signer's own TLS key is not the member's, because an active node can get any TLS handshake signed with that one.

## Bounded history

A single high-water mark over (incarnation, height) was my first idea, and is wrong twice. A member that has voted in a restart returns to the lower incarnation if that certifies a later round.
And a restart can truncate the chain, so the higher incarnation has lower heights. The history therefore keeps 64 instances, and a staircase of up to 8 floors for what it has dropped.
`TestHonestChainContinuesAfterRestarts` has both cases.

## The ledger's syncs

The first version synced each signature (`variants/signer-sync-per-signature.patch`). That put four signatures of two syncs each between the sample and the price.
Now the ledger holds only the reserved heights, and the node asks for the reservation at the pulse. A restarted signer refuses all of them, which costs nothing: the next session is fenced through every round that has pulsed.
Reserving further ahead without the node's request would cost a round after each restart of the signer, because the node would not know that it is refused.

`TestMeasurePriceAgeWithSigners` runs two networks of 4 validators side by side at 1 s. In one, every member has a signer behind TLS. Each figure is the median of 30 rounds, in ms.

| Design | Pairs | Load | Inside | Separate | Added |
|---|--:|--:|---|---|---|
| Sync per signature | 400 | 80-110 | 71.6, 78.3, 53.3 | 88.4, 87.0, 69.2 | 16.8, 8.6, 16.0 |
| Sync per signature | 4,000 | 80-110 | 164.0, 169.9, 104.5 | 174.7, 176.0, 118.3 | 10.7, 6.0, 13.8 |
| Reservation | 400 | 55-85 | 68.6, 14.7, 13.0 | 74.9, 16.9, 14.6 | 6.3, 2.2, 1.7 |
| Reservation | 4,000 | 35-55 | 39.6, 31.0, 49.8 | 39.9, 33.2, 54.5 | 0.3, 2.1, 4.6 |

After the closure had added a fifth signature, a run at 400 pairs and a load of 21 to 35 gave 38.7, 27.9 and 26.4 inside, and 43.1, 29.8 and 28.0 with signers.
The load fell between the two designs, so the table overstates the gain. `BenchmarkRequest` isolates it: a commit takes 0.76 to 0.82 ms with a sync of the ledger, and 0.11 to 0.12 ms without.
A vote takes 0.45 ms, against 0.20 ms inside the node. The p90 added up to 26 ms in the most loaded run, and under 3 ms in the two quiet ones.

## Across a LAN's round trip

A veth pair has no delay without `netem`, so `-signer-delay` puts the tests' proxy before each signer, and the test prints the round trip that it measures through it. Go's timers round up to a millisecond, so the proxy ends its wait with `nanosleep`.
The proxy emulates no bandwidth. All nodes, signers and proxies shared 3 cores. Each figure is the median of 30 rounds, in ms.

| Networks | Pairs | Round trip | Load | Inside | Separate | Mean added |
|---|--:|--:|--:|---|---|--:|
| Side by side | 400 | 0.83 | 35 | 44.9, 46.0, 42.9 | 57.2, 54.5, 52.7 | 10.2 |
| Side by side | 4,000 | 0.80 | 93 | 107.0, 108.8, 114.7 | 117.9, 126.4, 123.3 | 12.4 |
| One at a time | 400 | 0.41 | 62 | 33.9, 30.7, 29.6 | 36.5, 33.7, 34.3 | 3.4 |
| One at a time | 400 | 0.68 | 18 | 30.8, 29.5, 30.1 | 34.5, 34.6, 35.8 | 4.8 |
| One at a time | 4,000 | 0.42 | 25 | 73.2, 65.2, 67.8 | 78.7, 83.5, 77.2 | 11.0 |
| One at a time | 4,000 | 0.64 | 15 | 72.6, 69.6, 66.2 | 68.7, 66.1, 63.3 | -3.5 |

Side by side, the two networks competed for the cores, which raised both and missed the 10 ms. One at a time, 400 pairs meet it, with p90s that rose by 0.4 to 6.5 ms.
At 4,000 pairs the two runs differ by more than the target, so they neither meet nor refute it.

The unit `oracle-signer.service` passes `systemd-analyze verify`. In the Debian package's root, its `ExecStart` ran as its user and signed rounds, over TLS and over the Unix socket.
The socket refused the user `oracle` until that joined the signer's group, which the manual had not said. No systemd ran, so the unit's sandbox is untested.

## The record of the price vote

That record holds every reveal, and is synced before the vote is sent. Four validators hide its cost, so `BenchmarkRequest` builds it for 120 members. Three runs each, in ms:

| Pairs | Size | Local | Sent whole | Reveals sent ahead | Whole, on 1 Gbit/s (calculated) |
|--:|--:|---|---|---|--:|
| 400 | 0.34 MB | 0.32-0.40 | 1.07-1.11 | 0.68-0.75 | +2.7 |
| 4,000 | 3.4 MB | 1.94-2.07 | 7.23-7.39 | 2.86-3.10 | +27 |

So the node sends each reveal when it arrives, in batches of at least 64 KiB, and the write names it by ID. The signer only concatenates bytes.
The column assumes that all batches have arrived. In a real round, up to 64 KiB remain, and the write waits for at most one batch of 256 KiB.

## The standby

| Option | Why it lost or won |
|---|---|
| Follow the active node's API, as a gateway does | It shows nothing about the standby's own links, and fails with the active node |
| **An observer with a random key** | The replica already has that role. The standby measures its own connectivity, so an outage of the whole network changes no role. It costs each validator one more connection per standby, and the uncoded reveals of the rounds that it serves |
| Continue in the middle of the round, unfenced (the second proposal) | It saves at most the round in progress, and needs the signer to hold the fence. Seal records are no longer synced, so the log could not support it |

Peers pinged the old connection for 2 s before they accepted a new process, and an active node that is cut off only from its signer would have answered, so the standby would have been refused as a duplicate.
The session of a `hello` now has the signer's process in its upper half and a counter in its lower, and a later session wins at once. The wire format is unchanged.
A persistent signer ID was rejected: a copied signer would then replace the original. A restarted signer waits 2 s instead, until every running node has noticed.

I first left approvals in each node's home. A takeover then withdrew an approval, or brought back a revoked one. The signer now stores both files.

### Rounds that the member misses

`TestFailoverAtEveryRequestOfARound` drives real replicas and a real signer on a virtual clock, with a delay of 50 ms. It fails the node at each of a round's requests, with 4 members and with 3, where every round needs the member.

| Fault | At 1 s | At 30 s |
|---|---|---|
| Lost response, or a request that arrives after the takeover | 1-2 | 0-1 |
| Crash or rollback of the signer | 2-3 | 0-1 |

`TestStandbyTakesOver` uses processes, at a random phase. These are the missed rounds at 1 s, by the round trip between members:

| Fault of the active node | Loopback | 100 ms | 200 ms | 250 ms |
|---|---|---|---|---|
| Stop | 0-1 | 1 | 1-2 | 1-2 |
| Kill | 1 | 1-2 | 2 | 2-3 |
| Pause | 1 | 2 | 2-3 | 3 |
| Cut from the signer | 1-2 | 2 | 2 | 3 |
| Cut from the peers | 1 | 1 | 2-3 | 2-3 |

Each cell has 3 takeovers, and 6 from 200 ms on.

At 10 s on loopback, none of 15 takeovers missed a round, before the changes below.

My first probe of the peers (a ping after 400 ms, unhealthy after 1 s) missed 4, 3 and 3 rounds at 250 ms, which is over the limit. I had counted the standby's own probe as free.
That probe is a second confirmation, so the first can be shorter: 250 and 650 ms. It costs up to 4 pings a second per member, only on a node with a standby.
That alone helped at 100 ms (3, 2, 2 to 2, 1, 1), and not at 250 ms (five of 9 takeovers missed 4 rounds). A standby of an unhealthy node now also sends its heartbeats every 20 ms, which gave the table.
At 250 ms there is no margin left: the new node's connections and fence take five round trips. Only connections that the standby opens in advance would shorten that.

## Not measured

- A committee of 120 with standbys. At 4,000 pairs and 1 s, each standby downloads about 27 Mbit/s of uncoded reveals from some validator. Fetching from its own active node first would avoid that.
- A takeover for a hung disk or a node that is behind. The lease's part has a test, and the node's measurement of those two states has none.
