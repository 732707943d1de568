import pLimit from "p-limit";
import type { Endpoint, Source } from "../transport/endpoint.js";
import type { Pairs } from "../chain/schema.js";
import { Snapshot, StaleError } from "../trust/snapshot.js";
import { setBounded } from "../util/bounded-map.js";
import { raceSignal, type Signal, sleep } from "../util/cancellation.js";
import { EndpointError, NotPublishedError, type OracleError, UnavailableError } from "../util/errors.js";
import { SharedRequests } from "../util/shared-requests.js";
import { Listings } from "./listings.js";
import { OverduePolls } from "./polls.js";
import { type EndpointErrorHandler, EndpointPool, type Read, type ReadKind } from "./pool.js";
import { type RangeEntry, readRounds } from "./ranges.js";
import { readLatestRound, readRound } from "./reads.js";
import { BehindError, type RoundSelection, type Verifier } from "./verifier.js";
import { ViewSet } from "./view-set.js";

const MAX_CONCURRENT_LATEST_READS = 8;
const MAX_CONCURRENT_HISTORY_READS = 32;
const MAX_CACHED_ROUND_COUNT = 64;
const MAX_CATCH_UP_MS = 500;
const CATCH_UP_INTERVAL_MS = 25;
const CHECKPOINT_REFRESH_INTERVAL_MS = 60_000;

type RoundSelector = number | "latest";

/** A round that is fresh on the local clock. */
interface LatestAnswer {
  endpoint: Endpoint;
  snapshot: Snapshot;
  staleFlag?: StaleError;
}

/** Holds what the reads and subscriptions of one client share, and bounds the requests that any number of concurrent reads cause. */
export class Reader {
  readonly views = new ViewSet();
  readonly pool: EndpointPool;
  readonly polls: OverduePolls;
  readonly listings: Listings;
  readonly #requests = new SharedRequests<Snapshot>();
  /** The rounds for which a request for some of their pairs is in flight. */
  readonly #partialRequests = new Set<RoundSelector>();
  // History has a queue of its own, so that it cannot delay the latest value.
  readonly #queues = { latest: pLimit(MAX_CONCURRENT_LATEST_READS), history: pLimit(MAX_CONCURRENT_HISTORY_READS) };
  /** Whole rounds, by `#getCacheKey`. */
  readonly #cachedRounds = new Map<string, Snapshot>();
  #nextRefreshTimeMs = 0;

  constructor(
    readonly verifier: Verifier,
    onEndpointError: EndpointErrorHandler | undefined,
  ) {
    this.pool = new EndpointPool(verifier, onEndpointError);
    this.polls = new OverduePolls(verifier, this.views);
    this.listings = new Listings(verifier, this.pool);
  }

  /** Runs `read` on one endpoint after another, once a slot is free. */
  async runRead<Value>(kind: ReadKind, signal: Signal, read: Read<Value>): Promise<Value> {
    const { trust } = this.verifier;
    const { lastTruncation } = trust;
    trust.checkUsable();
    if (kind !== "latest") await this.prepareHistoryRead(signal);

    const runInQueue = kind === "latest" ? this.#queues.latest : this.#queues.history;
    return raceSignal(
      runInQueue(() => this.pool.readWithFailover(kind, signal, read)),
      signal,
    ).finally(() => {
      trust.checkNotForked();
      if (kind !== "latest") trust.checkNoTruncationSince(lastTruncation);
    });
  }

  /** Throws unless the checkpoint may prove history. */
  async prepareHistoryRead(signal: Signal): Promise<void> {
    const { trust, retirement } = this.verifier;
    const { lastTruncation } = trust;
    await retirement.repeatUnanswered(signal);
    trust.checkUsable();
    trust.checkNoTruncationSince(lastTruncation);
    this.refreshAgingCheckpoint();
  }

  /** Reads the latest round in the background at intervals, so that a client which reads only history does not expire. */
  refreshAgingCheckpoint(): void {
    const { trust } = this.verifier;
    const maxAgeMs = trust.options.maxCheckpointAgeMs / 4;
    if (trust.ageMs <= maxAgeMs || performance.now() < this.#nextRefreshTimeMs) return;
    this.#nextRefreshTimeMs = performance.now() + Math.min(CHECKPOINT_REFRESH_INTERVAL_MS, maxAgeMs);
    this.startCheckpointRefresh(undefined);
  }

  /** Reads the latest round in the background. Only its single requests have a timeout, so it passes any number of handovers. */
  startCheckpointRefresh(signal: Signal): void {
    // The trust state keeps a fork or a truncation for the next read.
    this.#requestRound("latest", { pairs: this.verifier.probePairs }, signal).catch(() => undefined);
  }

  /** Returns a round with at least the selected pairs. The latest is fresh, and not older than any round verified before the call. */
  async getRound(round: RoundSelector, selection: RoundSelection, signal: Signal): Promise<Snapshot> {
    const minRound = round === "latest" ? this.verifier.trust.newestRound : 0;
    for (;;) {
      // A request that was in flight before the call can return an older round.
      const snapshot = await this.#getSharedRound(round, selection, signal);
      if (snapshot.round >= minRound) return snapshot;
    }
  }

  /** Throws the certified error that `read` returns. */
  async lookUpRound(signal: Signal, read: Read<Snapshot | OracleError>): Promise<Snapshot> {
    const result = await this.runRead("lookup", signal, read);
    if (result instanceof Snapshot) return result;
    throw result;
  }

  /**
   * Also asks the next endpoint after a page that is short and ends below a verified round, and then returns the longest one.
   * An endpoint could otherwise make a caller spend a timeout on each round.
   */
  async getRounds(from: number, limit: number, pairs: Pairs, signal: Signal): Promise<Snapshot[]> {
    const getNextRound = (entries: RangeEntry[]) => (entries.at(-1)?.header.round ?? 0) + 1;
    let longest: RangeEntry[] = [];
    const entries = await this.runRead("range", signal, async (source) => {
      const { newestRound } = this.verifier.trust;
      const page = await readRounds(this.verifier, source, { from, limit, pairs });
      const nextRound = getNextRound(page);
      if (page.length === limit || nextRound > newestRound || !this.polls.hasAlternative(nextRound)) return page;
      if (page.length >= longest.length) longest = page;
      throw new NotPublishedError(`round ${nextRound} is not published`);
    }).catch((error: unknown) => {
      if (error instanceof EndpointError && longest.length > 0) return longest;
      throw error;
    });
    const snapshots = entries.flatMap(({ snapshot }) => snapshot ?? []);
    return snapshots.length > 0 ? snapshots : this.getRounds(getNextRound(entries), limit, pairs, signal);
  }

  /** A truncation changes every key, because it may have dropped the cached round. */
  #getCacheKey(round: number): string {
    return `${round} ${this.verifier.trust.lastTruncation?.restart ?? 0}`;
  }

  /** A lone read transfers only its pairs. Concurrent reads of one round share the whole round instead. */
  async #getSharedRound(round: RoundSelector, selection: RoundSelection, signal: Signal): Promise<Snapshot> {
    signal?.throwIfAborted();
    const cached = round === "latest" ? undefined : this.#cachedRounds.get(this.#getCacheKey(round));
    if (cached !== undefined) return this.prepareHistoryRead(signal).then(() => cached);
    if (selection.pairs === undefined || this.#partialRequests.has(round) || this.#requests.has(String(round)))
      return this.#requestRound(round, { pairs: undefined }, signal);
    this.#partialRequests.add(round);
    return this.#requestRound(round, selection, signal).finally(() => this.#partialRequests.delete(round));
  }

  #requestRound(round: RoundSelector, selection: RoundSelection, callerSignal: Signal): Promise<Snapshot> {
    const { verifier } = this;
    const pairs = round === "latest" ? this.views.addViewPairs(selection.pairs) : selection.pairs;
    const key = pairs ? `${round} ${pairs.join()}` : String(round);
    const sendRequest = async (signal: AbortSignal) => {
      const { lastTruncation } = verifier.trust;
      const snapshot = await (round === "latest"
        ? this.#requestLatestRound(pairs, signal)
        : this.lookUpRound(signal, (source) => readRound(verifier, source, { round, ...selection })));
      if (pairs === undefined && lastTruncation === verifier.trust.lastTruncation)
        setBounded(this.#cachedRounds, this.#getCacheKey(snapshot.round), snapshot, MAX_CACHED_ROUND_COUNT);
      if (round === "latest") this.views.storeSnapshot(snapshot);
      return snapshot;
    };

    // The failure of a request that began before the call may be outdated.
    const wasRunning = this.#requests.has(key);
    return this.#requests.join(key, callerSignal, sendRequest).catch((error: unknown) => {
      const mayBeOutdated =
        round === "latest"
          ? error instanceof StaleError
          : error instanceof NotPublishedError || error instanceof UnavailableError;
      if (!wasRunning || !mayBeOutdated) throw error;
      return this.#requests.join(key, callerSignal, sendRequest);
    });
  }

  async #requestLatestRound(pairs: Pairs, signal: AbortSignal): Promise<Snapshot> {
    try {
      const answer = await this.#readLatestAnswer(pairs, signal);
      const mayBeSuperseded = answer.staleFlag !== undefined || this.polls.isOverdue(answer.snapshot.round + 1);
      return mayBeSuperseded ? await this.#findNewerRound(answer, pairs, signal) : answer.snapshot;
    } catch (error) {
      // Only its endpoint has flagged this round as stale, and no other has a better answer. The local clock decides.
      if (error instanceof StaleError && !error.snapshot.isStale) return error.snapshot;
      throw error;
    }
  }

  #readLatestAnswer(pairs: Pairs, signal: AbortSignal): Promise<LatestAnswer> {
    const known = pairs ? undefined : this.#cachedRounds.get(this.#getCacheKey(this.verifier.trust.newestRound));
    return this.runRead("latest", signal, async (source) => {
      const { endpoint } = source;
      try {
        return { endpoint, snapshot: await this.#readBalancedRound(source, pairs, known) };
      } catch (error) {
        // A node also flags a current round as stale for a while after its start.
        if (!(error instanceof StaleError) || error.snapshot.isStale || this.polls.isOverdue(error.snapshot.round + 1))
          throw error;
        return { endpoint, snapshot: error.snapshot, staleFlag: error };
      }
    });
  }

  /** The only endpoint may be a load balancer, whose nodes receive each round at different times, so it gets time to catch up. */
  async #readBalancedRound(source: Source, pairs: Pairs, known: Snapshot | undefined): Promise<Snapshot> {
    const { trust, endpointSet } = this.verifier;
    for (let deadlineMs: number | undefined; ;) {
      try {
        return await readLatestRound(this.verifier, source, pairs, known);
      } catch (error) {
        const mayCatchUp = error instanceof BehindError && endpointSet.endpoints.length === 1 && !trust.isStale;
        deadlineMs ??= performance.now() + Math.min(endpointSet.hedgeDelayMs, MAX_CATCH_UP_MS);
        if (!mayCatchUp || performance.now() >= deadlineMs) throw error;
      }
      await sleep(CATCH_UP_INTERVAL_MS, source.signal);
    }
  }

  /** Waits up to a hedge delay for a newer round of another endpoint. */
  async #findNewerRound({ endpoint, snapshot, staleFlag }: LatestAnswer, pairs: Pairs, signal: AbortSignal): Promise<Snapshot> {
    const answers = await this.polls.pollOtherEndpoints(pairs, { endpoint, signal });
    const newest = answers.reduce((left, right) => (right.round > left.round ? right : left), snapshot);
    this.verifier.trust.checkNotForked();
    if (newest !== snapshot && staleFlag !== undefined) await this.pool.recordFailure({ endpoint, signal }, staleFlag, true);
    // The poll of a concurrent read may lack `pairs`. The next read rejects any older round.
    if (!newest.hasResults(pairs)) return (await this.#readLatestAnswer(pairs, signal)).snapshot;
    newest.checkAge();
    return newest;
  }
}
