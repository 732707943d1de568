# CO2: a joining node catches up from retired genesis members, and then stays isolated

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestFormerMemberSuppliesTheAddressesOfTheMesh` (`internal/p2p`)

**Symptom.** In `core/joining_node_never_learns_addresses`, the node fetched the history, and never connected to the current committee.

**Cause.** The catch-up replaced the mesh before any address was requested. The genesis members were outsiders from then on, and outsiders were never asked.

**Fix.** Address requests also go to two former peers: keys of the address book outside the mesh. While a peer of the mesh has no address, or none is connected,
the node dials 16 of them with each request. Strangers cannot enter the book, so they cannot dilute either draw. Records are signed by their own keys, so a retired key decides nothing.

A lead about the same code was confirmed: a request could repeat one key 256 times, and the answers bypassed every limit (`TestAddressRequestsAreNotAmplified`).
An answer now lists each key once, and each member or outside address gets one in 2 s, with a burst of 16.

**Cost.** While a proposed member has never run, each node dials up to 16 former members per request, which backs off to 16 s.
