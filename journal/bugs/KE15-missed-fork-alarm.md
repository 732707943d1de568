# KE15: Both SDKs could miss or forget a fork alarm

- **State:** partly fixed. In format 2, an endpoint without a proof of descent serves no price. In format 1, the SDKs can still miss a fork.
- **Found by:** an earlier review (a model)
- **Test:** `TestOtherBranchServesNoPriceWithoutItsProof`, `TestAttachedProofExposesABranchWhoseHistoryFails`, `TestSlowProofPrecedesTheAnswer`, `TestForkIsSavedIfNoFileCanBeCreated` (`client`); `sdk/typescript/test/forks.test.ts`; expected failure: `TestKnownOtherBranchOfFormat1ServesItsLatestRound` (`client`)

**Causes and fixes.**
- Postponed checks died with the process. Go writes them to `FILE.pending` before a newer checkpoint, and TypeScript exports them. The next process waits briefly for their answers.
- One header that was always refused blocked later checks. A pass now takes them in random order, and continues through three refusals.
- Check 1,025 was dropped. It now fails that endpoint's attempt.
- A checkpoint that a concurrent read, or another process, had advanced got no check. It gets a postponed one. Only Go has a test of this case.
- `FILE.fork` was not written on a full disk. `FILE.reserve` is overwritten and renamed instead. The test makes file creation fail by a long name; no full disk was tried.
- TypeScript passed an empty range, and continued after a forged answer. They are now a refusal and a failure.
- The check was a second request, so an honest node of the other branch served its price whenever that was refused or slow. A node now attaches the certified header of `min_round` to a latest value or stream that skips it, as `Oracle-Min-Round`. A contradiction rejects that response, and is half of the proof. On real processes, behind a proxy that refused history, both SDKs and `oracle price` returned the other branch's price, and now raise the alarm. Behind one that also removes the field, they still return it.
- A read by number or time that skipped ahead of the checkpoint gets no attached round. It now needs the answer to its check, unless that round is pruned, and otherwise fails over. So do a subscription from a given round and `VerifyRoundJSON`, with the hash links of CL70.
- A round before the checkpoint was compared only with the kept headers, so an honest node of the other branch served its history. It must now have shown a checkpoint from that round on, or be behind.

**What remains, and why.** An honest, current node that started at a later checkpoint can show nothing between the client's checkpoint and its own. A node of the other branch can send exactly such answers. Isolation requires the price from the first, so no client can refuse the second. Fetching every header in between does not help, because a liar claims to lack them. The same holds for a node that is too slow to attach the round or of an earlier release, while it refuses or delays the request; there the alarm follows with the answer. Refusing that node would let its history load stop the latest price. Rounds before the checkpoint still pass from an endpoint that is behind or has changed branches, and in a subscription after its first round. CL70 has the failed attempt for those.

**Cost.** One request before the first past round from an endpoint, whose refusal fails that attempt. `VerifyRoundJSON` needs an endpoint unless the round is next to the checkpoint. 16 KiB beside each checkpoint. After 1,024 unanswered checks, reads that skip ahead fail until one is answered. The previous release refuses a TypeScript checkpoint while it has `pending`. A latest value that skips `min_round` has about 1 KB more, and waits up to 100 ms for one read of the node's disk. The tests of the separate request now use a node without the field, and are otherwise unchanged.

## With history proofs

The text above describes 9cdf2d5. The checkpoint advances only with a proof of descent. An endpoint that lies about it, refuses it or lacks it serves no price. See [the Go SDK on history proofs](../go-sdk-layers.md).

In format 2 too, a fork after the checkpoint stays invisible until the client sees both branches.
