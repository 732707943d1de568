import { addJitter, RequestScope, runWithTimeout, type Signal, sleep } from "../util/cancellation.js";
import { hasApiCode, ignoreEndpointError, type Source } from "../transport/endpoint.js";
import { NotListedError, type TruncatedError, UnavailableError, UnknownError, UnsupportedFormatError } from "../util/errors.js";
import { type EventReader, LatestEventReader, OrderedEventReader } from "../transport/event-readers.js";
import { combineFailures, type EndpointPool, type Failure } from "./pool.js";
import { checkExtends, checkFirstFrom, checkHash, isUncertified } from "../chain/header.js";
import { parseResponse } from "../chain/json.js";
import { Notifier } from "../util/notifier.js";
import type { OverduePolls } from "./polls.js";
import type { Reader } from "./reader.js";
import { readLatestRound } from "./reads.js";
import { type Pairs, type Round, roundSchema, type TrustedHeader } from "../chain/schema.js";
import type { Snapshot } from "../trust/snapshot.js";
import { WrongNetworkError } from "./certificates.js";
import type { Listings } from "./listings.js";
import type { Verifier } from "./verifier.js";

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
/** Bounds the memory for the bases of restarts, which only the next certified round proves. */
const MAX_CONSECUTIVE_BASE_COUNT = 1000;

/** What the subscriptions of one client share. */
export interface SubscriptionContext {
  verifier: Verifier;
  pool: EndpointPool;
  polls: OverduePolls;
  reader: Reader;
  listings: Listings;
}

export interface SubscriptionOptions {
  from?: number | undefined;
  pairs: Pairs;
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
  /** The last truncation when the subscription began. A later one ends it, unless it skips rounds anyway. */
  #truncationAtStart: TruncatedError | undefined;
  #yieldedCount = 0;
  #returnIntervalMs = MIN_RETURN_INTERVAL_MS;
  #nextReturnTimeMs = 0;

  constructor(
    private readonly context: SubscriptionContext,
    private readonly options: SubscriptionOptions,
  ) {}

  async *readSnapshots(signal: Signal): AsyncGenerator<Snapshot, never> {
    this.#truncationAtStart = this.context.verifier.trust.lastTruncation;
    for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      if (this.options.from !== undefined && this.#lastHeader === undefined) await this.context.reader.prepareHistoryRead(signal);
      const startCount = this.#yieldedCount;
      const failures: Failure[] = [];
      for (const endpoint of this.context.pool.listEndpoints()) {
        this.#checkTrust();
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

  #checkTrust(): void {
    const { trust } = this.context.verifier;
    trust.checkUsable();
    if (this.options.skipsBacklog) return;
    trust.checkAcknowledged();
    trust.checkNoTruncationSince(this.#truncationAtStart);
  }

  /**
   * Throws if no retry corrects `failures`: every endpoint has a newer format or, before the first round, the genesis file is wrong
   * or a pair was never listed. It omits the other unlisted pairs from later requests.
   */
  async #checkConfiguration(failures: Failure[], signal: Signal): Promise<void> {
    const isStarting = this.#yieldedCount === 0;
    const haveAllFailedWith = (type: typeof WrongNetworkError | typeof UnsupportedFormatError) =>
      failures.filter(({ error }) => error instanceof type).length === this.context.verifier.endpointSet.endpoints.length;
    if (haveAllFailedWith(UnsupportedFormatError) || (isStarting && haveAllFailedWith(WrongNetworkError)))
      throw combineFailures(failures);
    const { pairs = [] } = this.options;
    for (const { endpoint } of failures.filter(({ error }) => hasApiCode(error, "unknown_pair"))) {
      const snapshot = await runWithTimeout(signal, endpoint.requestTimeoutMs, (attemptSignal) =>
        readLatestRound(this.context.verifier, { endpoint, signal: attemptSignal }, this.options.pairs),
      ).catch(async (error: unknown) => {
        await this.context.pool.recordFailure({ endpoint, signal }, error, true);
      });
      if (snapshot === undefined) continue;
      this.#omittedPairs = pairs.filter((pair) => !snapshot.isListed(pair));
      if (!isStarting) continue;
      await this.context.listings.loadVersion1Committees(signal).catch(ignoreEndpointError);
      const unknownPair = this.#omittedPairs.find((pair) => !this.context.verifier.trust.wasListed(pair, snapshot.round));
      if (unknownPair !== undefined) throw new NotListedError(unknownPair, snapshot.round);
    }
  }

  get #requestedPairs(): Pairs {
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

  /** `bases` are the bases of restarts that directly precede `round`, without their own certificates. */
  async #verifyEvent(bases: Round[], round: Round, source: Source, minRound: number): Promise<Snapshot> {
    const { verifier } = this.context;
    const answer = { round, pairs: this.#requestedPairs };
    const nextRound = this.#nextRound;
    if (nextRound === undefined || this.options.skipsBacklog)
      return verifier.verifyLatestRound(answer, Math.max(minRound, nextRound ?? 0), source);

    // A certified round that does not extend the last one can be a fork or a truncation, so its proof comes first.
    await verifier.prefetchLeaves(round, source).catch(ignoreEndpointError);
    await verifier.verifyPastHeader(round, source);
    this.#checkTrust();
    let parent = this.#lastHeader;
    for (const header of [...bases, round]) {
      if (parent === undefined) checkFirstFrom(header, nextRound);
      else checkExtends(header, parent);
      checkHash(header);
      parent = header;
    }
    return verifier.verifyResults(answer, source);
  }

  /** Yields those of the verified `bases` whose certificates any endpoint has. */
  async *#readBases(bases: Round[], signal: Signal): AsyncGenerator<Snapshot, void> {
    const { pairs } = this.options;
    for (const base of bases) {
      const snapshot = await this.context.reader.getRound(base.round, { pairs }, signal).catch((error: unknown) => {
        if (!(error instanceof UnknownError)) throw error;
      });
      this.#lastHeader = base;
      if (snapshot) yield pairs ? snapshot.selectPairs(pairs) : snapshot;
    }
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
      const isOrdered = this.#nextRound !== undefined && this.options.skipsBacklog !== true;
      const bases: Round[] = [];
      for (;;) {
        const data = await events.readEvent();
        const waitMs = performance.now() - startTimeMs;
        const round = parseResponse(roundSchema, data, "stream event");
        // A connection for the latest round can begin with the one that was yielded last.
        if (!isOrdered && (isUncertified(round) || round.hash === this.#lastHeader?.hash)) continue;
        if (isUncertified(round) && bases.push({ ...round, prices: [] }) <= MAX_CONSECUTIVE_BASE_COUNT) continue;
        // The deadline also covers the handovers and committees that the round needs. Those that arrive in time stay verified.
        const snapshot = await this.#verifyEvent(bases, round, { endpoint: source.endpoint, signal: scope.signal }, minRound);
        return { bases, snapshot, isFlaggedStale: round.stale === true, waitMs };
      }
    } finally {
      clearInterval(interval);
      scope.stopTimeout();
    }
  }

  /** Returns if the subscription should connect anew although the endpoint has not failed. */
  async *#readConnection(source: Source): AsyncGenerator<Snapshot, void> {
    const { verifier, polls, reader, listings } = this.context;
    const { genesis } = verifier;
    const { pairs, skipsBacklog } = this.options;
    const minRound = verifier.trust.newestRound;
    const from = skipsBacklog ? undefined : this.#nextRound;
    const scope = new RequestScope(source.signal);
    const chunks = source.endpoint.readEvents({ from, pairs: this.#requestedPairs, ...verifier.proofQuery }, scope.signal);
    this.#latestEvents = skipsBacklog ? new LatestEventReader(chunks) : undefined;
    const events = this.#latestEvents ?? new OrderedEventReader(chunks);
    // How long the endpoint has kept the subscription waiting for rounds that were known to exist.
    let lagTimeMs = 0;
    try {
      for (let isFirstEvent = true; ; isFirstEvent = false) {
        const wasBehind = polls.hasAlternative(this.#nextRound ?? Infinity);
        const minTimeoutMs = isFirstEvent ? source.endpoint.requestTimeoutMs : 0;
        const { bases, snapshot, isFlaggedStale, waitMs } = await this.#receiveRound(
          source,
          scope,
          events,
          minRound,
          minTimeoutMs,
        );
        if (!snapshot.hasResults(pairs)) {
          this.#omittedPairs = this.#omittedPairs.filter((pair) => !snapshot.isListed(pair));
          return;
        }

        if (isFirstEvent && from === undefined) await polls.checkNotSuperseded(snapshot, source);
        await listings.prepareSnapshot(snapshot, pairs, source.signal);
        yield* this.#readBases(bases, source.signal);
        this.#checkTrust();

        const isOld = snapshot.ageMs > genesis.maxAgeMs;
        lagTimeMs = wasBehind && polls.hasAlternative(snapshot.round + 1) ? lagTimeMs + waitMs : 0;
        this.#lastHeader = snapshot.header;
        this.#yieldedCount++;
        if (!isOld && !isFlaggedStale) this.context.pool.recordSuccess(source.endpoint);
        // Old rounds do not advance the root of trust. The next round reports a fork or an expiry that the refresh meets.
        reader.refreshAgingCheckpoint();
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
