# Tests replaced with endorsements and linked orphans

| Test | Change | Reason |
|---|---|---|
| `TestNodeThatLostAServedRoundIsNotRecoveredByItsUncertifiedBase` (`internal/protocol/replica`) | It also drops `base_votes`. Its assertions are unchanged | It needs a base that stays uncertified. `TestServedRoundOutlastsTheOnlyDiskWithItsCertificate` has the same fault with those messages |
| `TestTruncationDeletesNothingThatAReadErrorHides` (`internal/store`) | Replaced by `TestTruncationSucceedsAndDeletesNothingThatAFaultHides` | It required that the truncation fails, which was KN18. The new test requires the same orphans, and their transcripts, after the same read errors, and adds archives and a full disk |
