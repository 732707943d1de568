# SO3: a polled update that is 45 s old votes

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestPolledUpdatesThatAre45SecondsOldSetNoPrice` (`internal/feed`)

The poll interval was subtracted from every age. Only proven event times get that allowance now, and the timestamp of a response is tested at each poll. A cache of over 30 s needs `max_age`.
