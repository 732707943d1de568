# SO140: a skipped move of under 50 bps adds to an earlier distance

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestTimestampsThatWereAheadHideNoFall` (`internal/feed`)

The rest of SO111: 100 for 99.16. The only live book was 37 bps from the frozen ones, and its skipped entries fell by 48 bps more. A skipped entry now counts from 20 bps, like any move.
