# DA3: a chart is shown under another pair's name

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "a chart is never shown under another pair's name" (`sdk/typescript/test/dashboard`)

It was seen in Chromium, and has no script. While a held round loaded, the heading followed the selection and the history did not. A history now names its pair, and is drawn only for it.
