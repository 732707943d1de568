# CL72: a command prints the fork error twice

- **State:** open. After a fork, each reading command prints its error twice
- **Found by:** an independent tester (a model)
- **Test:** none yet

`runWithClient` joins the error of the read with that of `CompleteForkChecks`, which is the same fork. There was no time for a fix or a test.
