# The relayer

**Problem.** Somebody must carry handovers, restarts and prices to a contract, through crashes, stuck and replaced transactions, reorganizations, RPC outages and a second relayer.

## Decisions

These alternatives were compared by argument, and only the chosen ones were built.

| Question | Choice | Rejected |
|---|---|---|
| What does it remember? | Nothing but the SDK's checkpoint. Each step compares the latest block with the oracle's chain | A journal of transactions with confirmations. Every fault of the list would need its own recovery path, and the contract already holds the truth |
| How many transactions are in flight? | One, with the account's next nonce | A pipeline. One stuck update would hold up a handover, and its followers would carry old rounds |
| What replaces a stuck transaction? | Whatever is due now, with fees a quarter higher | The same calldata, which the verifier refuses after 47 s |
| What if the fees of a pending transaction are unknown, after a crash? | Each refusal as underpriced raises the offer, one step per second | `txpool_content`, which hosted nodes do not serve |
| How do two relayers coordinate? | They do not. A duplicate update returns before the pairing, for 42k instead of 230k gas. A standby waits | A lock or a leader election, which is one more service that can fail |
| Which local EVM node? | anvil, from Foundry's npm package | go-ethereum's simulated backend, which would link a whole node into the relayer |
| Which lending protocol does the test use? | Aave v3, from the bytecode in its npm package. Its own oracle contract calls the adapter | Morpho Blue, whose package has no `AggregatorV3Interface` oracle: the test would exercise a wrapper of ours, and need a second compiler |

## What reading and testing found

- **Fees must not rise while the EVM chain is halted,** or a sequencer outage takes the tip to the limit. They rise only if a block has passed the transaction over.
- **An idle chain would refuse every update,** because the time of its latest block makes a current round a `FutureRound`. The simulation falls back to the pending block for that error alone.
- **The pending block is the wrong place for an estimate.** The viem example ran out of gas on the devnet. The likely cause is that anvil estimates after the relayer's pending update, whose header had already paid for the verifier's tip, and then orders the two the other way. Both now estimate at the latest block, and add a quarter.
- **An audit could stop prices.** The relayer compares the verifier's newest header and last handover with the oracle's chain. If no endpoint had the history proof, or the challenge had expired, every step failed. Those comparisons now get one second, and then only a warning.
- **A node can accept a transaction and not pass it on.** So a replacement also moves to the next node.

## Limits

[Version 2](contracts-version-2.md) has since addressed these.

- A quorum that forges a round, and then submits a real later one, leaves no trace in the verifier's tip. The evidence is in the forger's calldata, and `submitFork` accepts it, but the relayer does not search for it.
- A transaction at the fee limit cannot be replaced. It waits until the base fee falls, and then may revert as too old.
- The relayer has run only against anvil. The texts by which it recognizes an underpriced replacement are those of anvil and go-ethereum.
