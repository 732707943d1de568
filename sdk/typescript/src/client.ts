import type { Average } from "./chain/average.js";
import { sleep } from "./util/cancellation.js";
import { DelistingSearch } from "./failover/delistings.js";
import { Endpoint } from "./transport/endpoint.js";
import { BeforeFirstRoundError, GapError, StaleError, UnverifiableError } from "./util/errors.js";
import { EndpointPool } from "./failover/pool.js";
import { Genesis } from "./chain/genesis.js";
import { parseFile } from "./chain/json.js";
import {
  checkInteger,
  type ClientOptions,
  MAX_TIME_MS,
  parsePairs,
  parseTime,
  type ReadOptions,
  type RoundOptions,
  type SubscribeOptions,
} from "./options.js";
import { type PairListing, readPairs } from "./failover/pairs.js";
import { OverduePolls } from "./failover/polls.js";
import { readAverage, readRoundAtTime } from "./failover/ranges.js";
import type { Rate } from "./chain/rate.js";
import { Reader } from "./failover/reader.js";
import { readLatestRound } from "./failover/reads.js";
import { checkpointSchema, MAX_RANGE_ROUNDS, MAX_ROUND, parsePair } from "./chain/schema.js";
import type { Price, Snapshot } from "./trust/snapshot.js";
import { Subscription, type SubscriptionContext } from "./failover/subscription.js";
import { TrustState } from "./trust/state.js";
import { Verifier } from "./failover/verifier.js";
import { LocalView } from "./view.js";
import { ViewSet } from "./failover/view-set.js";

const DEFAULT_REQUEST_TIMEOUT_MS = 5000;
const DEFAULT_HEDGE_DELAY_MS = 500;
const DEFAULT_MAX_CHECKPOINT_AGE_MS = 14 * 86_400_000;
const MAX_AVERAGE_PERIODS = 100_000;
const MAX_TIMER_MS = 2 ** 31 - 1;

function createTrustState(options: ClientOptions): TrustState {
  const { now = Date.now, maxCheckpointAgeMs = DEFAULT_MAX_CHECKPOINT_AGE_MS, trustExpiredCheckpoint = false } = options;
  checkInteger("maxCheckpointAgeMs", maxCheckpointAgeMs, Number.MAX_SAFE_INTEGER);
  if (typeof options.genesis !== "string")
    throw new TypeError(`genesis has type ${typeof options.genesis}, expected the text of the file`);
  const checkpoint = options.checkpoint === undefined ? undefined : parseFile(checkpointSchema, options.checkpoint, "checkpoint");
  const genesis = new Genesis(options.genesis);
  if (options.networkId !== undefined && options.networkId !== genesis.networkId) {
    throw new UnverifiableError(`genesis has network ID ${genesis.networkId}, expected networkId ${options.networkId}`);
  }
  const trust = new TrustState(genesis, checkpoint, { now, maxCheckpointAgeMs, trustExpiredCheckpoint });
  trust.checkUsable();
  // The network ID covers the keys, and both options name the ID of a genesis file that was verified before.
  if (options.networkId === undefined && checkpoint === undefined) genesis.committee.verifyKeys();
  return trust;
}

/** Reads from untrusted nodes, and returns only what it has verified. Any read can throw ForkError or CheckpointExpiredError. */
export class OracleClient {
  readonly #verifier: Verifier;
  readonly #subscriptionContext: SubscriptionContext;
  readonly #reader: Reader;
  readonly #views = new ViewSet();
  readonly #delistings: DelistingSearch;
  readonly #endpoints: Endpoint[];
  readonly #requestTimeoutMs: number;
  readonly #hedgeDelayMs: number;

  /** Throws UnverifiableError for an invalid genesis file or checkpoint, and CheckpointExpiredError if the newer of them is too old. */
  constructor(options: ClientOptions) {
    const { requestTimeoutMs = DEFAULT_REQUEST_TIMEOUT_MS, hedgeDelayMs = DEFAULT_HEDGE_DELAY_MS, onEndpointError } = options;
    this.#requestTimeoutMs = checkInteger("requestTimeoutMs", requestTimeoutMs, MAX_TIMER_MS);
    checkInteger("hedgeDelayMs", hedgeDelayMs, MAX_TIMER_MS);
    if (options.endpoints.length === 0) throw new RangeError("endpoints is empty, expected at least one URL");
    const endpoints = options.endpoints.map(
      (url) => new Endpoint(url, requestTimeoutMs, (field, source) => this.#verifier.branches.checkMinRoundHeader(field, source)),
    );

    const shortDelayMs = Math.min(hedgeDelayMs, requestTimeoutMs);
    this.#endpoints = endpoints;
    this.#hedgeDelayMs = shortDelayMs;
    // A range can be large, so it is hedged only after a whole timeout.
    const hedgeDelaysMs = { latest: shortDelayMs, lookup: shortDelayMs, range: requestTimeoutMs };
    // A search for a fork must not cost a read more than a silent endpoint does.
    const verifier = new Verifier(createTrustState(options), shortDelayMs / 2, endpoints);
    this.#verifier = verifier;
    const pool = new EndpointPool(endpoints, {
      hedgeDelaysMs,
      requestTimeoutMs,
      getProgressCount: () => verifier.trust.terms.length + verifier.headerPages.pageCount,
      onEndpointError,
      probeEndpoint: (source) => readLatestRound(verifier, source, verifier.probePairs),
      verifyForks: (source) => verifier.checkForkReport(source),
    });
    const polls = new OverduePolls(verifier, endpoints, this.#views, shortDelayMs);
    this.#reader = new Reader(verifier, pool, this.#views, polls, endpoints, shortDelayMs);
    this.#subscriptionContext = { verifier, pool, polls, reader: this.#reader };
    this.#delistings = new DelistingSearch(verifier, endpoints, this.#reader, shortDelayMs);
  }

  get networkId(): string {
    return this.#verifier.genesis.networkId;
  }

  /** Returns the newest verified header and the verified handovers as JSON, for `ClientOptions.checkpoint`. */
  exportCheckpoint(): string {
    return JSON.stringify(this.#verifier.trust.getCheckpoint());
  }

  /**
   * Waits up to `requestTimeoutMs` for the unanswered fork checks, and throws the ForkError that has stopped the client.
   * A short-lived process calls it before it uses a price, and then `Snapshot.checkAge`.
   */
  async completeForkChecks({ signal }: ReadOptions = {}): Promise<void> {
    await sleep(this.#requestTimeoutMs, signal, this.#verifier.branches.completeChecks(this.#endpoints, this.#hedgeDelayMs));
    this.#verifier.trust.checkNotForked();
  }

  /** Starts to keep the newest round in memory, for synchronous reads. Close the view after use. */
  openView(options: Pick<RoundOptions, "pairs"> = {}): LocalView {
    return new LocalView(this.#subscriptionContext, this.#views, parsePairs(options.pairs), this.#requestTimeoutMs);
  }

  /**
   * Yields each published round once and in order, across reconnects and failovers, until the loop exits or
   * `signal` aborts. It yields stale rounds while it catches up, and nothing during a halt.
   */
  subscribe(options: SubscribeOptions = {}): AsyncGenerator<Snapshot, never> {
    const from = options.from === undefined ? undefined : checkInteger("from", options.from, MAX_ROUND);
    return new Subscription(this.#subscriptionContext, { from, pairs: parsePairs(options.pairs) }).readSnapshots(options.signal);
  }

  /** Returns the newest round, never older than one verified before the call. Throws StaleError if no endpoint has a fresh one. */
  async getLatestRound(options: RoundOptions = {}): Promise<Snapshot> {
    return this.#getSelectedRound("latest", options);
  }

  /** Returns a round whatever its age. Throws SkippedError if it was never published. */
  async getRound(round: number, options: RoundOptions = {}): Promise<Snapshot> {
    return this.#getSelectedRound(checkInteger("round", round, MAX_ROUND), options);
  }

  /** Returns 1 to `limit` (at most 1,000) consecutive published rounds from round `from` on. Throws NotPublishedError. */
  async getRounds(from: number, limit: number, options: RoundOptions = {}): Promise<Snapshot[]> {
    checkInteger("from", from, MAX_ROUND);
    checkInteger("limit", limit, MAX_RANGE_ROUNDS);
    const pairs = parsePairs(options.pairs);
    const snapshots = await this.#reader.getRounds(from, limit, pairs, options.signal);
    if (pairs === undefined) await this.#delistings.waitForDelistings(options.signal);
    return snapshots;
  }

  /**
   * Returns the newest round at `time`, in Unix milliseconds, with proof that no later round precedes it. Throws
   * NotPublishedError until that proof exists, BeforeFirstRoundError, and StaleError if the round was stale at `time`.
   */
  async getRoundAtTime(time: Date | number, options: RoundOptions = {}): Promise<Snapshot> {
    const timeMs = parseTime("time", time);
    const pairs = parsePairs(options.pairs);
    const result = await this.#reader.runRead("lookup", options.signal, (source) =>
      readRoundAtTime(this.#verifier, source, timeMs, pairs),
    );
    if (result instanceof BeforeFirstRoundError) throw result;
    if (pairs === undefined) await this.#delistings.waitForDelistings(options.signal);
    const ageMs = timeMs - result.timestampMs;
    if (ageMs > this.#verifier.genesis.maxAgeMs) throw new StaleError(result, ageMs);
    return result;
  }

  /** Returns one pair of the newest round. Throws StaleError, NoPriceError, DelistedError or NotListedError. */
  async getPrice(pair: string, options: ReadOptions = {}): Promise<Price> {
    const snapshot = await this.#reader.getRound("latest", [parsePair(pair)], options.signal);
    await this.#delistings.findDelisting(snapshot, pair, options.signal);
    return snapshot.getPrice(pair);
  }

  /** Returns one pair of a past round. Throws SkippedError, NoPriceError, DelistedError or NotListedError. */
  async getPriceAt(pair: string, round: number, options: ReadOptions = {}): Promise<Price> {
    checkInteger("round", round, MAX_ROUND);
    const snapshot = await this.#reader.getRound(round, [parsePair(pair)], options.signal);
    await this.#delistings.findDelisting(snapshot, pair, options.signal);
    return snapshot.getHistoricalPrice(pair);
  }

  /** Returns one pair of `getRoundAtTime(time)`. */
  async getPriceAtTime(pair: string, time: Date | number, options: ReadOptions = {}): Promise<Price> {
    const snapshot = await this.getRoundAtTime(time, { ...options, pairs: [pair] });
    await this.#delistings.findDelisting(snapshot, pair, options.signal);
    return snapshot.getHistoricalPrice(pair);
  }

  /** Returns the newest priced result under its own round, also of a delisted pair. If it is stale, a StaleError carries its round. */
  async getLastPrice(pairText: string, { signal }: ReadOptions = {}): Promise<Price> {
    const pair = parsePair(pairText);
    const minPricedRound = this.#verifier.getNewestPricedRound(pair);
    let snapshot = await this.#reader.getRound("latest", [pair], signal).catch((error: unknown) => {
      // On a slow clock, an older price could pass as fresh.
      if (error instanceof StaleError && error.code === "stale") return error.snapshot;
      throw error;
    });
    if (snapshot.findHistoricalPrice(pair) === undefined)
      snapshot = await this.#reader.getLastPricedRound(pair, snapshot, minPricedRound, signal);
    await this.#delistings.findDelisting(snapshot, pair, signal);
    return snapshot.getPrice(pair);
  }

  /** Returns a cross rate such as `ETH-JPY` from the newest round. Throws as `Snapshot.getRate` does. */
  async getRate(pairText: string, options: ReadOptions = {}): Promise<Rate> {
    const pair = parsePair(pairText);
    return (await this.#reader.getRound("latest", undefined, options.signal)).getRate(pair);
  }

  /**
   * Returns the time-weighted average from `from` up to but excluding `to`. Throws NotPublishedError until a round at or
   * after `to` exists, and GapError, with the average of the rest, if the pair had no price in part of the window.
   */
  async getAverage(
    pairText: string,
    from: Date | number,
    to: Date | number,
    options: ReadOptions = {},
  ): Promise<Average & { value: string }> {
    const pair = parsePair(pairText);
    const fromMs = parseTime("from", from);
    const toMs = parseTime("to", to);
    checkInteger("to - from", toMs - fromMs, MAX_AVERAGE_PERIODS * this.#verifier.genesis.periodMs);
    const average = await this.#reader.runRead("range", options.signal, (source) =>
      readAverage(this.#verifier, source, pair, fromMs, toMs),
    );
    if (average.value === undefined || average.gaps.length > 0) throw new GapError(average);
    return { ...average, value: average.value };
  }

  /** Returns the average over the `windowMs` before the newest round. Throws StaleError or GapError. */
  async getRecentAverage(pair: string, windowMs: number, options: ReadOptions = {}): Promise<Average & { value: string }> {
    checkInteger("windowMs", windowMs, MAX_TIME_MS);
    const latest = await this.#reader.getRound("latest", [parsePair(pair)], options.signal);
    const toMs = latest.header.timestamp_ms;
    const average = await this.getAverage(pair, toMs - windowMs, toMs, options).catch((error: unknown) => {
      if (error instanceof GapError) latest.checkAge();
      throw error;
    });
    latest.checkAge();
    return average;
  }

  /** Returns the pairs of the newest round whatever its age, with pending listings and delistings, and the delisted pairs. */
  async getPairs({ signal }: ReadOptions = {}): Promise<PairListing[]> {
    return this.#delistings.addDelistings(await this.#readLatestListings(signal), signal);
  }

  async #readLatestListings(signal: AbortSignal | undefined): Promise<PairListing[]> {
    const listingsBySnapshot = new Map<Snapshot, PairListing[]>();
    try {
      return await this.#reader.runRead("latest", signal, async (source) => {
        const { snapshot, listings } = await readPairs(this.#verifier, source);
        listingsBySnapshot.set(snapshot, listings);
        // After a stale answer the other endpoints are asked too.
        snapshot.checkAge();
        await this.#subscriptionContext.polls.checkNotSuperseded(snapshot, source);
        return listings;
      });
    } catch (error) {
      const listings = error instanceof StaleError ? listingsBySnapshot.get(error.snapshot) : undefined;
      if (listings === undefined) throw error;
      this.#verifier.trust.checkNotForked();
      return listings;
    }
  }

  async #getSelectedRound(round: number | "latest", options: RoundOptions): Promise<Snapshot> {
    const pairs = parsePairs(options.pairs);
    const snapshot = await this.#reader.getRound(round, pairs, options.signal);
    if (pairs !== undefined) return snapshot.selectPairs(pairs);
    await this.#delistings.waitForDelistings(options.signal);
    if (round === "latest") snapshot.checkAge();
    return snapshot;
  }
}
