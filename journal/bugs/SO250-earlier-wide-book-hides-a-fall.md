# SO250: an earlier wide book hid a later fall

- **State:** fixed. The side history keeps every extreme.
- **Found by:** an independent tester (a model)
- **Test:** `TestFlickerAfterAFallDoesNotHideIt`

**Symptom.** The right book was 60/100.01 when two quiet ones froze at 100. Its narrow book at 85 was then outvoted for five rounds. The release has this bug.

**Cause.** The old midpoint counted as a dissent that the others' orders had outlasted.

**Fix.** A book that contained their price was no dissent.

**Failed attempt.** A flicker evicts that book's spread. Counting an unknown spread as wide ends that case, but lets one wrong vendor unprice quiet books for as long as it flickers (SO237).
Keeping the extremes of the evicted sides would tell them apart, and needs new fields in `quotes.bin`; that was not built.

The account above precedes [interval fusion](../interval-fusion.md), which the state describes.
