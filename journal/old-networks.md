# Repair and checkpoints on a network that is over 14 days old

Every test launched a new network, and a review that launched an old one found that joining, exporting and repairing failed. `test/operations` now runs both.

## Repair trusted retired keys

Repair checked the parent and the certificate. Keys that retired 30 days ago could therefore replace a damaged round, and the scrub then raised the fork alarm.
Only the hash in the next intact round authenticates an old one.

| Option | Verdict |
|---|---|
| Check the child only if it is intact | A run of two rounds defeats it |
| Repair backwards, as the review proposed | A record holds each pair's last priced round, which derives from its parent. Peers also answer forwards, with a length that the requester does not know |
| Accept unexpired committees at once | Old runs still need a second mechanism |
| Fetch twice: hashes first, then rounds | Twice the traffic, and peers limit repeated heights to 4 KB/s each |
| Stage in a temporary segment directory until the run links | Kept. It reuses the segment code, and costs the run's size in disk space |

A gateway takes a run from one upstream. Otherwise a forged first batch would make every honest continuation fail, in the same order forever. A validator stays with a peer until it
fails or is slow, because few may hold old rounds.

A lost committee used to drop the rounds of its whole term, which could expire the root of trust. The newest round names the document by hash, so the store keeps the tip and the node fetches it.

## Audit bundles

A bundle needs the handovers since genesis, which a node that started from a checkpoint lacked. An anchor at the auditor's checkpoint fixes the export, and the SDK has it as a fallback.
It does not help a client whose checkpoint is a little older than the gateway's, nor a released SDK, and the early handovers would vanish with the founders' disks. So gateways and `oracle restore`
also backfill them, newest first. Each committee names its predecessor by hash, so retired keys can introduce none. A validator does not backfill: peers serve rounds by height, and a checkpoint has only round numbers.

## What the old network showed

Recovery from a fork failed. The manual restarted the discarded branch before the kept one had resolved its alarm. An empty node now needs a checkpoint, and no alarmed node gives one. The steps are reordered.

## Unpriced pairs at a gateway

A closed market and an outage of every vendor look the same in a round. A gateway could guess from a pair's history, and would then hide an outage that starts on a Friday.
It alerts for each pair instead, and the venue mutes its closed markets by label.
