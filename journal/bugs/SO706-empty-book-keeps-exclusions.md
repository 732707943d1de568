# SO706: a vendor with an empty book kept the exclusions of a crash

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestSourceThatTookNoSideKeepsNoExclusion` (`internal/feed`)

**Symptom.** Four vendors that a crash had excluded stayed `unconfirmed` once they agreed, because a fifth listed the symbol without a price.

**Cause.** They had to outvote the missing source, and excluded sources had no vote.

**Fix.** They have one if all priced sources agree, and no missing source was part of the conflict.
