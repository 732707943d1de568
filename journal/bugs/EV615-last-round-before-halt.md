# EV615: The last round before a halt was not relayed

- **State:** fixed
- **Found by:** an independent tester (a model), on separate processes
- **Test:** `TestLastRoundBeforeAHaltIsRelayedWhileTheVerifierAcceptsIt` (`relay/internal/relayer`)

**Symptom.** The adapter returned 104,481 for 73,097 (`contracts/last_round_before_halt_is_not_relayed`).

**Cause.** The relayer applied a client's limit of 17 s, although the verifier accepts a round for 47 s.

**Fix.** It reads `MAX_UPDATE_AGE`, and sends a round until 2 s before that age.

**Cost.** An update that misses its block then reverts, and pays for that.
