# CO755: a round of a dropped branch made an intact validator with a correct checkpoint exit

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestOrphanThatContradictsTheCheckpointBlamesItsSender` (`internal/historysync`)

**How it showed.** A lagging gateway supplied a dropped branch before the peers answered. The validator exited, and advised to remove its data.

**Cause.** Every contradiction of the checkpoint by its own committee was fatal, although the checkpoint's restart explained this one.

**Fix.** The replica refuses such a header as an invalid answer.

**Cost.** None.
