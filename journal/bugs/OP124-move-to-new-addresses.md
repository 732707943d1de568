# OP124: the manual omitted the seeds for a move of all validators

- **State:** fixed in the manual
- **Found by:** an independent tester (a model)
- **Test:** `TestOneSeedReconnectsMembersThatAllChangedTheirAddress` (`test/operations`), which fails without the seed

**How it showed.** `votes/move_to_new_addresses_halts`: every running validator moved to a new address, and all dialed the old ones. No log was lost.

**Cause.** A node can announce its address only to a peer whose address it knows.

**Fix.** "Move hosts" now says to list one renewed `member.json` in `peer.seeds`. The script first omits that step, so it still fails.

**Cost.** None.
