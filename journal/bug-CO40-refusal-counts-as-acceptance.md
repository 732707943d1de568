# CO40: a refused copy still takes over on slow links

- **State:** open. A refused copy of a validator can take over when the original restarts.
- **Found by:** an independent tester (a model)
- **Test:** none yet

With 100 ms of delay, no checkpoint, and at most a third of the other genesis weight running, a copy took over when the original restarted. `wasAccepted` in `internal/node/connectivity.go` is set before the refusal arrives. There was no time for a fix.
