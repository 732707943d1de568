# CO62: a refused copy took the joining members, and replaced its running original

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestRefusedProcessYieldsANewPeerToTheOriginal` (`internal/p2p`)

**How it showed.** `core/refused_copy_takes_joining_members`: a member had moved, and its old host started again. The joiners dialed the genesis address, reached the copy, and refused the original.
After their handover the original was suspended, and the copy voted or was suspended too.

**Cause.** A suspended process still answered the ping by which a peer chooses between two processes.

**Fix.** A process that avoids any refuser answers no ping, so the original replaces it after 2 s. The script passed in four of four runs, two of them with `--large`.

**Rejected.** Closing the listener: the copy also dials, and a node that retired keys have refused must still catch up. A flag in `hello` would change the wire format.

**Cost.** Peers show an idle, suspended process as not answering. An original that cannot reach the joiners before their handover is [KP19](KP19-copy-replaces-the-original.md).
