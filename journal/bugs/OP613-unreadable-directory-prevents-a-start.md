# OP613: an unreadable directory or address file prevented a start

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestUnreadableDirectoriesPreventNoStart` (`internal/store`), `TestUnreadableAddressFileIsKeptUntilItCanBeMerged` (`internal/p2p`)

**Symptom.** A read error on `addresses.json`, or on the directory `evidence`, `orphans`, `handovers` or `transcripts`, stopped the node at its start. The same error on a file in those directories did not.

**Cause.** Only the reads of files distinguished an I/O error. The address file was fatal on purpose, so that no save would replace an intact file (CO18).

**Fix.** An I/O error on such a directory is logged, and the reload every 10 s reads it again. Other errors, such as wrong permissions, still end the start. An unreadable address file is neither used nor replaced, and is merged once it can be read.

**Cost.** A validator still stops if it cannot write the transcript of a new round. If both address files are unreadable, the node knows only the addresses of the genesis file and its seeds, as with two damaged files.
