# OP700 to OP704: the signed format and the peer protocol had changed without a version

- **State:** fixed
- **Found by:** a comparison with release 0.3.0, and separately by an independent tester on real processes (both models)
- **Test:** `TestGenesisSchedule` (`chain`), `TestStoreOfEveryFormat2ReleaseOpensAndContinues` (`internal/store`), and `make upgrade-from-b6434fc0`

**Symptom.** At periods below 5 s, a round of 0.3.0 that scheduled a change near a boundary failed `oracle audit` (OP700). Validators of 0.3.0 and of the new code accepted each other's handshakes, and then closed connections (OP701),
never agreed on a restart (OP702), or halted at a committee change (OP703). A joint upgrade in such a round made every log count as lost (OP704).

**Cause.** The work after 0.3.0 began before that commit was released, so it changed `activation_round` within format 2, and frames and fields within peer protocol 3.

**Fix.** `activation_round` has the released rule again, and the peer protocol is 4. The remaining differences need no version: the log's new fields are optional, a packed transcript has its own prefix,
and no verifier of 0.3.0 sees a `close` vote. Verifiers now refuse a header whose incarnation exceeds its round, which no valid chain has.

The upgrade tests now also start from 0.3.0. They audit its bundle with the new program, and read and audit the new rounds with the old one.

**Cost.** All validators switch together, and [CO312](CO312-waits-before-an-epoch-boundary.md) is open again.
