# SE40: the repair of a run's prefix hides its repaired suffix

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRepairOfAPrefixHidesNoRepairedSuffix` (`internal/store`)

`prefix_repair_hides_repaired_suffix` showed a regression of the fix for SE3. After two round files were lost, the suffix was written behind a hole in an earlier file of the same record size. The files that the prefix then created hid it. A record that would leave a hole now starts a new file.
