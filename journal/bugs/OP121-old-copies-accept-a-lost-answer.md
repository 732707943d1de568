# OP121: old copies accepted the answer of a member without its disk

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOldLogsOnAQuorumDoNotCountTheAnswerOfAMemberWithoutItsDisk` (`internal/protocol/replica`)

**How it showed.** `votes/old_copies_accept_uninformed_answer`: the fourth member started without its volume, or during an EIO, and three old copies forked 0.2 s later.

**Cause.** The wait of [KP3](KP3-old-copy-of-the-log.md) counted an answer with lost votes, whose height has gone back.

**Fix.** A possible backup counts no such answer.

**Cost.** If a third of the weight moves at once while another member has lost its votes, the operators must declare their moves.
