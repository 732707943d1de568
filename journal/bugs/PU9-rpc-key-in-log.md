# PU9: The key in an RPC URL reached the log

- **State:** fixed
- **Found by:** an independent tester (a model), with a proxy that imitates EVM nodes
- **Test:** `TestNoErrorRepeatsASecretOfTheURL` (`relay/internal/ethnode`), `TestMistakesGetAnErrorThatNamesTheCause` (`relay/internal/cli`)

**Symptom.** A redirect and an error page repeated the path (`public/rpc_key_in_log`).

**Cause.** Only the request's own URL was hidden. The relayer also lacked the node's other protections.

**Fix.** The transport follows no redirect, passes on no error page, removes the URL's parts from JSON-RPC and network errors, bounds a response, and closes silent connections. As in a node, the log has a queue, SIGPIPE and SIGHUP end nothing, and package `log` is silent.

**Cost.** An error page is reduced to its status.
