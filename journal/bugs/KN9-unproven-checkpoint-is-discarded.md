# KN9: a write discarded another process's checkpoint of the other branch

- **State:** fixed for shared files
- **Found by:** a model that compared the tests of two releases
- **Test:** `TestSaveKeepsTheUnprovenCheckpointOfAnotherProcess` (`client`)

**Symptom.** Two processes shared a file, and followed two branches. If no endpoint supplied a proof within 1 s, the later header replaced the other, and no alarm followed.

**Fix.** A write keeps that header until an endpoint has related it to the client's own, and is repeated. It also compares again if the file has changed before it holds the lock.

**Not restored.** A branch that only retired keys have signed raises no alarm, since [leaked keys](KP11-retired-keys-raise-alarm.md) would stop every client. The client refuses that branch.
The postponed checks of release 0.2.2 are completed by that release, as its upgrade steps say.

**Cost.** While no endpoint has the proof, the file does not advance, and `OnCheckpointError` reports that.
