# CL1041: TypeScript's `checkAge` ignored the fork alarm

- **State:** fixed
- **Found by:** an independent tester (a model), by reading
- **Test:** "checkAge of an earlier snapshot throws the fork" (`sdk/typescript/test/forks.test.ts`)

**Symptom.** The README's engine guards each liquidation with `checkAge`, so it could finish a round after its client had proven a fork. Go's `CheckAge` fails then.

**Cause.** Only the methods that return a current value checked the alarm.

**Fix.** `checkAge` checks it, and those methods call `checkAge`.
