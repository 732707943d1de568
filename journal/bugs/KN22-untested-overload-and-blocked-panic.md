# KN22: a panic can block on a full standard error, and three overloads are untested

- **State:** open
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** None

**Symptom.** The runtime prints a panic itself, so [that output can block](../logging.md), and the process then does not exit to be restarted.

**Untested.** [A flood of urgent requests, TypeScript's soft memory bound, and its block of 0.3 s at 16,384 pairs](KE20-resource-exhaustion-and-hidden-rounds.md).

**Fix to try.** Send crash output to a file, and test each overload.
