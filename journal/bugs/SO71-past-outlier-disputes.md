# SO71: a past outlier of a healthy vendor unprices its pair for good

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestPastOutlierDisputesNoHealthyVendor` (`internal/feed`)

Beside a vendor that lists another asset, the return from the outlier explained their distance as a change of unit, and jumps never expire. A jump that is reverted within a minute is now dropped with its return. A later return is kept, because a crash followed by a change of unit has the same sum (SO8).
