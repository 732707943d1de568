# US602, US601: the upgrade from 0.2.2 blocked a resumed subscription, and broke the old program's checkpoint

- **State:** fixed
- **Found by:** an independent tester (a model), on the released programs
- **Test:** `TestFormat1SubscriptionResumesBeforeAnOldHandover`, `TestCheckpointOfFormat1HasOnlyTheKeysOfItsRelease` (`client`); `sdk/typescript/test/upgrade.test.ts`

**US602.** Format 1 has no proof for a round of a retired committee, and a subscription retried that refusal forever. Both SDKs now read the headers from that round to the current committee, and accept the rounds that their hashes link.
That costs one request for each 1,000 rounds, and one hash in memory for each round.

**US601.** The new SDKs wrote keys that 0.2.2 refuses. While the header has format 1, they now write that release's form. The total weights of those terms are lost, so a past price of one costs the download of its committee.
Go keeps `unconfirmed_from` in `FILE.state`. An export of TypeScript has no second file, and keeps that key, because its loss would admit retired keys.
