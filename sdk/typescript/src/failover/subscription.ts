import { addJitter, RequestScope, runWithTimeout, sleep } from "../util/cancellation.js";
import { hasApiCode, type Source } from "../transport/endpoint.js";
import { UnavailableError } from "../util/errors.js";
import { type EventReader, LatestEventReader, OrderedEventReader } from "../transport/event-readers.js";
import { combineFailures, type EndpointPool, type Failure } from "./pool.js";
import { checkExtends, checkFirstFrom } from "../chain/header.js";
import { parseResponse } from "../chain/json.js";
import { Notifier } from "../util/notifier.js";
import type { OverduePolls } from "./polls.js";
import type { Reader } from "./reader.js";
import { readLatestRound, verifyLatestRound } from "./reads.js";
import { type Round, roundSchema, type TrustedHeader } from "../chain/schema.js";
import type { Snapshot } from "../trust/snapshot.js";
import { type Verifier, WrongNetworkError } from "./verifier.js";

const MIN_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 2000;
/** The interval between returns to a preferred endpoint doubles within these bounds, because its probe can pass while its stream fails. */
const MIN_RETURN_INTERVAL_MS = 1000;
const MAX_RETURN_INTERVAL_MS = 600_000;
/** Keeps the timeout for a distant future round within the range of setTimeout. */
const MAX_WAIT_MS = 3_600_000;
/** The time that an endpoint still has for a round that the client has verified elsewhere. */
const KNOWN_ROUND_TIMEOUT_MS = 1000;
const POLL_CHECK_INTERVAL_MS = 250;

/** What the subscriptions of one client share. */
export interface SubscriptionContext {
  verifier: Verifier;
  pool: EndpointPool;
  polls: OverduePolls;
  reader: Reader;
}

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
  /** Exists from the end of a connection until the next round is yielded. */
  #reconnection: Notifier | undefined;
  /** Unlisted pairs that an endpoint has refused. One that started from a checkpoint may not know a delisted pair. */
  #omittedPairs: string[] = [];
  #yieldedCount = 0;
  #returnIntervalMs = MIN_RETURN_INTERVAL_MS;
  #nextReturnTimeMs = 0;

  constructor(
    private readonly context: SubscriptionContext,
    private readonly options: SubscriptionOptions,
  ) {}

  async *readSnapshots(signal: AbortSignal | undefined): AsyncGenerator<Snapshot, never> {
    for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      const { from } = this.options;
      if (from !== undefined && this.#lastHeader === undefined) await this.context.reader.prepareAncestryCheck(from, signal);
      const startCount = this.#yieldedCount;
      const failures: Failure[] = [];
      for (const endpoint of this.context.pool.listEndpoints()) {
        this.context.verifier.trust.checkUsable();
        try {
          yield* this.#readConnection({ endpoint, signal });
          break;
        } catch (error) {
          const failure = await this.context.pool.recordFailure({ endpoint, signal }, error, true);
          failures.push(failure);
          this.options.onFailure?.(failure);
        }
      }
      await this.#checkConfiguration(failures, signal);
      if (this.#yieldedCount > startCount) backoffMs = MIN_BACKOFF_MS;
      await sleep(addJitter(backoffMs), signal);
    }
  }

  /**
   * With `skipsBacklog`, resolves once the rounds that have begun to arrive are yielded. A connection that has ended, as by a
   * timeout while the event loop was blocked, loses its backlog: if a later round is due, this waits for the next connection.
   */
  async waitForBacklog(): Promise<void> {
    await this.#latestEvents?.waitForBacklog();
    const { genesis, options, clockErrorMs } = this.context.verifier.trust;
    if (options.now() + clockErrorMs >= genesis.getSampleTimeMs(this.#nextRound ?? 1)) await this.#reconnection?.waitForChange();
  }

  /** Throws if `failures` before the first round show a wrong genesis file or pair, which no retry corrects. Later, it omits unlisted pairs. */
  async #checkConfiguration(failures: Failure[], signal: AbortSignal | undefined): Promise<void> {
    const isStarting = this.#yieldedCount === 0;
    if (isStarting && failures.every(({ error }) => error instanceof WrongNetworkError)) throw combineFailures(failures);
    const { pairs = [] } = this.options;
    for (const { endpoint } of failures.filter(({ error }) => hasApiCode(error, "unknown_pair"))) {
      const snapshot = await runWithTimeout(signal, endpoint.requestTimeoutMs, (attemptSignal) =>
        readLatestRound(this.context.verifier, { endpoint, signal: attemptSignal }, this.options.pairs),
      ).catch(async (error: unknown) => {
        await this.context.pool.recordFailure({ endpoint, signal }, error, true);
      });
      if (snapshot === undefined) continue;
      this.#omittedPairs = pairs.filter((pair) => !snapshot.isListed(pair));
      // Throws the certified NotListedError.
      if (isStarting) for (const pair of this.#omittedPairs) snapshot.getHistoricalPrice(pair);
    }
  }

  get #requestedPairs(): string[] | undefined {
    const pairs = this.options.pairs?.filter((pair) => !this.#omittedPairs.includes(pair));
    return pairs?.length === 0 ? this.context.verifier.probePairs : pairs;
  }

  get #nextRound(): number | undefined {
    return this.#lastHeader === undefined ? this.options.from : this.#lastHeader.round + 1;
  }

  /** Returns the time until the next round is overdue. A partitioned node sends heartbeats, so silence is no criterion. */
  #getRoundTimeoutMs(): number {
    const { genesis, options } = this.context.verifier.trust;
    const untilSampleMs = genesis.getSampleTimeMs(this.#nextRound ?? 1) - options.now();
    return Math.min(Math.max(untilSampleMs, 0), MAX_WAIT_MS) + this.context.polls.overdueDelayMs;
  }

  async #verifyEvent(round: Round, source: Source, minRound: number): Promise<Snapshot> {
    const { from, skipsBacklog } = this.options;
    const pairs = this.#requestedPairs;
    if (this.#nextRound === undefined || skipsBacklog)
      return verifyLatestRound(this.context.verifier, source, round, pairs, Math.max(minRound, this.#nextRound ?? 0));
    // A certified round that does not extend the last one can be a fork, so the certificate comes first.
    const isHistoryRead = this.#lastHeader === undefined;
    const snapshot = await this.context.verifier.verifyRound(round, pairs, { ...source, isHistoryRead });
    if (this.#lastHeader !== undefined) checkExtends(round, this.#lastHeader);
    else if (from !== undefined) checkFirstFrom(round, from);
    if (isHistoryRead) await this.context.verifier.branches.checkBranchFrom(round, source);
    return snapshot;
  }

  #isReturnDue({ endpoint }: Source): boolean {
    return performance.now() >= this.#nextReturnTimeMs && this.context.pool.hasPreferredEndpoint(endpoint);
  }

  #scheduleNextReturn(): void {
    // An endpoint that has worked for long starts again at the shortest interval.
    if (performance.now() > this.#nextReturnTimeMs + MAX_RETURN_INTERVAL_MS) this.#returnIntervalMs = MIN_RETURN_INTERVAL_MS;
    this.#nextReturnTimeMs = performance.now() + this.#returnIntervalMs;
    this.#returnIntervalMs = Math.min(2 * this.#returnIntervalMs, MAX_RETURN_INTERVAL_MS);
  }

  /** Returns the next verified round of a connection, and how long the endpoint took to send it. */
  async #receiveRound(source: Source, scope: RequestScope, events: EventReader, minRound: number, minTimeoutMs: number) {
    const { polls } = this.context;
    const startTimeMs = performance.now();
    let deadlineMs = startTimeMs + Math.max(this.#getRoundTimeoutMs(), minTimeoutMs);
    scope.startTimeout(deadlineMs - startTimeMs);
    // The local clock may be slow, so the deadline moves up once the round is known to exist.
    const checkOtherEndpoints = () => {
      polls.pollIfOverdue(source.signal);
      const nowMs = performance.now();
      const shortDeadlineMs = Math.max(
        startTimeMs + Math.max(polls.overdueDelayMs, minTimeoutMs),
        nowMs + KNOWN_ROUND_TIMEOUT_MS,
      );
      if (shortDeadlineMs >= deadlineMs || !polls.hasAlternative(this.#nextRound ?? 1)) return;
      deadlineMs = shortDeadlineMs;
      scope.stopTimeout();
      scope.startTimeout(deadlineMs - nowMs);
    };
    checkOtherEndpoints();
    const interval = setInterval(checkOtherEndpoints, POLL_CHECK_INTERVAL_MS);

    try {
      const data = await events.readEvent();
      const waitMs = performance.now() - startTimeMs;
      // The deadline also covers the handovers and committees that the round needs. Those that arrive in time stay verified.
      const round = parseResponse(roundSchema, data, "stream event");
      const snapshot = await this.#verifyEvent(round, { endpoint: source.endpoint, signal: scope.signal }, minRound);
      return { snapshot, isFlaggedStale: round.stale === true, waitMs };
    } finally {
      clearInterval(interval);
      scope.stopTimeout();
    }
  }

  /** Returns if the subscription should connect anew although the endpoint has not failed. */
  async *#readConnection(source: Source): AsyncGenerator<Snapshot, void> {
    const { verifier, polls, reader } = this.context;
    const { genesis } = verifier;
    const { pairs, skipsBacklog } = this.options;
    const minRound = Math.max(verifier.newestRound, this.#nextRound ?? 1);
    const start = this.#nextRound === undefined || skipsBacklog ? { min_round: minRound } : { from: this.#nextRound };
    const scope = new RequestScope(source.signal);
    const chunks = source.endpoint.readEvents({ ...start, pairs: this.#requestedPairs }, scope.signal);
    this.#latestEvents = skipsBacklog ? new LatestEventReader(chunks) : undefined;
    const events = this.#latestEvents ?? new OrderedEventReader(chunks);
    // How long the endpoint has kept the subscription waiting for rounds that were known to exist.
    let lagTimeMs = 0;
    try {
      for (let isFirstEvent = true; ; isFirstEvent = false) {
        const wasBehind = polls.hasAlternative(this.#nextRound ?? Infinity);
        const minTimeoutMs = isFirstEvent ? source.endpoint.requestTimeoutMs : 0;
        const { snapshot, isFlaggedStale, waitMs } = await this.#receiveRound(source, scope, events, minRound, minTimeoutMs);
        if (!snapshot.hasResults(pairs)) {
          this.#omittedPairs = this.#omittedPairs.filter((pair) => !snapshot.isListed(pair));
          return;
        }

        if (isFirstEvent && "min_round" in start) await polls.checkNotSuperseded(snapshot, source);

        const isOld = snapshot.ageMs > genesis.maxAgeMs;
        lagTimeMs = wasBehind && polls.hasAlternative(snapshot.round + 1) ? lagTimeMs + waitMs : 0;
        this.#lastHeader = snapshot.header;
        this.#yieldedCount++;
        if (!isOld && !isFlaggedStale) this.context.pool.recordSuccess(source.endpoint);
        // Old rounds do not advance the root of trust. The next round reports a fork or an expiry that the refresh meets.
        reader.startBackgroundRefresh(source.signal);
        yield pairs !== undefined && this.#omittedPairs.length > 0 ? snapshot.selectPairs(pairs) : snapshot;
        this.#reconnection?.notifyWaiters();
        this.#reconnection = undefined;
        source.signal?.throwIfAborted();
        if (lagTimeMs > source.endpoint.requestTimeoutMs || (isOld && !isFirstEvent && waitMs > genesis.periodMs / 2))
          throw new UnavailableError(`round ${snapshot.round} took ${Math.round(waitMs)} ms, too slow to catch up`);
        if (!isOld && this.#isReturnDue(source)) {
          this.#scheduleNextReturn();
          return;
        }
      }
    } finally {
      this.#reconnection ??= new Notifier();
      this.#latestEvents?.close();
      scope.close();
    }
  }
}
