# SO122: a step of the whole market hides a later move of the only right book

- **State:** fixed
- **Found by:** the property tests
- **Test:** `TestCommonStepHidesNoLaterMoveOfTheRightBook` (`internal/feed`)

Errors of 50 to 90 bps. The rule of SO62 compared the right book with its state at the frozen book's last order. That date is a lower bound, so it preceded a step that both had made, or was unknown for a repeated first book. The rule now also compares with the state after that step or first observation. Shown in virtual time only.

| Failed attempt | Safe healthy pairs priced, against a floor of 99.9% |
|---|--:|
| A repetition of a book that is 4 minutes old is no second vendor | 99.58% |
| Compare with every state since the last order | 99.81% |
