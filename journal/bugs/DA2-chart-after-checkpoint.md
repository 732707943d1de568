# DA2: the chart is empty after a start from a checkpoint

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** "the chart and the changes start at a node's first round" (`sdk/typescript/test/dashboard`)

It was seen in Chromium, and has no script. A window that began before the first stored round got 410. The history and the base of the changes are now requested again from its `next_round`.
