# KN27: the two rounds next to a restart settle no order

- **State:** partly fixed. After a relayer has submitted a restart, `provePriceAfter` refuses its base, and its first round for times up to the restart's sample time.
- **Found by:** a model, by reading
- **Test:** `TestKnownCertifiedBaseSettlesNoOrderAfterItsRestart` (`relay/internal/contract`)

**Symptom.** Such an order reverts with `UnknownRound`, and must time out. No wrong price is returned.

**Cause.** The history marks a base's leaf whether or not the base has a certificate, and `submitAncestor` takes none. A time in the gap before the first round may already have had a dropped round as its answer.

**Attempts.** [EV603](EV603-rounds-after-restart-refused.md) has reduced the refused range to these two rounds. Accepting a base with its own certificate was not built: its committee can have retired,
and retired keys must sign no price, so that needs both the leaf and the certificate, in a contract that is near the size limit. Accepting the gap would give a trader two answers.
