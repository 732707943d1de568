import pLimit from "p-limit";
import { setBounded } from "../util/bounded-map.js";
import { raceSignal, sleep } from "../util/cancellation.js";
import { type Endpoint, hasApiCode, type Source } from "../transport/endpoint.js";
import { EndpointError, NotPublishedError, SkippedError, StaleError, UnavailableError } from "../util/errors.js";
import type { EndpointPool, ReadKind } from "./pool.js";
import { LastPriceFinder } from "./last-price.js";
import type { OverduePolls } from "./polls.js";
import { readRounds } from "./ranges.js";
import { readLatestRound, readRound } from "./reads.js";
import { SharedRequests } from "../util/shared-requests.js";
import type { Snapshot } from "../trust/snapshot.js";
import type { Verifier } from "./verifier.js";
import type { ViewSet } from "./view-set.js";

const MAX_CONCURRENT_LATEST_READS = 8;
const MAX_CONCURRENT_HISTORY_READS = 32;
const MAX_CACHED_ROUND_COUNT = 64;
const CHECKPOINT_REFRESH_INTERVAL_MS = 60_000;

type RoundSelector = number | "latest";

/** A round that is fresh on the local clock. */
interface LatestAnswer {
  endpoint: Endpoint;
  snapshot: Snapshot;
  staleFlag?: StaleError;
}

/** A refresh in the background. `completion` never rejects. */
interface RefreshTask {
  startTimeMs: number;
  completion: Promise<void>;
}

/** Bounds the requests that any number of concurrent reads cause. */
export class Reader {
  readonly #requests = new SharedRequests<Snapshot>();
  /** The rounds for which a request for some of their pairs is in flight. */
  readonly #partialRequests = new Set<RoundSelector>();
  // History has a queue of its own, so that it cannot delay the latest value.
  readonly #queues = { latest: pLimit(MAX_CONCURRENT_LATEST_READS), history: pLimit(MAX_CONCURRENT_HISTORY_READS) };
  /** Whole rounds, by number. */
  readonly #cachedRounds = new Map<number, Snapshot>();
  readonly #lastPrices: LastPriceFinder;
  #nextRefreshTimeMs = 0;
  #nextBackgroundRefreshTimeMs = 0;
  /** When each endpoint last answered with a verified, stale latest round. */
  readonly #staleAnswerTimesMs = new Map<Endpoint, number>();
  /** When an endpoint last refused a latest round because it was behind. */
  #behindAnswerTimeMs = -Infinity;
  /** The last refresh has left the checkpoint stale without the answer of every endpoint. */
  #isRefreshIncomplete = false;
  #runningRefresh: RefreshTask | undefined;

  constructor(
    private readonly verifier: Verifier,
    private readonly pool: EndpointPool,
    private readonly views: ViewSet,
    private readonly polls: OverduePolls,
    private readonly endpoints: Endpoint[],
    private readonly hedgeDelayMs: number,
  ) {
    this.#lastPrices = new LastPriceFinder(verifier);
  }

  /** Runs `read` on one endpoint after another, once a slot is free. */
  async runRead<Value>(
    kind: ReadKind,
    signal: AbortSignal | undefined,
    read: (source: Source) => Promise<Value>,
  ): Promise<Value> {
    const { trust } = this.verifier;
    trust.checkUsable();
    if (kind !== "latest") await this.refreshCheckpoint(signal);

    const runInQueue = kind === "latest" ? this.#queues.latest : this.#queues.history;
    const value = await raceSignal(
      runInQueue(() =>
        this.pool.readWithFailover(kind, signal, (source) => read({ ...source, isHistoryRead: kind !== "latest" })),
      ),
      signal,
    );
    trust.checkNotForked();
    return value;
  }

  /** Returns a round with at least `pairs`. The latest is fresh, and not older than any round verified before the call. */
  async getRound(round: RoundSelector, pairs: string[] | undefined, signal: AbortSignal | undefined): Promise<Snapshot> {
    const minRound = round === "latest" ? this.verifier.newestRound : 0;
    for (;;) {
      // A request that was in flight before the call can return an older round.
      const snapshot = await this.#getSharedRound(round, pairs, signal);
      if (snapshot.round >= minRound) return snapshot;
    }
  }

  /**
   * Also asks the next endpoint after a short page that ends below a verified round, and then returns the longest one.
   * An endpoint could otherwise make a caller spend a timeout on each round.
   */
  async getRounds(
    from: number,
    limit: number,
    pairs: string[] | undefined,
    signal: AbortSignal | undefined,
  ): Promise<Snapshot[]> {
    let longest: Snapshot[] = [];
    return this.runRead("range", signal, async (source) => {
      const { newestRound } = this.verifier;
      const page = await readRounds(this.verifier, source, from, limit, pairs);
      const nextRound = (page.at(-1)?.round ?? 0) + 1;
      if (page.length === limit || nextRound > newestRound || !this.polls.hasAlternative(nextRound)) return page;
      if (page.length > longest.length) longest = page;
      throw new NotPublishedError(`round ${nextRound} is not published`);
    }).catch((error: unknown) => {
      this.verifier.trust.checkNotForked();
      if (error instanceof EndpointError && longest.length > 0) return longest;
      throw error;
    });
  }

  /** Returns the newest round that prices `pair`, given that `latest` does not, or `latest` if no endpoint knows one. */
  async getLastPricedRound(
    pair: string,
    latest: Snapshot,
    minPricedRound: number,
    signal: AbortSignal | undefined,
  ): Promise<Snapshot> {
    let denialCount = 0;
    const search = async (kind: ReadKind): Promise<Snapshot> => {
      const result = await this.runRead(kind, signal, async (source) => {
        const snapshot = await this.#lastPrices.readLastPricedRound(source, pair, latest, minPricedRound, kind === "lookup");
        if (snapshot !== undefined) return snapshot;
        // The denial is unsigned, so the other endpoints are asked too.
        denialCount++;
        throw new NotPublishedError(`the endpoint has no round that prices pair ${pair}`);
      });
      return result === "unproven" ? search("range") : result;
    };
    return search("lookup").catch((error: unknown) => {
      if (!(error instanceof EndpointError) || denialCount === 0) throw error;
      const shownRound = this.verifier.getNewestPricedRound(pair);
      if (shownRound === 0 || shownRound > latest.round) return latest;
      throw new UnavailableError(`round ${shownRound} prices pair ${pair}, but ${error.message}`, { cause: error });
    });
  }

  /** A cached round may have been verified before the client knew of its committee's retirement. */
  async #evictUnlinkedRound(round: number, signal: AbortSignal | undefined): Promise<void> {
    const { trust } = this.verifier;
    const isLinked = () => trust.ancestors.hashes.has(this.#cachedRounds.get(round)?.hash ?? "");
    this.startBackgroundRefresh(undefined);
    if (isLinked() && !trust.ancestors.isProvisional) return;
    await this.prepareAncestryCheck(round, signal);
    if (trust.needsAncestry(round) && !isLinked()) this.#cachedRounds.delete(round);
  }

  /** Refreshes the checkpoint before a stale `round`, because its committee may have retired since. */
  async prepareAncestryCheck(round: number, signal: AbortSignal | undefined): Promise<void> {
    const { genesis, options } = this.verifier.trust;
    const isStale = options.now() - genesis.getSampleTimeMs(round) > genesis.maxAgeMs;
    if (isStale && !options.trustExpiredCheckpoint) await this.refreshCheckpoint(signal);
  }

  /** A lone read transfers only its pairs. Concurrent reads of one round share the whole round instead. */
  async #getSharedRound(round: RoundSelector, pairs: string[] | undefined, signal: AbortSignal | undefined): Promise<Snapshot> {
    if (round !== "latest" && this.#cachedRounds.has(round)) await this.#evictUnlinkedRound(round, signal);
    const isCached = round !== "latest" && this.#cachedRounds.has(round);
    if (pairs !== undefined && !isCached && !this.#partialRequests.has(round) && !this.#requests.has(String(round))) {
      this.#partialRequests.add(round);
      return this.#requestRound(round, pairs, signal).finally(() => this.#partialRequests.delete(round));
    }
    signal?.throwIfAborted();
    this.verifier.trust.checkUsable();
    const snapshot =
      (isCached ? this.#cachedRounds.get(round) : undefined) ?? (await this.#requestRound(round, undefined, signal));
    // Only an answer for the pair says whether it is delisted or unknown.
    return (pairs ?? []).every((pair) => snapshot.isListed(pair)) ? snapshot : this.#requestRound(round, pairs, signal);
  }

  #requestRound(
    round: RoundSelector,
    callerPairs: string[] | undefined,
    callerSignal: AbortSignal | undefined,
  ): Promise<Snapshot> {
    const { verifier } = this;
    const pairs = round === "latest" ? this.views.addViewPairs(callerPairs) : callerPairs;
    const key = pairs ? `${round} ${pairs.join()}` : String(round);
    const sendRequest = async (signal: AbortSignal) => {
      const result = await (round === "latest"
        ? this.#requestLatestRound(pairs, signal)
        : this.runRead("lookup", signal, (source) => readRound(verifier, source, round, pairs)));
      if (result instanceof SkippedError) throw result;
      if (pairs === undefined) setBounded(this.#cachedRounds, result.round, result, MAX_CACHED_ROUND_COUNT);
      if (round === "latest") this.views.storeSnapshot(result);
      return result;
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

  async #requestLatestRound(pairs: string[] | undefined, signal: AbortSignal): Promise<Snapshot> {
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

  #readLatestAnswer(pairs: string[] | undefined, signal: AbortSignal): Promise<LatestAnswer> {
    const known = pairs ? undefined : this.#cachedRounds.get(this.verifier.newestRound);
    return this.runRead("latest", signal, async (source) => {
      const { endpoint } = source;
      try {
        return { endpoint, snapshot: await readLatestRound(this.verifier, source, pairs, known) };
      } catch (error) {
        if (error instanceof StaleError) this.#staleAnswerTimesMs.set(endpoint, performance.now());
        if (hasApiCode(error, "behind", "syncing")) this.#behindAnswerTimeMs = performance.now();
        // A node also flags a current round as stale for a while after its start.
        if (!(error instanceof StaleError) || error.snapshot.isStale || this.polls.isOverdue(error.snapshot.round + 1))
          throw error;
        return { endpoint, snapshot: error.snapshot, staleFlag: error };
      }
    });
  }

  /** Waits up to a hedge delay for a newer round of another endpoint. */
  async #findNewerRound(
    { endpoint, snapshot, staleFlag }: LatestAnswer,
    pairs: string[] | undefined,
    signal: AbortSignal,
  ): Promise<Snapshot> {
    const answers = await this.polls.pollOtherEndpoints(pairs, { endpoint, signal });
    const newest = answers.reduce((left, right) => (right.round > left.round ? right : left), snapshot);
    this.verifier.trust.checkNotForked();
    if (newest !== snapshot && staleFlag !== undefined) await this.pool.recordFailure({ endpoint, signal }, staleFlag, true);
    // The poll of a concurrent read may lack `pairs`. The next request names its round as `min_round`.
    if (!newest.hasResults(pairs)) return (await this.#readLatestAnswer(pairs, signal)).snapshot;
    newest.checkAge();
    return newest;
  }

  /** Reads the latest round if it can, so that a client which reads only history does not keep an old checkpoint. */
  async refreshCheckpoint(signal: AbortSignal | undefined): Promise<void> {
    if (!this.#isRefreshDue) return this.#repeatIncompleteRefresh(signal);
    signal?.throwIfAborted();
    try {
      await this.#runRefresh(signal);
    } catch (error) {
      // Otherwise callers with short deadlines would never complete a refresh.
      if (signal?.aborted === true) this.#joinBackgroundRefresh(undefined);
      throw error;
    }
  }

  /** Starts at most one refresh of an aging root of trust per interval, whatever its outcome. */
  startBackgroundRefresh(signal: AbortSignal | undefined): void {
    const { trust } = this.verifier;
    if (trust.ageMs <= trust.options.maxCheckpointAgeMs / 4) return;
    if (!this.#isRefreshDue || performance.now() < this.#nextBackgroundRefreshTimeMs) return;
    this.#nextBackgroundRefreshTimeMs = this.#computeNextRefreshTimeMs();
    this.#joinBackgroundRefresh(signal);
  }

  /** A slow endpoint may have recovered. One that still hangs must not cost each read a timeout. */
  async #repeatIncompleteRefresh(signal: AbortSignal | undefined): Promise<void> {
    if (!this.#isRefreshIncomplete || !this.verifier.trust.isStale) return;
    const { startTimeMs, completion } = this.#joinBackgroundRefresh(undefined);
    const waitMs = startTimeMs + this.hedgeDelayMs - performance.now();
    if (waitMs > 0) await sleep(waitMs, signal, completion);
    this.verifier.trust.checkNotForked();
  }

  #joinBackgroundRefresh(signal: AbortSignal | undefined): RefreshTask {
    this.#runningRefresh ??= {
      startTimeMs: performance.now(),
      completion: this.#runRefresh(signal)
        .catch(() => undefined)
        .finally(() => (this.#runningRefresh = undefined)),
    };
    return this.#runningRefresh;
  }

  get #isRefreshDue(): boolean {
    return this.verifier.trust.isStale && performance.now() >= this.#nextRefreshTimeMs;
  }

  #computeNextRefreshTimeMs(): number {
    return performance.now() + Math.min(CHECKPOINT_REFRESH_INTERVAL_MS, this.verifier.trust.options.maxCheckpointAgeMs / 4);
  }

  /**
   * An endpoint without an answer may know of a handover, so the next refresh stays due if all are unavailable
   * and none is merely behind, or if one has failed within the hedge delay.
   */
  async #runRefresh(signal: AbortSignal | undefined): Promise<void> {
    const startTimeMs = performance.now();
    let isUnavailable = false;
    try {
      await this.#requestRound("latest", this.verifier.probePairs, signal);
    } catch (error) {
      if (!(error instanceof EndpointError || error instanceof StaleError)) throw error;
      isUnavailable = error instanceof UnavailableError && this.#behindAnswerTimeMs < startTimeMs;
    }
    this.#isRefreshIncomplete =
      !this.verifier.trust.options.trustExpiredCheckpoint &&
      this.verifier.trust.isStale &&
      this.endpoints.some((endpoint) => (this.#staleAnswerTimesMs.get(endpoint) ?? -Infinity) < startTimeMs);
    const staysDue = isUnavailable || (this.#isRefreshIncomplete && performance.now() - startTimeMs < this.hedgeDelayMs);
    // Concurrent callers join the request, because it may show that a committee has retired.
    this.#nextRefreshTimeMs = staysDue ? 0 : this.#computeNextRefreshTimeMs();
  }
}
