# SO212: a wrong vendor of a rate makes right quotes count as dispersed

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestQuotesWithoutARateCauseNoDispersion` (`internal/feed`)

The rest of SO200. The wrong vendor also unpriced a rate, and two right books were converted at its quote. The other right vendors then rejected two. A quote without a rate no longer counts, and a rejection must exceed the widths of different rates.
