# SO28: past outliers let wide books set a price

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestPastOutliersLetNoWideBooksSetAPrice` (`internal/feed`)

Three past outliers counted as a crash: 99.055 for 100. They still count, but the bound of KE4 now applies to such a crash.
