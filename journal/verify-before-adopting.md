# Verify before adopting

Whatever a node receives is verified against its tip before it is logged, stored or adopted. No message of a peer, and no unreadable old file, may stop a node.
[CO606](bugs/CO606-stale-seal-ballot-stops-validators.md) broke that rule.
A model then read every path on which the protocol loop returns an error, and every `panic` of the node.

## What is verified where

| Input | Check before it is logged or stored |
|---|---|
| The complete block of a seal | Its seal is final, each reveal opens its commit, and the built header passes `CheckParent` against the tip |
| Any other ballot | A quorum has signed it, and its header is stored, or passes `CheckParent` against a stored round with its results |
| A decided restart | `adoptBase` repeats `CheckParent` before it truncates, because the chain may have moved since the proof |
| A base's certificate, or endorsements | One pairing under the base's own committee |
| Synced rounds and jumps | Their links and certificates, and the checkpoint if their committee has retired or a restart before the checkpoint has superseded them |

## Exits

| Path | Before | Now |
|---|---|---|
| A base that does not extend its parent | Exit, after the parent's transcript was replaced | Refused (CO606) |
| The certificate of a damaged or pruned base | Exit | Logged ([CO610](bugs/CO610-certificate-of-an-unreadable-base.md)) |
| A retired committee's round contradicts the checkpoint | Exit | Dropped ([CO612](bugs/CO612-retired-keys-stop-a-lagging-validator.md)) |
| Both files of the current committee are lost | Exit, if the cache had evicted it | Served from the cache ([CO613](bugs/CO613-lost-committee-files-fail-an-append.md)) |
| A read error hides a dropped round or transcript, or its copy fills the disk | Exit at each start | The files are kept ([KN18](bugs/KN18-read-error-stops-a-truncation.md)) |
| A separate signer refuses an endorsement | It would have ended the session | The share is invalid, and the session continues |
| The checkpoint's own committee contradicts it | Exit | Unchanged. It takes a quorum of current keys or a wrong checkpoint, and the operator must choose |
| The root of trust has expired | Exit | Unchanged, as documented |
| A write fails | Exit | Unchanged. No message may follow a lost write |
| The base of a truncation becomes unreadable between the replica's read and the store's | Exit | Unchanged. The next start finds the damage first, and waits for its repair |

The only `panic` in the node's own protocol code follows a failure of the system's random source. This was a reading, and no proof that peers' messages cause no runtime panic. The simulator's attacks search for that.
