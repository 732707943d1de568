# SO78: a frozen book that is first polled after an outlier outvotes a fall

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFrozenBookThatFollowsAnOutlierOutvotesNoFall` (`internal/feed`)

100 for 80, for one round. An order that is itself a large step confirms nothing, but a poll dates the order at the start of the previous poll, and the outlier at its end, so the step was missed. An order that reverses a step by over 2% now confirms nothing either.
