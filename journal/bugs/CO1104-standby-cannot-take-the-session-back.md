# CO1104: a cut-off standby kept the session while the quorum needed its member

- **State:** fixed
- **Found by:** a model that tested the core on the real programs
- **Test:** `TestStandbyOfANeededMemberReplacesAnUnhealthyNode` (`internal/node`)

**How it showed.** One member of four was down, and a standby reached only its signer. It got the session when the active node restarted. The healthy node never took it back, and the chain halted, in 3 of 3 runs.

**Cause.** A standby took over only once it had recovered, which takes the answers of a quorum. It runs with a random key, so its own member does not count there.

**Fix.** A standby that has not recovered within the usual timeout of a start also counts as ready, provided that it is neither behind nor fetching rounds. A quorum with its own member must still have answered its probe. The new session is fenced, and recovers as any start does.

The first fix changed only the takeover. A rerun of CO1103's script then showed that such a standby was still never reported as ready.
