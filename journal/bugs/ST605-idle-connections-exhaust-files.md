# ST605: idle connections stop a node that has few file descriptors

- **State:** open
- **Found by:** an independent tester (a model), on real processes of 0.3.0
- **Test:** None yet

**Symptom.** With a hard limit of 256 open files, a validator exits with "too many open files". It does not with 1,024.

**Cause.** `fitOpenFileLimit` counts neither the pending refusals of each listener nor the peers' handshakes. Scaling those too is left to try.
