# OP101: the override accepted a gateway whose disk hung before the last rounds

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOverrideIsRefusedWhileAURLIsWritingALaterRound` (`internal/node`)

**How it showed.** `operator/override_accepts_hung_gateway`: a gateway hung in the write of round 4, with later rounds in its stream buffers. The override after round 4 accepted its URL, and the chain forked when the disk resumed.

**Cause.** The fix of [KE16](KE16-override-drops-a-round.md) took `unwritten_round` for the newest round received, but it is the first blocked one.

**Fix.** Any `unwritten_round` refuses the override.

**Cost.** A node that is still catching up can refuse it too, until it has finished.
