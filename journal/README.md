# Journal

Each file records one design decision: the problem, every option with its numbers, and what failed. An entry describes the product as it was then, and [the manual](../README.md) describes today's.

[The list of bugs](bugs.md) links each bug's note in `bugs/`. `variants/` holds the patches of designs that lost, `proposals/` the proposals that were written first, and `scripts/` the measurements' scripts.

## Agreement and timing

- [The agreement protocol](agreement.md)
- [A safety kernel, with locks and a recovery without timeout](safety-kernel.md)
- [Progress when faulty members withhold certificates](withheld-certificates.md)
- [A leaderless vote for the union of the sets](union-view.md)
- [Waiting without history, and one leader per view](waiting-and-leaders.md)
- [The slow path: an incumbent leader, and whom to wait for](incumbent.md)
- [Leaders under attack](leaders-under-attack.md)
- [Led price heights](led-price-heights.md)
- [Views before the parent](views-before-the-parent.md)
- [One time budget per round](time-budget.md)
- [The tail under benign faults](benign-tail.md)
- [One agreement, or a closure](one-agreement.md)
- [Overlapping rounds](overlap.md)
- [Proven clock readings and the pacing clock](pacing-clock.md)
- [Resuming after an outage, and the cost of ticks](resuming.md)
- [Aggregators, clocks and the median: the healthy path on real machines](aggregators.md)
- [Votes through aggregators after a dispute](slow-path-packets.md)
- [Latency variants](latency-variants.md)
- [Packet loss with a bare quorum](packet-loss.md)
- [Signatures: BLS in G1 for votes, Ed25519 for commits](signatures.md)
- [Format 2: one format for bounds, restarts, history proofs, contracts and overlapping rounds](format-2.md)

## Restarts and history

- [Fence and restarts](restarts.md)
- [Endorsing the base of a restart](endorsements.md)
- [Verify before adopting](verify-before-adopting.md)
- [What a start still costs](costs-of-a-start.md)
- [Discovery before a restart](discovery.md)
- [Catch-up without any particular round](catch-up-without-rounds.md)
- [Continuing without a link to the stored rounds](unlinked-rounds.md)
- [A tick bound for every committee](tick-bound.md)
- [Recovery without file forensics](recovery-without-forensics.md)
- [What a node does about a fork](forks-at-nodes.md)
- [Repair and checkpoints on a network that is over 14 days old](old-networks.md)
- [Catch-up of an empty validator](catch-up.md)
- [Fetching history in one package](history-sync.md)
- [The store's history tree, gaps and truncation](history-store.md)
- [Storage: log, round store and gateway](storage.md)
- [Compression, single-pair reads and retention](compression.md)
- [Disk syncs on the path of a price](disk-syncs.md)
- [Reveals on disk](reveals-on-disk.md)
- [One package for older stored data](migrations.md)

## Transport and cost

- [Transport and the protocol loop](transport.md)
- [One scheduler for the uplink](uplink.md)
- [Relays and implied ticks](relays.md)
- [Relays for a leader's reveals](relayed-reveals.md)
- [Coding reveals as differences](reveal-coding.md)
- [Rounds of 4,000 pairs and more](wide-rounds.md)
- [What a flood costs an honest validator](flood.md)
- [Bounding the pairings of one step](pairing-budget.md)
- [CPU between rounds, and memory under floods](cpu.md)
- [CPU per round, and the regressions since 4f00945](cpu-per-round.md)
- [Short periods, and a validator's CPU per round](short-periods.md)
- [A log that cannot stop a node](logging.md)

## Prices

- [Interval fusion instead of a vote](interval-fusion.md)
- [Price rules that dismiss no move](sound-price-rules.md)
- [The vote: accepted ranges and moves](sampling.md)
- [Detecting frozen quotes](staleness.md)
- [The history of the quotes: restarts, short histories, clocks and pauses](quote-history.md)
- [Wrong firm prices that were kept for their share](wrong-firm-prices.md)
- [Two faulty vendors that look like one wrong vendor](look-alike-faults.md)
- [What the sources can establish](source-limits.md)
- [Cached polls, and saves during slow rounds](cached-polls-and-slow-saves.md)
- [The price guard](price-guard.md)
- [Streaming sources](streams.md)
- [CPU per stream message](stream-decoding.md)
- [More vendors](vendors.md)
- [Symbol discovery](symbol-discovery.md)
- [The market simulator](market.md)
- [The liquidation rule](liquidation-rule.md)

## Readers and contracts

- [Serving and verifying reads](api.md)
- [The HTTP routes and the committee tools of format 2](api-of-format-2.md)
- [Bounding what clients cost a server](serving-load.md)
- [Serving thousands of pairs](serving-large-rounds.md)
- [Keeping the latest price ahead of other load](latest-price.md)
- [The compact stream](compact-stream.md)
- [Candles, and one pair over a time range](candles-and-series.md)
- [Isolation: no endpoint and no local convenience stops a read](isolation.md)
- [Go SDK: load, forks, roots of trust and derived prices](go-sdk.md)
- [The Go SDK on history proofs](go-sdk-layers.md)
- [The state of truncations in a client](truncation-state.md)
- [A second verifier from the documents](typescript-sdk.md)
- [Keeping one endpoint from stopping the TypeScript SDK](typescript-isolation.md)
- [History proofs in the TypeScript SDK](typescript-history-proofs.md)
- [How the dashboard gets its data](dashboard.md)
- [Verifying prices on the EVM](contracts.md)
- [Certificates with the late votes](late-votes.md)
- [The relayer](relayer.md)
- [Version 2 of the verifier, and its relayer](contracts-version-2.md)

## Operators

- [Operator tools and the devnet](operations.md)
- [A separate signer, and a standby](separate-signer.md)
- [Proposals through the network](proposals-through-the-network.md)
- [A reward formula that copying cannot win](rewards.md)
- [Packages](packages.md)
- [The manual's layout and style](manual.md)

## Testing and measurements

- [The deterministic simulator and what it found](simulator.md)
- [A generative adversary](adversary.md)
- [Tests by behavior, bounded expected failures, and technical names](test-layout.md)
- [Making the agreement model small enough for CI](model-checking.md)
- [The scenario lab](lab.md)
- [The order of CI's jobs](ci-order.md)
- [The processor time of CI's first stage](ci-first-stage.md)
- [What the lab counts](lab-measurement.md)
- [The independent check](final-check.md)
- [Has a fixed bug returned?](reproductions.md)
- [One recorder and one checker for the lab and `oracle-check`](one-checker.md)
- [120 validators on separate machines](separate-machines.md)
- [The final recorded check at full size](final-recorded-check.md)
- [Where the time goes](time-table.md)
- [Limits on machines](limits-on-machines.md)
- [The main job on real processes](main-job.md)
- [A freeze of an hour on real processes](frozen-hour.md)
- [Price age on machines: the targets, measured](measurements.md)
- [What faulty members cost on real machines](faulty-members.md)
- [What the fixes cost](fix-costs.md)
- [Baseline](baseline.md)
- [Tuning the CometBFT baseline](baseline-tuning.md)

## Model-made reviews

- [Model-made trial of the manual](manual-trial.md)
- [The first fixes after 0.3.0](fixes-after-0.3.0.md)
- [Bugs after 175b229f, and the final check](bugs-after-175b229f.md)
- [Independent tests at 175b229f](tests-at-175b229f.md)
- [Bugs after c5555e60](bugs-after-c5555e60.md)
- [Speed and limits after 0.3.0](speed-after-0.3.0.md)
- [Independent test of the core at c5555e60](test-of-the-core-at-c5555e60.md)
- [Independent tests of the clients and the tools at c5555e60](tests-of-clients-and-tools-at-c5555e60.md)
- [Independent tests after 0.3.0](independent-tests-after-0.3.0.md)
- [Review of bounds, restarts and history proofs](review-bounds-and-restarts.md)
- [Review of the SDKs, gateway, store and node](review-clients-and-nodes.md)
- [Review of the closure and the reservation](review-closing.md)
- [Model-made review of compaction, candles and late fixes](review-compaction.md)
- [Model-made review of the contracts](review-contracts.md)
- [Model-made review of the deleted tests, the checkers and the scenarios' limits](review-deleted-tests.md)
- [Model-made review of the SDKs' and gateways' trust rules](review-history-proofs.md)
- [Review of overlapping rounds](review-overlap.md)
- [Review of the pacing clock, and of the faster results and signatures](review-pacing-clock.md)
- [Review of the pacer, the collector and the stated limits](review-pacing.md)
- [Review of the third protocol design](review-protocol.md)
- [Review of the fence and of restarts](review-restarts.md)
- [Review of the third sampling design](review-sampling.md)
- [Review of the limits of the sources](review-source-limits.md)
- [Review of the late votes, the proposals and the merged checker](review-late-votes-and-checker.md)
- [Review of the jump without a proof, and of the changes beside it](review-unlinked-rounds.md)
- [Review: the separate signer, the standby and proposals](review-signer-and-proposals.md)
- [Review of the scheduler and the leader rules](review-uplink.md)
- [Review of the new vendors, discovery, the codings and rewards](review-vendors-and-codings.md)
- [Review of the led views and of derived committees](review-views-and-proposals.md)
- [Review of the vote routing and of the announced sets](review-votes.md)
- [Review of the time budget, the scheduling rounds and the large rounds](review-time-budget.md)
- [Review of the rules for gaps, late observations and dispersion](review-late-observations.md)
- [Review of the sample's wait, and of the fixes of late observations, dispersion and spikes](review-refresh-and-spikes.md)
- [Review of serving thousands of pairs](review-serving-large-rounds.md)
- [Review of the packed reveals](review-packed-reveals.md)
- [Review of the views before the parent](review-early-views.md)
- [Review of the tests that changed after 0.3.0](review-tests-after-0.3.0.md)
- [Audit of the tests and promises that became weaker since 0.3.0](audit-of-tests-and-promises.md)
- [Review of the fixes of handovers, the fence and dropped branches](review-handover-and-fence-fixes.md)
- [Review of the verified candles, the views and the fixes beside them](review-candles-and-views.md)
- [Review of the fixes of failovers and corrected clocks](review-failover-and-clocks.md)
- [Review of the rules for slow clocks, frozen rates and cycles of caches](review-prices-after-175b229f.md)
- [Review of the fixes in the SDKs and the relayer after 175b229f](review-clients-after-175b229f.md)
- [Review of the core's fixes after 175b229f](review-core-after-175b229f.md)

## Tests that were replaced or loosened

- [Tests changed for the closure](replaced-tests-closure.md)
- [Replaced tests of the contracts and the relayer](replaced-tests-contracts.md)
- [Replaced tests: Go SDK](replaced-tests-go-sdk.md)
- [Replaced tests: history sync](replaced-tests-history-sync.md)
- [Replaced tests of the lab, the check and the example engine](replaced-tests-lab.md)
- [Tests replaced with overlapping rounds](replaced-tests-overlap.md)
- [Replaced tests of the pacer](replaced-tests-pacing.md)
- [Tests that the sound price rules replaced](replaced-tests-prices.md)
- [Replaced tests: proposals](replaced-tests-proposals.md)
- [Tests replaced with the file forensics and the override](replaced-tests-recovery.md)
- [Tests of 9cdf2d5 that no other list names](replaced-tests-renamed.md)
- [Tests replaced with the recovery handshake](replaced-tests-restarts.md)
- [Tests of the sources that interval fusion replaced](replaced-tests-sources.md)
- [Tests replaced with endorsements and linked orphans](replaced-tests-endorsements.md)
- [Replaced tests of the store](replaced-tests-store.md)
- [Tests replaced with the fixes to the store's files](replaced-tests-operator.md)
- [Tests that the discovery has changed](replaced-tests-discovery.md)
- [Replaced tests: readers](replaced-tests-readers.md)
- [Replaced tests of the TypeScript SDK](replaced-tests-typescript-sdk.md)
- [Loosened tests](loosened-tests.md)
