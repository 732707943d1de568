# CO9, OP7: a network did not launch with `storage.data_directory`

- **State:** fixed
- **Found by:** two independent testers (models)
- **Test:** `TestInitialLogMovesToTheConfiguredDataDirectoryOnce` (`internal/home`)

**How it showed.** `core/launch_with_data_directory_halts` and `operator/launch_with_changed_data_directory`: two of four members reported lost votes before round 1.

**Cause.** `init` wrote the log to `data/`, and the configured directory had none.

**Fix.** The first start moves the unused log there. It also deletes it if the operator has copied it, or a later loss of the disk would find it again.
A log of an earlier `init` is not moved: that release left it in place while the member voted.

**Cost.** None.
