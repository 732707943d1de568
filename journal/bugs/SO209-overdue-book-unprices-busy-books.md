# SO209: one overdue book unprices busy books that overlap it

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOverdueBookLeavesBusyBooksPriced` (`internal/feed`)

Four busy books, 50 bps wide, rose by 35 bps beside a frozen one. Each still overlapped it, so none counted as a supporter. A book that was just updated now counts if both its sides are within 50 bps of the price.
