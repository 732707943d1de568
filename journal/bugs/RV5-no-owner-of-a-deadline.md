# RV5: no component owns a round's deadline

- **State:** open. The waits of one round now have one limit (CO100, CO130), but those of consecutive rounds and views still add up.
- **Found by:** a design review (a model), by reading
- **Test:** the expected failures of CO120, CO312, KP7 and KP15

**Cause.** Each wait was a duration from the start of its own height, so one fix could cause the next late round.

**Attempts.** One limit now covers the waits for commits and reveals, which fixed [CO100](CO100-waits-add-up.md) and [CO130](CO130-three-waits-miss-the-deadline.md).
It does not cover failed views or a backlog ([SC2](SC2-backlog-under-attack.md)), or the waits before an epoch boundary ([CO312](CO312-waits-before-an-epoch-boundary.md)). CO120 and KP7 would need longer waits.
