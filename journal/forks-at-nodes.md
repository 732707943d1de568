# What a node does about a fork

A forked devnet raised no alarm at its gateway. Only a round that the SDK had accepted reached the store's conflict check, and the SDK rejected the
other branch as unverifiable. A branch that is behind sent nothing at all.

- **One call, on unverified input.** `Store.RecordFork` compares a header with the first stored round from its number on. That one comparison finds
  every contradiction that two headers can prove, at any heights. Validators and gateways use it alike.
- **The gateway asks.** It fetches the newest round that both chains cover, outside the SDK. If the upstream's branch has handed over to a committee that the
  stored chain does not know, bisection finds the divergence in about 20 requests.
- **Refuse latest values, keep history.** Serving on with only a metric would give two values for one round. Stopping the process would hide the proof
  and the history from which other nodes restore.
- **Who may raise it.** The alarm is a denial of service if retired keys can raise it. So the signing committee must be the stored chain's for that round or
  height, and active within the 14 days for which clients trust a checkpoint.
- **Resolved files stay.** Deleting one would let any upstream raise the same alarm again.

## A wiped gateway

It was fresh once it had the round of every upstream that answered, which fails if they all lag. Waiting for every configured upstream fails with one
upstream too, and never ends with a dead one. It now also needs the round that was scheduled last before its start, since it cannot have served a later
one, apart from clock error. Adding the tolerated skew would close that gap, and mark every restart stale for 15 s more; not done. In a halt a restarted
gateway stays `syncing`, and serves its last round as stale.

## Review of the store

| Finding | Change |
|---|---|
| Every start removed all of `DATA/tmp`, also in a data directory such as a home directory | Only the store's own files are removed |
| Files restored from two branches were each intact, and were served as one chain | The scrub compares neighbors and records a fork. The search for a handover could loop forever there, and now ends |
| Each listing of damage read a whole damaged run again, so repairing a lost file was quadratic, and a scrape of `/metrics` could start it | An entry moves to the start of its run |
| A committee copy was renamed before it was synced | Synced first |
| A pair that was listed again forgot its earlier last price | The API searches earlier listings |
| A gateway could replace a durable transcript with an unsynced copy | It keeps the first |

Left: a failed `fdatasync` stops the node, but after a restart without a reboot the page cache can still hold the record, which then counts as durable. A committee
whose two copies are lost while the node runs is found by the next scrub, not by a read.

A second review closed the first of these: `disk.WriteSynced` overwrites data whose sync failed with zeros, which covers the log too. Rewriting the tail at each start
needs the unknown length of the last batch, and `POSIX_FADV_DONTNEED` is only advice; neither was tried. The test injects the error, so no failing device was used.
Left: a process that is killed before it handles the failure.

It also found that a fresh checkpoint lifted the age limit for an old store, which then caught up under long-retired keys. The node now refuses to start.
Verifying the gap backwards from the checkpoint by parent hashes would keep the history, but needs a store with gaps.
