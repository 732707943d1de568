# SO266: a step that a wide book showed late hid its later fall

- **State:** fixed
- **Found by:** a developer (a model), while writing the test of SO260
- **Test:** `TestLateStepOfAWideBookHidesNoLaterFall` (`internal/feed`)

**Symptom.** Two streams step from 95 to 100 and freeze. A wide book follows 250 ms later, or at its next poll, and then falls to 98.2. The price stayed 100. It was shown only in virtual time.

**Cause.** The fall was measured from the wide book at the time of the others' step, which was still 95.

**Fix.** After such a step, it is also measured from each later move of the wide book. That only adds abstentions.
