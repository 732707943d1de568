import { runWithTimeout } from "./cancellation.js";
import type { Endpoint } from "./endpoint.js";
import { StaleError } from "./errors.js";
import { readLatestRound } from "./reads.js";
import type { Snapshot } from "./snapshot.js";
import type { Verifier } from "./verifier.js";
import type { ViewSet } from "./view-set.js";

/** Asks the endpoints for a round that is overdue. A read or a stream relies on one of them, which may be paused, lag or hide that round. */
export class OverduePolls {
  /** The time from a round's sample time until it is overdue. */
  readonly overdueDelayMs: number;
  /** The earliest time of the next poll of each endpoint, on the monotonic clock. */
  readonly #nextTimesMs = new Map<Endpoint, number>();
  /** When the first subscription began, on the monotonic clock. */
  #followedSinceMs: number | undefined;

  constructor(
    private readonly verifier: Verifier,
    private readonly endpoints: Endpoint[],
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
    return this.endpoints.length > 1 && this.verifier.newestRound >= round;
  }

  /**
   * Starts polls for the subscriptions and views, if the round after the newest verified one is overdue.
   * During their first period no arrival has measured the local clock, so it assumes the slowest tolerated one.
   */
  pollIfOverdue(signal: AbortSignal | undefined): void {
    const { genesis, newestRound, probePairs } = this.verifier;
    this.#followedSinceMs ??= performance.now();
    const followTimeMs = performance.now() - this.#followedSinceMs;
    if (this.endpoints.length === 1 || followTimeMs < this.overdueDelayMs) return;
    const clockErrorMs = followTimeMs < genesis.periodMs + 2 * this.overdueDelayMs ? genesis.maxClockSkewMs : undefined;
    if (this.isOverdue(newestRound + 1, clockErrorMs)) void Promise.all(this.startPolls(probePairs, undefined, signal));
  }

  /** Asks each endpoint but `excluded` for its latest round, unless it has a poll that runs or has just ended. No poll rejects. */
  startPolls(
    pairs: string[] | undefined,
    excluded: Endpoint | undefined,
    signal: AbortSignal | undefined,
  ): Promise<Snapshot | undefined>[] {
    return this.endpoints
      .filter((endpoint) => endpoint !== excluded && performance.now() >= (this.#nextTimesMs.get(endpoint) ?? 0))
      .map((endpoint) => this.#pollEndpoint(endpoint, this.views.addViewPairs(pairs), signal));
  }

  async #pollEndpoint(
    endpoint: Endpoint,
    pairs: string[] | undefined,
    parentSignal: AbortSignal | undefined,
  ): Promise<Snapshot | undefined> {
    this.#nextTimesMs.set(endpoint, Infinity);
    // Reads and subscriptions report the failures of endpoints, and the trust state keeps a fork.
    const snapshot = await runWithTimeout(parentSignal, endpoint.requestTimeoutMs, (signal) =>
      readLatestRound(this.verifier, { endpoint, signal }, pairs),
    ).catch((error: unknown) => (error instanceof StaleError ? error.snapshot : undefined));
    this.#nextTimesMs.set(endpoint, performance.now() + this.overdueDelayMs);
    if (snapshot !== undefined) this.views.storeSnapshot(snapshot);
    return snapshot;
  }
}
