# Tests replaced with the fixes to the store's files

| Replaced test | Why it was wrong | Successor, with the same fault |
|---|---|---|
| `TestUnreadableAddressFileIsNotReplaced` (`internal/p2p`) | It required a failed start, against the promise that only a fork file or foreign data prevents one ([OP613](bugs/OP613-unreadable-directory-prevents-a-start.md)) | `TestUnreadableAddressFileIsKeptUntilItCanBeMerged`: the file is still not replaced, and its addresses are used once it is readable |
| `TestConflictingVotesAreVerifiedAfterTheRound` (`internal/protocol/replica`) | It required that evidence waits for its round, which a crash could precede ([KN5](bugs/KN5-validator-loses-evidence-and-transcripts.md)) | `TestConflictingVotesAreOutputBeforeTheRoundEnds`: the protocol loop still verifies nothing, and a forged pair still gives no evidence. `TestValidConflictsAreStoredWithoutARound` (`internal/node`) covers the verification |
| `TestConnectionLimitLeavesFilesForTheNode` (`internal/api`), at a limit of 256 | It required 64 connections with descriptors that the node needs ([ST605](bugs/ST605-idle-connections-exhaust-files.md)) | `TestOpenFileLimitBelowTheReservedDescriptorsIsRefused`. The other lowered limits are 192 less |
