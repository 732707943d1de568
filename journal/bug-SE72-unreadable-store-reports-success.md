# SE72: offline commands report success while every round file is unreadable

- **State:** open. While all round files give EIO, the preview of `override-lost-votes` prints round 0, and `restore` exits with 0. No round is lost, and the override itself refuses
- **Found by:** an independent tester (a model)
- **Test:** none yet

A regression of 8d204fb, which lets the store open despite read errors. By the code, `ReadLatestHeader` in `internal/home/restore` lacks the `CheckDroppedTail` that the override has, and `FetchRounds` compares only heights, without reading back what it wrote. There was no time for a fix or a test.
