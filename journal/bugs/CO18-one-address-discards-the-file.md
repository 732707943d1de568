# CO18: one member's address invalidates every node's address file

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOneBadAddressDoesNotDiscardTheSavedOthers`, `TestUnreadableAddressFileIsKeptUntilItCanBeMerged` (`internal/p2p`)

**Symptom.** In `core/member_address_corrupts_address_file`, a member signed an address with a byte that is not UTF-8. After the next common restart, no member knew another's address.

**Cause.** JSON replaced the byte, which voided the signature, and one invalid record discarded the whole file.

**Fix.** Only the invalid records are skipped, which also recovers the files that earlier releases wrote. A developer (a model) found a second way to lose the file:
after a read error the node went on, and its next save replaced the intact file. That error now stops the start.

**Rejected.** Refusing such an address in `AddressRecord.Verify`. During a rolling upgrade, honest older nodes would relay the record, and be disconnected for it.

**Cost.** An operator has to delete an address file that stays unreadable.
