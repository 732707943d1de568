# CO1: a crash just after a handover halts the chain, because the new members have lost each other's addresses

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestAddressIsSavedBeforeItIsDialed`, `TestFormerMemberSuppliesTheAddressesOfTheMesh` (`internal/p2p`)

**Symptom.** In `core/crash_after_handover_loses_addresses`, four new members were killed just after their first round, and never connected again.

**Cause.** The address book was written 2 s after a change, so the handover was durable before the addresses that it needs. After the restart, the node asked only
connected peers of its mesh for addresses, and had none.

**Fix.** A new address is synced before it is dialed, so the dialer of each connection can restore it after any crash. That needs no hook in the protocol loop,
unlike a sync before the handover round. An isolated node also dials the other keys of its book ([CO2](CO2-joining-node-stays-isolated.md)).

**Cost.** The first dial after a new address waits for two synced files. A start with saved addresses writes nothing before it dials.
