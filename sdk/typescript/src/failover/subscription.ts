import { addJitter, RequestScope, runWithTimeout, type Signal, sleep, TimeoutError } from "../util/cancellation.js";
import { hasApiCode, ignoreEndpointError, type Source } from "../transport/endpoint.js";
import { NotListedError, type TruncatedError, UnavailableError, UnsupportedFormatError } from "../util/errors.js";
import { type EventReader, LatestEventReader, OrderedEventReader } from "../transport/event-readers.js";
import { combineFailures, type Failure } from "./pool.js";
import { checkExtends, checkFirstFrom, isUncertified } from "../chain/header.js";
import { parseEvent } from "../transport/stream-events.js";
import { Notifier } from "../util/notifier.js";
import type { Reader } from "./reader.js";
import { readLatestRound } from "./reads.js";
import { MAX_RANGE_ROUNDS, type Pairs, type Round, type TrustedHeader } from "../chain/schema.js";
import type { Snapshot } from "../trust/snapshot.js";
import { WrongNetworkError } from "./certificates.js";
import { NoFormat1ProofError } from "./verifier.js";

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
    private readonly reader: Reader,
    private readonly options: SubscriptionOptions,
  ) {}

  async *readSnapshots(signal: Signal): AsyncGenerator<Snapshot, never> {
    this.#truncationAtStart = this.reader.verifier.trust.lastTruncation;
    for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      if (this.options.from !== undefined && this.#lastHeader === undefined) await this.reader.prepareHistoryRead(signal);
      const startCount = this.#yieldedCount;
      const failures: Failure[] = [];
      for (const endpoint of this.reader.pool.listEndpoints()) {
        this.#checkTrust();
        try {
          yield* this.#readConnection({ endpoint, signal });
          break;
        } catch (error) {
          const failure = await this.reader.pool.recordFailure({ endpoint, signal }, error, true);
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
    const { genesis, options, clockErrorMs } = this.reader.verifier.trust;
    if (options.now() + clockErrorMs >= genesis.getSampleTimeMs(this.#nextRound ?? 1)) await this.#reconnection?.waitForChange();
  }

  #checkTrust(): void {
    const { trust } = this.reader.verifier;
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
      failures.filter(({ error }) => error instanceof type).length === this.reader.verifier.endpointSet.endpoints.length;
    if (haveAllFailedWith(UnsupportedFormatError) || (isStarting && haveAllFailedWith(WrongNetworkError)))
      throw combineFailures(failures);
    const { pairs = [] } = this.options;
    for (const { endpoint } of failures.filter(({ error }) => hasApiCode(error, "unknown_pair"))) {
      const snapshot = await runWithTimeout(signal, endpoint.requestTimeoutMs, (attemptSignal) =>
        readLatestRound(this.reader.verifier, { endpoint, signal: attemptSignal }, this.options.pairs),
      ).catch(async (error: unknown) => {
        await this.reader.pool.recordFailure({ endpoint, signal }, error, true);
      });
      if (snapshot === undefined) continue;
      this.#omittedPairs = pairs.filter((pair) => !snapshot.isListed(pair));
      if (!isStarting) continue;
      await this.reader.listings.loadVersion1Committees(signal).catch(ignoreEndpointError);
      const unknownPair = this.#omittedPairs.find((pair) => !this.reader.verifier.trust.wasListed(pair, snapshot.round));
      if (unknownPair !== undefined) throw new NotListedError(unknownPair, snapshot.round);
    }
  }

  get #requestedPairs(): Pairs {
    const pairs = this.options.pairs?.filter((pair) => !this.#omittedPairs.includes(pair));
    return pairs?.length === 0 ? this.reader.verifier.probePairs : pairs;
  }

  get #nextRound(): number | undefined {
    return this.#lastHeader === undefined ? this.options.from : this.#lastHeader.round + 1;
  }

  /** Returns the time until the next round is overdue. A partitioned node sends heartbeats, so silence is no criterion. */
  #getRoundTimeoutMs(): number {
    const { genesis, options } = this.reader.verifier.trust;
    const untilSampleMs = genesis.getSampleTimeMs(this.#nextRound ?? 1) - options.now();
    return Math.min(Math.max(untilSampleMs, 0), MAX_WAIT_MS) + this.reader.polls.overdueDelayMs;
  }

  /** If `followsBase`, the endpoint has sent an uncertified base before `round`, and `#readGap` reads what precedes `round`. */
  async #verifyEvent(round: Round, followsBase: boolean, source: Source, minRound: number): Promise<Snapshot> {
    const { verifier } = this.reader;
    const answer = { round, pairs: this.#requestedPairs };
    const nextRound = this.#nextRound;
    if (nextRound === undefined || this.options.skipsBacklog)
      return verifier.verifyLatestRound(answer, Math.max(minRound, nextRound ?? 0), source);

    // A certified round that does not extend the last one can be a fork or a truncation, so its proof comes first.
    await verifier.prefetchLeaves(round, source).catch(ignoreEndpointError);
    await verifier.verifyPastHeader(round, source);
    this.#checkTrust();
    if (followsBase && round.previous_round >= nextRound) return verifier.verifyResults(answer, source);
    if (this.#lastHeader === undefined) checkFirstFrom(round, nextRound);
    else checkExtends(round, this.#lastHeader);
    return verifier.verifyResults(answer, source);
  }

  /** Yields the rounds from `#nextRound` up to `lastRound` whose certificates any endpoint has. */
  async *#readGap(lastRound: number, signal: Signal): AsyncGenerator<Snapshot, void> {
    for (let from = this.#nextRound; from !== undefined && from <= lastRound; from = this.#nextRound) {
      const limit = Math.min(lastRound - from + 1, MAX_RANGE_ROUNDS);
      for (const snapshot of await this.reader.getRounds(from, limit, this.options.pairs, signal)) {
        if (snapshot.round > lastRound) return;
        this.#checkTrust();
        this.#lastHeader = snapshot.header;
        yield snapshot;
      }
    }
  }

  #isReturnDue({ endpoint }: Source): boolean {
    return performance.now() >= this.#nextReturnTimeMs && this.reader.pool.hasPreferredEndpoint(endpoint);
  }

  #scheduleNextReturn(): void {
    // An endpoint that has worked for long starts again at the shortest interval.
    if (performance.now() > this.#nextReturnTimeMs + MAX_RETURN_INTERVAL_MS) this.#returnIntervalMs = MIN_RETURN_INTERVAL_MS;
    this.#nextReturnTimeMs = performance.now() + this.#returnIntervalMs;
    this.#returnIntervalMs = Math.min(2 * this.#returnIntervalMs, MAX_RETURN_INTERVAL_MS);
  }

  /** Returns the next verified round of a connection, and how long the endpoint took to send it. */
  async #receiveRound(source: Source, scope: RequestScope, events: EventReader, minRound: number, minTimeoutMs: number) {
    const { polls } = this.reader;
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
      let followsBase = false;
      for (;;) {
        const event = await events.readEvent();
        const waitMs = performance.now() - startTimeMs;
        const round = parseEvent(event);
        followsBase ||= isUncertified(round);
        // A connection for the latest round can begin with the one that was yielded last.
        if (isUncertified(round) || (!isOrdered && round.hash === this.#lastHeader?.hash)) continue;
        // The deadline also covers the handovers and committees that the round needs. Those that arrive in time stay verified.
        const verifyEvent = () => this.#verifyEvent(round, followsBase, { ...source, signal: scope.signal }, minRound);
        const snapshot = await verifyEvent().catch(async (error: unknown) => {
          // The requests that every connection repeats can exceed the deadline by themselves.
          if (scope.signal.reason instanceof TimeoutError && this.reader.verifier.trust.isStale)
            this.reader.startCheckpointRefresh(source.signal);
          if (!(error instanceof NoFormat1ProofError && isOrdered)) throw error;
          // Each page of these headers has its own timeout.
          clearInterval(interval);
          scope.stopTimeout();
          await this.reader.verifier.linkFormat1Headers(round, source);
          scope.startTimeout(source.endpoint.requestTimeoutMs);
          return verifyEvent();
        });
        return { snapshot, isFlaggedStale: round.stale === true, waitMs };
      }
    } finally {
      clearInterval(interval);
      scope.stopTimeout();
    }
  }

  /** Returns if the subscription should connect anew although the endpoint has not failed. */
  async *#readConnection(source: Source): AsyncGenerator<Snapshot, void> {
    const { verifier, polls, listings } = this.reader;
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
        const { snapshot, isFlaggedStale, waitMs } = await this.#receiveRound(source, scope, events, minRound, minTimeoutMs);
        if (!snapshot.hasResults(pairs)) {
          this.#omittedPairs = this.#omittedPairs.filter((pair) => !snapshot.isListed(pair));
          return;
        }

        if (isFirstEvent && from === undefined) await polls.checkNotSuperseded(snapshot, source);
        await listings.prepareSnapshot(snapshot, pairs, source.signal);
        if (!skipsBacklog) yield* this.#readGap(snapshot.previousRound, source.signal);
        this.#checkTrust();

        const isOld = snapshot.ageMs > genesis.maxAgeMs;
        lagTimeMs = wasBehind && polls.hasAlternative(snapshot.round + 1) ? lagTimeMs + waitMs : 0;
        this.#lastHeader = snapshot.header;
        this.#yieldedCount++;
        if (!isOld && !isFlaggedStale) this.reader.pool.recordSuccess(source.endpoint);
        // Old rounds do not advance the root of trust. The next round reports a fork or an expiry that the refresh meets.
        this.reader.refreshAgingCheckpoint();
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
