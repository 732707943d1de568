# KN15: no adapter has read a live vendor

- **State:** open
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** None

**Risk.** The adapters have read a simulator and recordings. A wrong field, unit or timestamp would affect every member with that vendor at once. No such error is known.

**Fix to try.** Compare each adapter with more recordings and with its vendor's specification, and run it against the live vendor.
