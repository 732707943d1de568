# KE10: two books freeze at a price between two polls

- **State:** fixed
- **Found by:** earlier reviews of sampling (models)
- **Test:** `TestBooksThatFrozeAtATransientPriceDoNotOutvoteABusyOne` (`internal/feed`)

Two books that move first now need a further new order to outvote a live third. Costs are shared with the other final checks; see the file of KE4.
