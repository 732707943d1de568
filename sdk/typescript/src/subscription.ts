import { addJitter, RequestScope, runWithTimeout, sleep } from "./cancellation.js";
import { hasApiCode, type Source } from "./endpoint.js";
import { UnavailableError } from "./errors.js";
import { LatestEventReader, OrderedEventReader } from "./event-readers.js";
import { combineFailures, type EndpointPool, type Failure } from "./failover.js";
import { checkExtends, checkFirstFrom } from "./header.js";
import { parseResponse } from "./json.js";
import { readLatestRound, verifyLatestRound } from "./reads.js";
import { type Round, roundSchema, type TrustedHeader } from "./schema.js";
import type { Snapshot } from "./snapshot.js";
import { type Verifier, WrongNetworkError } from "./verifier.js";

const MIN_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 2000;
/** The interval between returns to a preferred endpoint doubles within these bounds, because its probe can pass while its stream fails. */
const MIN_RETURN_INTERVAL_MS = 1000;
const MAX_RETURN_INTERVAL_MS = 600_000;
/** Keeps the timeout for a distant future round within the range of setTimeout. */
const MAX_WAIT_MS = 3_600_000;

export interface SubscriptionOptions {
  from?: number | undefined;
  pairs: string[] | undefined;
  /** Starts each connection at the endpoint's latest round, and yields only the last of the rounds that have arrived. */
  skipsBacklog?: boolean;
  onFailure?: (failure: Failure) => void;
}

/** The position of one subscriber in the chain, kept across connections. */
export class Subscription {
  #lastHeader: TrustedHeader | undefined;
  #latestEvents: LatestEventReader | undefined;
  #yieldedCount = 0;
  #returnIntervalMs = MIN_RETURN_INTERVAL_MS;
  #nextReturnTimeMs = 0;

  constructor(
    private readonly verifier: Verifier,
    private readonly pool: EndpointPool,
    private readonly options: SubscriptionOptions,
  ) {}

  async *readSnapshots(signal: AbortSignal | undefined): AsyncGenerator<Snapshot, never> {
    for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      const startCount = this.#yieldedCount;
      const failures: Failure[] = [];
      for (const endpoint of this.pool.listEndpoints()) {
        this.verifier.trust.checkUsable();
        try {
          yield* this.#readConnection({ endpoint, signal });
          break;
        } catch (error) {
          const failure = await this.pool.recordFailure({ endpoint, signal }, error, true);
          failures.push(failure);
          this.options.onFailure?.(failure);
        }
      }
      if (this.#yieldedCount === 0) await this.#checkConfiguration(failures, signal);
      if (this.#yieldedCount > startCount) backoffMs = MIN_BACKOFF_MS;
      await sleep(addJitter(backoffMs), signal);
    }
  }

  /** With `skipsBacklog`, resolves once the rounds that have begun to arrive are yielded, or their connection has ended. */
  async waitForBacklog(): Promise<void> {
    await this.#latestEvents?.waitForBacklog();
  }

  /** Throws if `failures` before the first round show a wrong genesis file or pair, which no retry corrects. */
  async #checkConfiguration(failures: Failure[], signal: AbortSignal | undefined): Promise<void> {
    if (failures.every(({ error }) => error instanceof WrongNetworkError)) throw combineFailures(failures);
    const { pairs = [] } = this.options;
    for (const { endpoint } of failures.filter(({ error }) => hasApiCode(error, "unknown_pair"))) {
      const snapshot = await runWithTimeout(signal, endpoint.requestTimeoutMs, (attemptSignal) =>
        readLatestRound(this.verifier, { endpoint, signal: attemptSignal }, this.options.pairs),
      ).catch(async (error: unknown) => {
        await this.pool.recordFailure({ endpoint, signal }, error, true);
      });
      // Throws the certified NotListedError.
      for (const pair of pairs) if (snapshot?.isListed(pair) === false) snapshot.getHistoricalPrice(pair);
    }
  }

  get #nextRound(): number | undefined {
    return this.#lastHeader === undefined ? this.options.from : this.#lastHeader.round + 1;
  }

  /** Returns the time until the next round is overdue. A partitioned node sends heartbeats, so silence is no criterion. */
  #getRoundTimeoutMs(): number {
    const { genesis, options } = this.verifier.trust;
    const untilSampleMs = genesis.getSampleTimeMs(this.#nextRound ?? 1) - options.now();
    const graceMs = Math.min(Math.max(genesis.periodMs / 2, 1000), 3000);
    return Math.min(Math.max(untilSampleMs, 0), MAX_WAIT_MS) + graceMs;
  }

  async #verifyEvent(round: Round, source: Source, minRound: number): Promise<Snapshot> {
    const { from, pairs, skipsBacklog } = this.options;
    if (this.#nextRound === undefined || skipsBacklog)
      return verifyLatestRound(this.verifier, source, round, pairs, Math.max(minRound, this.#nextRound ?? 0));
    // A certified round that does not extend the last one can be a fork, so the certificate comes first.
    const snapshot = await this.verifier.verifyRound(round, pairs, source);
    if (this.#lastHeader !== undefined) checkExtends(round, this.#lastHeader);
    else if (from !== undefined) checkFirstFrom(round, from);
    return snapshot;
  }

  #isReturnDue({ endpoint }: Source): boolean {
    return performance.now() >= this.#nextReturnTimeMs && this.pool.hasPreferredEndpoint(endpoint);
  }

  #scheduleNextReturn(): void {
    // An endpoint that has worked for long starts again at the shortest interval.
    if (performance.now() > this.#nextReturnTimeMs + MAX_RETURN_INTERVAL_MS) this.#returnIntervalMs = MIN_RETURN_INTERVAL_MS;
    this.#nextReturnTimeMs = performance.now() + this.#returnIntervalMs;
    this.#returnIntervalMs = Math.min(2 * this.#returnIntervalMs, MAX_RETURN_INTERVAL_MS);
  }

  /** Returns, right after a round, if the subscription should connect anew although the endpoint has not failed. */
  async *#readConnection(source: Source): AsyncGenerator<Snapshot, void> {
    const { genesis } = this.verifier;
    const { pairs, skipsBacklog } = this.options;
    const minRound = Math.max(this.verifier.newestRound, this.#nextRound ?? 1);
    const start = this.#nextRound === undefined || skipsBacklog ? { min_round: minRound } : { from: this.#nextRound };
    const scope = new RequestScope(source.signal);
    const chunks = source.endpoint.readEvents({ ...start, pairs }, scope.signal);
    this.#latestEvents = skipsBacklog ? new LatestEventReader(chunks) : undefined;
    const events = this.#latestEvents ?? new OrderedEventReader(chunks);
    try {
      for (let isFirstEvent = true; ; isFirstEvent = false) {
        const waitStartMs = performance.now();
        scope.startTimeout(Math.max(this.#getRoundTimeoutMs(), isFirstEvent ? source.endpoint.requestTimeoutMs : 0));
        const data = await events.readEvent();
        const waitMs = performance.now() - waitStartMs;

        // The deadline also covers the handovers and committees that the round needs. Those that arrive in time stay verified.
        const round = parseResponse(roundSchema, data, "stream event");
        const snapshot = await this.#verifyEvent(round, { endpoint: source.endpoint, signal: scope.signal }, minRound);
        scope.stopTimeout();

        const isOld = snapshot.ageMs > genesis.maxAgeMs;
        this.#lastHeader = snapshot.header;
        this.#yieldedCount++;
        if (!isOld && !round.stale) this.pool.recordSuccess(source.endpoint);
        yield snapshot;
        source.signal?.throwIfAborted();
        if (isOld && !isFirstEvent && waitMs > genesis.periodMs / 2)
          throw new UnavailableError(`stale round ${snapshot.round} took ${Math.round(waitMs)} ms, too slow to catch up`);
        if (!isOld && this.#isReturnDue(source)) {
          this.#scheduleNextReturn();
          return;
        }
      }
    } finally {
      this.#latestEvents?.close();
      scope.close();
    }
  }
}
