# OP202: a member that returned after an override halted the chain

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestBufferedMessagesOfADroppedBranchDoNotHaltAnOverride` (`internal/protocol/replica`)

**How it showed.** `override_halts_on_buffered_votes`: one of four members hung while the others certified two rounds, lost them and overrode. When it returned, all four stopped at the next seal height.

**Cause.** It buffered the dropped branch's messages for later heights, synced the new branch's round, and replayed them. A certificate names no parent, so it was valid there, but nobody could build its block.

**Fix.** A sync drops the buffers that hold messages of a closed connection. A member that has lost its log has closed its connection. To the agreement that is a loss of messages, which state requests repair.
A faulty member can discard only its own messages. The tester's script passes, with a hung disk and with a pause.

**Failed attempt.** Dropping a buffer when its connection closes also ended the halt. But the member then no longer completed a served round from its sockets, so an override could replace it ([OP201](OP201-override-beside-an-overdue-round.md)).

**Cost.** After a reconnection and a sync, a member may need a state request for that peer's early messages. That was not measured.
