# SO76: one stalled entry makes the timestamps of a cache event times for good

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestTimestampsOfACacheDoNotRenewAlternatingReplicas` (`internal/feed`)

One entry that kept its timestamp for 30 s proved event times for its whole source, so SO1 returned. Two changes: a polled timestamp no longer dates an order, which deletes an exception; and a constant book that gets the timestamp of another update disproves event times for 4 minutes. The first version of that check depended on the order of the entries. It passed the test, and failed the script.
