# KP6, KP7, KP8, KP10, KP12, KP13, KP14, KP15, KP16, KP17, KP21, KE20: late, skipped or unpriced rounds, a halted handover, and exhausted connections

- **State:** open. Floods, withheld reveals, lagging members and short periods delay or unprice rounds, and a handover halts if the new quorum stops.
- **Found by:** reviewers of the protocol (models)
- **Test:** only `TestKnownOnlyEndpointHidesNewRounds` (`client`), for KE20

There was no time for fixes. [Guarantees](../docs/guarantees.md#limits) describes each, and [the protocol reviews](review-protocol.md) have the earlier attempts.

`TestMinorityOfPairsDoesNotWaitForASlowMember` and `TestStepOfOneClockSkipsRoundsOnlyAtShortPeriods` still assert KP7 and KP16 as correct. Of KE20, the SDKs now poll every endpoint for an overdue round.
