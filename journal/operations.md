# Operator tools and the devnet

Figures are from a shared 32-core AMD EPYC VM under heavy other load (load average 80 to 350), so wall times are upper bounds.

## Sharing cores among 120 validators

Each Go runtime assumes that it has every core. `oracle devnet --validators 120 --period 3s`, rounds 4 to 8, per
validator, from `/proc/PID/stat`, three alternating runs each:

| GOMAXPROCS | CPU per round (mean) | Threads (median) | RSS (median) |
|---|---|---|---|
| 32, the default | 110, 128, 108 ms | 38 | 45 to 47 MB |
| cores / nodes, here 1 | 72, 74, 75 ms | 7 | 39 to 41 MB |

The devnet divides the cores among validators. Gateways and the market keep the default, because there are few of them.
An earlier attempt at a load average of 1,000 gave 136 to 227 ms against 233 ms, which shows nothing.

## Stopping children

| Option | Problem |
|---|---|
| Signal handlers alone | Nothing runs after SIGKILL |
| `PR_SET_PDEATHSIG` | Linux only, and it fires when the starting *thread* exits, so all starts need one locked thread |
| Children watch the parent | Puts test logic into the node, and a paused child cannot act |
| A watchdog leads the process group (chosen) | One more process |

The watchdog is one line of `sh` that blocks on a pipe and then kills its group. One second after SIGKILL of a devnet with
161 nodes, none was alive. An orderly stop of 121 nodes takes 0.4 to 0.5 s.

`go run` dies of SIGTERM without forwarding it. Stopping whenever the parent exits would break `nohup oracle devnet &`, so the
devnet watches its parent only if its executable is in the go command's directories. Copying that executable into the devnet
directory proved unnecessary: the go command keeps it while it runs.

## Ports

Binding port 0 and closing it returns an ephemeral port, which another socket can take before the node starts or while it
restarts. Inherited listeners would break the manifest's `command`. Neither was built. The devnet takes blocks of 64 ports
below the ephemeral range, in random order, and holds each block by listening on its first port. Unlike a lock file, that needs
no shared directory and ends with the process. A resumed devnet whose ports are taken signs new address records with a higher sequence.

## Time to the first round

The genesis time is set so that round 1 is sampled 2.5 s + 5 ms x validators^2 / cores after the start, whatever the period.
The first verified round, with 400 of 400 pairs priced, appears after 2.5 s with 7 validators, and after 5.2 to 6.1 s with
120. On a saturated machine it counted as few as 99 of 120 members.

The devnet's client first listed every node, and subscribed at once. It failed over while the gateway was starting, and
with 36 validators paused it reported a stall although rounds were publishing. It now waits for the gateway's listener, and
lists 8 validators spread over the IDs.

## Where state lives

- Only `init` and generation of a new home create a log. If loading created one, a wiped member would claim an intact log and could vote twice.
- Approvals are in `admin/`, with their whole documents, not in `data/`. A wipe must not drop one, and a rollback must not revive a
  revoked one. Stale ones are pruned only when the set is full, because a node that is catching up takes live ones for stale.
- A socket address holds about 100 bytes. Abstract sockets have no permissions, `chdir` affects the whole process, and
  `/proc/self/fd` is Linux only. A long path goes through a symbolic link that exists only during `bind` or `connect`.

## The same hash everywhere

Members and pairs are sorted after normalization. TOML allows a time without an offset, which the decoder reads in the local
zone, so two operators would get different network IDs from one file: it is rejected. A duration is a struct, because the decoder stores
`period = 30` in an integer type as 30 ns.

190 saved forms of the network file, a member record, the genesis, the configuration and a proposal were tried (byte order marks,
line ends, quoted numbers and so on). 82 gave the same result, 107 an error, and one another result: `genesis_time_ms` in
seconds, which is a valid but different network, and `genesis verify` shows its date in 1970.

| Command | 4 members | 120 | 1,000 |
|---|---|---|---|
| `genesis assemble`, one core, 400 pairs | 0.03 s | 0.50 s | 3.6 s |
| `genesis verify`, one core | 0.02 s | 0.23 s | 1.7 s |
| `committee propose` (40 replaced), `approve` | | 0.17 s, 0.31 s | |
| `doctor`, on a running node | 0.53 s | 0.59 s | |

Pairings dominate. `assemble` checks each proof twice, so that an error names the record's file.

## Testing the manual

`test/operations` extracts the code blocks from `docs/guides/operations.md` and runs them, with one working directory per operator. It
approves with the bare quorum, not unanimously, and so found that a member which had not approved a change exited: the store
demanded the pending document before the replica had fetched it.

With `oracle devnet --validators 120 --standbys 40 --period 3s --epoch-rounds 5`, 81 members approved the replacement of 40 by
`oracle committee`. Rounds 1 to 13, with the handover in round 10, each counted 120 of 120 members, and all 40 reported `retired`.

## Release

Archives are static, and blst selects ADX at run time. The amd64 archive and a `go install` binary both ran the devnet outside the
checkout. Under QEMU, the amd64 binary generated keys on a CPU without ADX (Nehalem), and the arm64 binary verified and signed
the resulting record. The systemd unit passes `systemd-analyze verify` apart from the missing binary, and has not run under systemd.

## Recovery commands

| Decision | Rejected | Why |
|---|---|---|
| The override of lost votes is a file in `data/`, which the next start removes | A flag of `oracle node`, or a configuration key | It would stay in the unit, and silently apply to the next lost disk |
| It needs a stopped node and the number of its newest round | `--yes` | The round is what the operators must agree on, and a node that skipped `oracle restore` fails the check |
| `oracle restore` appends verified rounds to a stopped node | Copying a gateway's `rounds/` | The files have checksums, and no start verifies their certificates |
| `doctor` fails for a stopped node or an observer once the network has launched | A warning | A script that wraps `doctor` reported a dead validator as healthy |

## Correlated vendors

Reports name no vendor, so `oracle members` infers groups from the verified reveals: one bit per member, round and pair for an abstention or a frozen report, and
a Jaccard overlap of a half. It runs in the client, so it costs a validator only 20 transcripts and needs no trust.

With 4 of 10 vendors frozen under 120 members, it found one group of 34 members, and a spare weight of 3. It cannot split that group by vendor, because all of them
failed at once. The first version also listed two members that had abstained on 380 pairs in one round, so a group now needs three rounds. A healthy run lists none.
The whole command took 0.3 to 0.6 s at a load average of 200, and 2.2 s once during the freeze, which I did not trace.

## The upgrade to peer protocol 2

`go test ./test/operations -run Upgrade -args -previous-binary PATH` starts a devnet with the binary of df30b80, and kills its four validators after
1 to 5 log writes of a round. Their logs held 0 to 23 votes. Two then restart on each release, or three on the old one, and the rest follow one by one. The old gateway
and the old client verified the later rounds every time, and no node held evidence.

A restart of 7 validators, 0.9 s apart at a period of 5 s, skipped no round; one round counted 6 members. A plain restart reached `active` in 177 to 212 ms, at a load average of 140.

All five runbook tests that depend on the new recovery rules failed on the old ones, as they should: for example, wiped validators started a second chain.
