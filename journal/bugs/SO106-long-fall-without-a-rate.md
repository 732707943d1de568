# SO106: a long fall of a quote without a rate is ignored

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestLongFallOfAQuoteWithoutARateSupersedesFrozenBooks` (`internal/feed`)

The rest of SO93: 100 for 90. A fall of over 16 moves evicted its own start, and an unknown start counted as no move. It now counts as one.
