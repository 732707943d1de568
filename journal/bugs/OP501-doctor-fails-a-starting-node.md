# OP501: `oracle doctor` could fail a node that was starting

- **State:** fixed
- **Found by:** `TestUpgradeDuringARound`, which runs `doctor` repeatedly while the node starts
- **Test:** `TestCheckOfAListenAddressFailsNoStartingNode` (`internal/cli/doctor`)

**Symptom.** The node exited with `api.listen: bind: address already in use`.

**Cause.** If no node answered, `doctor` listened on each configured address for a moment, to see whether it was free.

**Fix.** It binds with `SO_REUSEADDR` and does not listen. On Linux that fails beside a listener, but excludes no other socket. With a `listen` added, the test fails within 40 ms.

**Rejected.** Dialing the address would miss an address that is not local, and a port that needs privileges. A retry in the node would delay the error of a real conflict.
