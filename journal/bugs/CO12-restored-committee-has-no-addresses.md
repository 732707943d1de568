# CO12: after the loss of all data directories, a committee without a genesis member never connects

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestAddressesOutliveTheLossOfTheAddressFile` (`internal/p2p`), `TestWaitReasonNamesMembersWithoutAnAddress` (`internal/node`)

**Symptom.** In `core/restored_committee_has_no_addresses`, each restored member stayed `syncing` with a connected weight of 1 of 4.

**Cause.** The only copy of a later member's address was `data/addresses.json`, and gateways hold no addresses.

**Fix.** The book is also kept in `admin/addresses.json`, beside the approvals, which outlive `data/` too. If a quorum lacks members without an address,
`wait_reason` names them and `peer.seeds`. That remains the remedy if whole homes are restored from backups that precede every running member:
no copy of an address is left then.

**Rejected.** Serving the records in the API, for `restore` to fetch: gateways would need a new kind of data, and would publish where every validator listens.

**Cost.** A second write of a small file.
