# SO125: the failure of a stream ends its halt for the vendor's other sources

- **State:** fixed
- **Found by:** two independent testers (models), as a lead
- **Test:** `TestHaltOutlastsTheFailureOfItsSource` (`internal/feed`)

The rest of SO23. The state of the source replaced that of the quote, so a source that reports no halts voted again. A halt now stays until its source reports something else, or the validator restarts. Shown in virtual time only.
