// Package migration converts the data that releases up to 0.2.2 have stored. It knows their files and their rules, and writes nothing
// that it could tear: the caller stores each result atomically, so a conversion that a crash interrupts runs again at the next start.
//
//   - datadirectory.go: the files of a data directory that the manifest and the directory's lock have replaced.
//   - format1.go: the history of a chain whose newest round has format 1, from which the first round of format 2 is built.
//   - Package votelog: the vote log of format 1. It is separate because package signing, which calls it, must import no I/O.
//
// internal/store/migration.go connects the first two to the store.
//
// # Readers outside this package
//
// These stay with their types:
//
//   - Signed format 1 (chain/format1.go, chain/trust/format1.go) and checkpoint files of format 1 (trust.ParseCheckpoint).
//     They are public API of the SDK, and this package imports chain. Rounds of format 1 are never converted, because they are signed.
//     For the same reason, the store's records and archives keep their encodings of such rounds.
//   - Versions 1 to 3 of quotes.bin (internal/feed/liveness/migration.go, and the key in internal/feed/savedsource.go).
//     They decode into the private fields of liveness, in the middle of its codec, which would be an import cycle.
//   - The empty initial log of the first releases, which is one condition each in wal.readDirectory and home.moveInitialLog.
//
// The frames of the store and of the log, fork records, config.toml and the feed policy still have version 1, and need no conversion.
package migration
