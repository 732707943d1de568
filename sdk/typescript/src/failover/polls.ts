import type { Pairs } from "../chain/schema.js";
import { raceSignal, raceTimeout, runWithTimeout, type Signal } from "../util/cancellation.js";
import type { Endpoint, Source } from "../transport/endpoint.js";
import { UnavailableError } from "../util/errors.js";
import { readLatestRound } from "./reads.js";
import { type Snapshot, StaleError } from "../trust/snapshot.js";
import type { Verifier } from "./verifier.js";
import type { ViewSet } from "./view-set.js";

/** Asks the endpoints for a round that is overdue. A read or a stream relies on one of them, which may be paused, lag or hide that round. */
export class OverduePolls {
  /** The time from a round's sample time until it is overdue. */
  readonly overdueDelayMs: number;
  /** The earliest time of the next poll of each endpoint, on the monotonic clock. */
  readonly #nextTimesMs = new Map<Endpoint, number>();
  /** The answer to the last poll of each endpoint, or undefined after its failure or a hedge delay. */
  readonly #promptAnswers = new Map<Endpoint, Promise<Snapshot | undefined>>();
  /** When the first subscription began, on the monotonic clock. */
  #followedSinceMs: number | undefined;

  constructor(
    private readonly verifier: Verifier,
    private readonly views: ViewSet,
  ) {
    this.overdueDelayMs = Math.min(Math.max(verifier.genesis.periodMs / 2, 1000), 3000);
  }

  /** Reports whether `round` should have been published by now, if the local clock is slow by `clockErrorMs`. */
  isOverdue(round: number, clockErrorMs = this.verifier.trust.clockErrorMs): boolean {
    const { genesis, options } = this.verifier.trust;
    return options.now() + clockErrorMs >= genesis.getSampleTimeMs(round) + this.overdueDelayMs;
  }

  /** Reports whether `round` is known to exist, and a subscription has another endpoint to get it from. */
  hasAlternative(round: number): boolean {
    return this.verifier.endpointSet.endpoints.length > 1 && this.verifier.trust.newestRound >= round;
  }

  /**
   * Starts polls for the subscriptions and views, if the round after the newest verified one is overdue.
   * During their first period no arrival has measured the local clock, so it assumes the slowest tolerated one.
   */
  pollIfOverdue(signal: Signal): void {
    const { genesis, trust, probePairs, endpointSet } = this.verifier;
    this.#followedSinceMs ??= performance.now();
    const followTimeMs = performance.now() - this.#followedSinceMs;
    if (endpointSet.endpoints.length === 1 || followTimeMs < this.overdueDelayMs) return;
    const clockErrorMs = followTimeMs < genesis.periodMs + 2 * this.overdueDelayMs ? genesis.maxClockSkewMs : undefined;
    if (this.isOverdue(trust.newestRound + 1, clockErrorMs)) this.#startPolls(probePairs, undefined, signal);
  }

  /** Polls the endpoints other than that of `source`, and returns the answers that come within a hedge delay. */
  async pollOtherEndpoints(pairs: Pairs, { endpoint, signal }: Source): Promise<Snapshot[]> {
    // Other reads rely on these polls, so `signal` does not cancel them.
    this.#startPolls(pairs, endpoint, undefined);
    const answers = await raceSignal(Promise.all(this.#promptAnswers.values()), signal);
    return answers.filter((answer) => answer !== undefined);
  }

  /** Throws UnavailableError if the successor of the endpoint's latest round is overdue, and another endpoint has it. */
  async checkNotSuperseded({ round }: Snapshot, source: Source): Promise<void> {
    if (!this.isOverdue(round + 1)) return;
    const answers = await this.pollOtherEndpoints(this.verifier.probePairs, source);
    this.verifier.trust.checkNotForked();
    if (answers.some((answer) => answer.round > round))
      throw new UnavailableError(`another endpoint has a newer round than ${round}`);
  }

  /** Asks each endpoint but `excluded` for its latest round, unless it has a poll that runs or has just ended. */
  #startPolls(pairs: Pairs, excluded: Endpoint | undefined, signal: Signal): void {
    const { endpoints, hedgeDelayMs } = this.verifier.endpointSet;
    for (const endpoint of endpoints) {
      if (endpoint === excluded || performance.now() < (this.#nextTimesMs.get(endpoint) ?? 0)) continue;
      const poll = this.#pollEndpoint(endpoint, this.views.addViewPairs(pairs), signal);
      this.#promptAnswers.set(endpoint, raceTimeout(poll, hedgeDelayMs));
      void poll.then((snapshot) => snapshot && this.#storeAnswer(snapshot));
    }
  }

  async #storeAnswer(snapshot: Snapshot): Promise<void> {
    // Another endpoint may supersede this answer too.
    const others = this.isOverdue(snapshot.round + 1) ? await Promise.all(this.#promptAnswers.values()) : [];
    const answers = [snapshot, ...others.filter((other) => other !== undefined)];
    for (const answer of answers.sort((left, right) => right.round - left.round)) this.views.storeSnapshot(answer);
  }

  async #pollEndpoint(endpoint: Endpoint, pairs: Pairs, parentSignal: Signal): Promise<Snapshot | undefined> {
    this.#nextTimesMs.set(endpoint, Infinity);
    // Reads and subscriptions report the failures of endpoints, and the trust state keeps a fork.
    const snapshot = await runWithTimeout(parentSignal, endpoint.requestTimeoutMs, (signal) =>
      readLatestRound(this.verifier, { endpoint, signal }, pairs),
    ).catch((error: unknown) => (error instanceof StaleError ? error.snapshot : undefined));
    this.#nextTimesMs.set(endpoint, parentSignal?.aborted === true ? 0 : performance.now() + this.overdueDelayMs);
    return snapshot;
  }
}
