# SO240: two halted vendors with dead streams confirm each other

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestTwoHaltedVendorsResumeOnlyBesideAThird` (`internal/feed`)

A regression of SO146. Four minutes after their streams failed, two post-only markets set the price, because neither rejected the other. If several vendors are halted, one without a halt must now have a recent quote. Found by reading, and shown in virtual time only.

**Cost.** If every vendor of a pair reports a halt and then loses its stream, the pair has no price until one stream returns or the validator restarts.
