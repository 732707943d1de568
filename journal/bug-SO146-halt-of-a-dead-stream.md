# SO146: the halt of a dead stream blocks its vendor's other sources

- **State:** open. If a stream reports a halt and then fails for good, that vendor's other sources do not vote in the pair until a restart
- **Found by:** an independent tester (a model)
- **Test:** `TestHaltOutlastsTheFailureOfItsSource` (`internal/feed`)

The cost of SO125. Ending the halt at a later order of the other source was not tried.
