# ST605: idle connections stopped a node that had few file descriptors

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** `TestOpenFileLimitBelowTheReservedDescriptorsIsRefused`, `TestConnectionLimitLeavesFilesForTheNode` (`internal/api`)

**Symptom.** With a hard limit of 256 open files, a validator exits with "too many open files". It does not with 1,024.

**Cause.** `fitOpenFileLimit` gave the API a quarter of the limit even if the rest did not cover the 512 reserved descriptors. It also did not count the 96 refused and displaced connections of each of the two listeners.

**Fix.** It counts those connections, and the node refuses to start if fewer than 64 remain for the API. Scaling the handshakes and the outside peers was rejected, because their counts are what keeps outsiders from excluding a member.

**Cost.** By calculation, a node needs about 890 open files with 4 members, and about 1,150 with 120. So a hard limit of 1,024 no longer starts a node of 120 members. A limit that lowers `api.max_connections` lowers it by 192 more.

**Changed test.** `TestConnectionLimitLeavesFilesForTheNode` required 64 connections at a limit of 256, which was the bug. That limit must now be refused, and its other lowered values are 192 less.
