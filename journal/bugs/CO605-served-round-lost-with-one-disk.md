# CO605: one lost disk of four left a served round `unknown` for good (also HI600)

- **State:** fixed
- **Found by:** two independent testers (models), on real processes
- **Test:** `TestServedRoundOutlastsTheOnlyDiskWithItsCertificate` (`internal/protocol/replica`), `TestEndorsementsKeepOneValueAndRecoverCertifiedRounds` (`internal/protocol/signing`)

**How it showed.** `core/served_round_lost_with_one_disk` and `history/served_round_lost_with_one_disk`: one member was down. Another completed a certificate with its own vote, served the round, and lost its disk.
The round stayed in the chain with the served hash, but all four validators answered `unknown`.

**Cause.** The restart's certificate proves no result, and nobody signed the base again.

**Fix.** The members [endorse](../endorsements.md) such a base. Both scripts now read the round from all four validators, and the second also reads its reveals and exports it.

**Cost.** Up to three small broadcasts and one signature per member and uncertified base, and nothing in other rounds.
