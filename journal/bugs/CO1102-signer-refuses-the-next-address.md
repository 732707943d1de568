# CO1102: one start with a clock two days ahead kept a member with a signer out

- **State:** fixed
- **Found by:** a model that tested the core on the real programs
- **Test:** `TestAddressFromAFastClockIsReplacedAfterTheCorrection` (`internal/signer`)

**How it showed.** A node and its signer started once with a clock that was 48 h ahead. After the correction, the signer ended every session of the node, in 2 of 2 runs.

**Cause.** Each start signs an address record with a higher sequence number than the saved one, and the signer refused any number over a day ahead of its clock.

**Fix.** The signer stores the highest number that it has signed, and also admits its successor. That costs one sync for each new record. A signer that loses its data in that day refuses again.

A longer lead was rejected. A replacement for a compromised node takes its number from the clock, so the lead bounds how long the intruder's record outranks it.
