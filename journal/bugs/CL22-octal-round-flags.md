# CL22: Round flags with a leading zero were octal

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRoundFlagsAreDecimal` (`internal/cli`)

**Symptom.** `--round 012` printed round 10 with status 0 (`clients/padded_round_flag_is_octal`).

**Cause.** The flag library infers the base.

**Fix.** Rounds and counts use one decimal flag type. `0x10` is now an error.
