# CO610: a validator exited when a base's certificate arrived while that round was unreadable

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestCertificateOfAnUnreadableBaseStopsNoValidator` (`internal/node`)

**How it showed.** `core/late_certificate_of_unreadable_base_exits`: one byte of an uncertified base was damaged, and the holder of its certificate returned. The validator exited with `stored data is damaged`. A pruned base did the same.

**Cause.** The driver treated each failure of `PutCertificate` as a failed write, although that call first reads the old round.

**Fix.** The driver logs the failure and continues. No vote depends on that certificate. The round is repaired from a peer, and the manifest lists it until its certificate is stored.

**Cost.** None.
