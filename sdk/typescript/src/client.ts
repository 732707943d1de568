import { stringify } from "lossless-json";
import { type Average, type AverageInput, computeAverage, GapError } from "./chain/average.js";
import { type Candle, MAX_CANDLE_INTERVAL_MS } from "./chain/candles.js";
import { Committee } from "./chain/committee.js";
import { Genesis } from "./chain/genesis.js";
import { parseFile } from "./chain/json.js";
import type { Rate } from "./chain/rate.js";
import { checkpointSchema, committeeSchema, MAX_RANGE_ROUNDS, MAX_ROUND, parsePair } from "./chain/schema.js";
import type { Update } from "./chain/update.js";
import { findLastPricedRound } from "./failover/last-price.js";
import type { PairListing } from "./failover/listings.js";
import { readAverageInputs, readRoundAtTime } from "./failover/ranges.js";
import { Reader } from "./failover/reader.js";
import { iterateHistory, iterateSeries, iterateUnverifiedCandles } from "./failover/series.js";
import { Subscription } from "./failover/subscription.js";
import { readUpdate } from "./failover/update.js";
import { iterateVerifiedCandles } from "./failover/verified-candles.js";
import { type RoundSelection, selectResult, Verifier } from "./failover/verifier.js";
import { checkEndpoints, checkInteger, parsePairs, parseTime, parseWindow } from "./options.js";
import type { ClientOptions, ReadOptions, RoundOptions, SubscribeOptions, UpdateOptions } from "./options.js";
import { Endpoint, ignoreEndpointError } from "./transport/endpoint.js";
import type { BoundedPrice, Price, Result } from "./chain/values.js";
import { type Snapshot, StaleError } from "./trust/snapshot.js";
import { TrustState } from "./trust/state.js";
import { type TruncatedError, UnverifiableError } from "./util/errors.js";
import { LocalView } from "./view.js";

const DEFAULT_REQUEST_TIMEOUT_MS = 5000;
const DEFAULT_HEDGE_DELAY_MS = 500;
const DEFAULT_MAX_CHECKPOINT_AGE_MS = 14 * 86_400_000;
const MAX_AVERAGE_PERIODS = 100_000;
const MAX_AVERAGE_ATTEMPT_COUNT = 3;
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
  const trust = new TrustState(genesis, checkpoint, {
    now,
    maxCheckpointAgeMs,
    trustExpiredCheckpoint,
    onTruncation: options.onTruncation,
  });
  trust.checkUsable();
  const committee = options.committee && new Committee(parseFile(committeeSchema, options.committee, "committee"));
  if (committee && committee.hash === trust.newestHeader.committee_hash) trust.committees.set(committee.hash, committee);
  // The network ID covers the keys, and both options name the ID of a genesis file that was verified before.
  if (options.networkId === undefined && checkpoint === undefined) genesis.committee.verifyKeys();
  return trust;
}

type CompleteAverage = Average & { value: string };

function checkComplete(average: Average): CompleteAverage {
  if (average.value === undefined || average.gaps.length > 0) throw new GapError(average);
  return { ...average, value: average.value };
}

/** Reads from untrusted nodes, and returns only what it has verified. Any read can throw ForkError or CheckpointExpiredError. */
export class OracleClient {
  readonly #verifier: Verifier;
  readonly #reader: Reader;

  /** Throws UnverifiableError for an invalid genesis file or checkpoint, and CheckpointExpiredError if the newer of them is too old. */
  constructor(options: ClientOptions) {
    const { requestTimeoutMs = DEFAULT_REQUEST_TIMEOUT_MS, hedgeDelayMs = DEFAULT_HEDGE_DELAY_MS, onEndpointError } = options;
    checkInteger("requestTimeoutMs", requestTimeoutMs, MAX_TIMER_MS);
    checkInteger("hedgeDelayMs", hedgeDelayMs, MAX_TIMER_MS);
    checkEndpoints(options.endpoints);

    const shortDelayMs = Math.min(hedgeDelayMs, requestTimeoutMs);
    const endpoints = options.endpoints.map((url) => new Endpoint(url, requestTimeoutMs, shortDelayMs));
    this.#verifier = new Verifier(createTrustState(options), { endpoints, hedgeDelayMs: shortDelayMs, requestTimeoutMs });
    this.#reader = new Reader(this.#verifier, onEndpointError);
  }

  get networkId(): string {
    return this.#verifier.genesis.networkId;
  }

  /** Returns the newest verified header and the verified handovers as JSON, for `ClientOptions.checkpoint`. */
  exportCheckpoint(): string {
    return JSON.stringify({
      ...this.#verifier.trust.getCheckpoint(),
      unconfirmed_from: this.#verifier.retirement.unconfirmedRound,
    });
  }

  /** Returns the committee of the checkpoint as JSON, for `ClientOptions.committee`, or undefined if no read has loaded it. */
  exportCommittee(): string | undefined {
    const { committees, newestHeader } = this.#verifier.trust;
    return stringify(committees.get(newestHeader.committee_hash)?.document);
  }

  /** Throws the ForkError that has stopped the client, if any. No program needs it: each read proves its answer before it returns. */
  completeForkChecks({ signal }: ReadOptions = {}): Promise<void> {
    return Promise.resolve().then(() => {
      signal?.throwIfAborted();
      this.#verifier.trust.checkNotForked();
    });
  }

  /** Returns the truncation that is not acknowledged yet, if any. The checkpoint keeps it. */
  getTruncation(): TruncatedError | undefined {
    return this.#verifier.trust.unacknowledgedTruncation;
  }

  /** Allows reads of history and new subscriptions again. Throws RangeError unless `restart` is that of the TruncatedError. */
  acknowledgeTruncation(restart: number): void {
    this.#verifier.trust.acknowledgeTruncation(restart);
  }

  /** Starts to keep the newest round in memory, for synchronous reads. Close the view after use. */
  openView(options: Pick<RoundOptions, "pairs"> = {}): LocalView {
    return new LocalView(this.#reader, parsePairs(options.pairs));
  }

  /**
   * Yields each published round once and in order, across reconnects and failovers, until the loop exits or
   * `signal` aborts. It yields stale rounds while it catches up, and nothing during a halt. A truncation ends it with TruncatedError.
   */
  subscribe(options: SubscribeOptions = {}): AsyncGenerator<Snapshot, never> {
    const from = options.from === undefined ? undefined : checkInteger("from", options.from, MAX_ROUND);
    return new Subscription(this.#reader, { from, pairs: parsePairs(options.pairs) }).readSnapshots(options.signal);
  }

  /** Returns the newest round, never older than one verified before the call. Throws StaleError if no endpoint has a fresh one. */
  async getLatestRound(options: RoundOptions = {}): Promise<Snapshot> {
    return this.#getSelectedRound("latest", options);
  }

  /** Returns a round whatever its age. Throws SkippedError if it was never published, and UnknownError if a restart has lost it. */
  async getRound(round: number, options: RoundOptions = {}): Promise<Snapshot> {
    return this.#getSelectedRound(checkInteger("round", round, MAX_ROUND), options);
  }

  /** Returns 1 to `limit` (at most 1,000) consecutive published rounds from round `from` on. Throws NotPublishedError. */
  async getRounds(from: number, limit: number, options: RoundOptions = {}): Promise<Snapshot[]> {
    checkInteger("from", from, MAX_ROUND);
    checkInteger("limit", limit, MAX_RANGE_ROUNDS);
    const pairs = parsePairs(options.pairs);
    this.#verifier.trust.checkAcknowledged();
    const snapshots = await this.#reader.getRounds(from, limit, pairs, options.signal);
    for (const first of snapshots.slice(0, 1)) await this.#reader.listings.prepareSnapshot(first, pairs, options.signal);
    return snapshots;
  }

  /**
   * Returns the newest round at `time`, in Unix milliseconds, with proof that no later round precedes it. Throws
   * NotPublishedError until that proof exists, BeforeFirstRoundError, UnknownError, and StaleError if the round was stale at `time`.
   */
  async getRoundAtTime(time: Date | number, options: RoundOptions = {}): Promise<Snapshot> {
    const pairs = parsePairs(options.pairs);
    const snapshot = await this.#readRoundAtTime(time, { pairs }, options);
    await this.#reader.listings.prepareSnapshot(snapshot, pairs, options.signal);
    return snapshot;
  }

  /** Returns one pair of the newest round. Throws StaleError, NoPriceError, DelistedError or NotListedError. */
  async getPrice(pair: string, options: ReadOptions = {}): Promise<Price> {
    return (await this.#readPair(pair, "latest", options)).getPrice(pair);
  }

  /** Returns one pair's result in the newest round, with or without a firm price. Throws StaleError, DelistedError or NotListedError. */
  async getResult(pair: string, options: ReadOptions = {}): Promise<Result> {
    return (await this.#readPair(pair, "latest", options)).getResult(pair);
  }

  /** Returns `Snapshot.getPriceWithin` of the newest round. */
  async getPriceWithin(
    pair: string,
    toleranceBps: number,
    maxEvidenceAgeMs: number,
    options: ReadOptions = {},
  ): Promise<BoundedPrice> {
    return (await this.#readPair(pair, "latest", options)).getPriceWithin(pair, toleranceBps, maxEvidenceAgeMs);
  }

  /** Returns one pair of a past round. Throws SkippedError, UnknownError, NoPriceError, DelistedError or NotListedError. */
  async getPriceAt(pair: string, round: number, options: ReadOptions = {}): Promise<Price> {
    return (await this.#readPair(pair, checkInteger("round", round, MAX_ROUND), options)).getHistoricalPrice(pair);
  }

  /** Returns one pair of `getRoundAtTime(time)`. */
  async getPriceAtTime(pair: string, time: Date | number, options: ReadOptions = {}): Promise<Price> {
    const snapshot = await this.#readRoundAtTime(time, selectResult(parsePair(pair)), options);
    await this.#loadListings(snapshot, pair, options);
    return snapshot.getHistoricalPrice(pair);
  }

  /** Returns the newest firm price under its own round, also of a delisted pair. If it is stale, a StaleError carries its round. */
  async getLastPrice(pairText: string, { signal }: ReadOptions = {}): Promise<Price> {
    const pair = parsePair(pairText);
    const latest = await this.#reader.getRound("latest", selectResult(pair), signal).catch((error: unknown) => {
      // On a slow clock, an older price could pass as fresh.
      if (error instanceof StaleError && error.code === "stale") return error.snapshot;
      throw error;
    });
    return ((await findLastPricedRound(this.#reader, pair, latest, signal)) ?? latest).getPrice(pair);
  }

  /** Returns a cross rate such as `ETH-JPY` from the newest round. Throws as `Snapshot.getRate` does. */
  async getRate(pairText: string, options: ReadOptions = {}): Promise<Rate> {
    const pair = parsePair(pairText);
    return (await this.#reader.getRound("latest", { pairs: undefined }, options.signal)).getRate(pair);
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
  ): Promise<CompleteAverage> {
    const pair = parsePair(pairText);
    const fromMs = parseTime("from", from);
    const toMs = parseTime("to", to);
    checkInteger("to - from", toMs - fromMs, MAX_AVERAGE_PERIODS * this.#verifier.genesis.periodMs);
    const inputs = await this.#readAverageInputs(pair, fromMs, toMs, options);
    return checkComplete(computeAverage(this.#verifier.genesis, pair, fromMs, toMs, inputs));
  }

  /** Returns the average over the `windowMs` before the newest round. Throws StaleError or GapError. */
  async getRecentAverage(pairText: string, windowMs: number, options: ReadOptions = {}): Promise<CompleteAverage> {
    const { genesis, trust } = this.#verifier;
    const { lastTruncation } = trust;
    const pair = parsePair(pairText);
    checkInteger("windowMs", windowMs, MAX_AVERAGE_PERIODS * genesis.periodMs);
    let inputs: AverageInput[] = [];
    // If a long read outlasts the newest round, the window moves to a newer one, and only the rounds in between are read.
    for (let attemptCount = 1; ; attemptCount++) {
      const latest = await this.#reader.getRound("latest", selectResult(pair), options.signal);
      const toMs = latest.header.timestamp_ms;
      const fromMs = parseTime("from", toMs - windowMs);
      const startMs = inputs.pop()?.header.timestamp_ms ?? fromMs;
      inputs = inputs.concat(await this.#readAverageInputs(pair, startMs, toMs, options));
      if (latest.isStale && attemptCount < MAX_AVERAGE_ATTEMPT_COUNT) continue;
      latest.checkAge();
      trust.checkNoTruncationSince(lastTruncation);
      return checkComplete(computeAverage(genesis, pair, fromMs, toMs, inputs));
    }
  }

  /**
   * Yields one candle for each `intervalMs` from `from` on. The last ends at `to`, or holds the newest round. It computes
   * each from the verified result of every round, so it takes as long as `readPriceHistory`. If no endpoint has all rounds of an
   * interval, the candle is not complete, and is an endpoint's claim, of which only the four prices and their rounds are verified.
   */
  readCandles(
    pair: string,
    from: Date | number,
    to: Date | number,
    intervalMs: number,
    { signal }: ReadOptions = {},
  ): AsyncGenerator<Candle, void> {
    checkInteger("intervalMs", intervalMs, MAX_CANDLE_INTERVAL_MS);
    return iterateVerifiedCandles(this.#reader, parseWindow(pair, from, to), intervalMs, signal);
  }

  /** Is `readCandles` without any proof, and so needs one request for thousands of candles. */
  readUnverifiedCandles(
    pair: string,
    from: Date | number,
    to: Date | number,
    intervalMs: number,
    { signal }: ReadOptions = {},
  ): AsyncGenerator<Candle, void> {
    checkInteger("intervalMs", intervalMs, MAX_CANDLE_INTERVAL_MS);
    return iterateUnverifiedCandles(this.#reader, parseWindow(pair, from, to), intervalMs, signal);
  }

  /**
   * Yields the verified result of each certified round that lists `pair`, from `from` up to but excluding `to`, or to the latest round.
   * It then throws StaleError if that round is stale, and NotPublishedError if `to` has passed and a round before it is overdue.
   */
  readPriceHistory(
    pair: string,
    from: Date | number,
    to: Date | number,
    { signal }: ReadOptions = {},
  ): AsyncGenerator<Result, void> {
    return iterateHistory(this.#reader, parseWindow(pair, from, to), signal);
  }

  /** Is `readPriceHistory` without any proof, so every result is only the endpoint's claim. */
  readUnverifiedPriceHistory(
    pair: string,
    from: Date | number,
    to: Date | number,
    { signal }: ReadOptions = {},
  ): AsyncGenerator<Result, void> {
    return iterateSeries(this.#reader, parseWindow(pair, from, to), signal);
  }

  /** Returns the pairs of the newest round whatever its age, with pending listings and delistings, and the delisted pairs. */
  async getPairs({ signal }: ReadOptions = {}): Promise<PairListing[]> {
    const latest = await this.#reader.getRound("latest", { pairs: this.#verifier.probePairs }, signal).catch((error: unknown) => {
      if (error instanceof StaleError) return error.snapshot;
      throw error;
    });
    return this.#reader.listings.listPairs(latest.header, signal);
  }

  /**
   * Returns the calldata that proves `pairs`, listed or delisted, to a contract. Throws as `getLatestRound` or `getRound` does,
   * NotListedError for a pair that was never listed, and RangeError until a committee of format 2 signs.
   */
  async getUpdate(pairs: readonly string[], { round, includeKeys = false, signal }: UpdateOptions = {}): Promise<Update> {
    const selector = round === undefined ? "latest" : checkInteger("round", round, MAX_ROUND);
    checkInteger("pairs.length", pairs.length, Number.MAX_SAFE_INTEGER);
    if (selector !== "latest") this.#verifier.trust.checkAcknowledged();
    return readUpdate(this.#reader, selector, pairs.map(parsePair), includeKeys, signal);
  }

  #readAverageInputs(pair: string, fromMs: number, toMs: number, { signal }: ReadOptions): Promise<AverageInput[]> {
    this.#verifier.trust.checkAcknowledged();
    return this.#reader.runRead("range", signal, (source) => readAverageInputs(this.#verifier, source, pair, fromMs, toMs));
  }

  async #readPair(pair: string, round: number | "latest", options: ReadOptions): Promise<Snapshot> {
    if (round !== "latest") this.#verifier.trust.checkAcknowledged();
    const snapshot = await this.#reader.getRound(round, selectResult(parsePair(pair)), options.signal);
    await this.#loadListings(snapshot, pair, options);
    return snapshot;
  }

  /** Lets `snapshot` tell DelistedError from NotListedError for `pair`, if any endpoint has the committees. */
  async #loadListings(snapshot: Snapshot, pair: string, { signal }: ReadOptions): Promise<void> {
    if (snapshot.isListed(pair) || this.#verifier.trust.wasListed(parsePair(pair), snapshot.round)) return;
    await this.#reader.listings.loadVersion1Committees(signal).catch(ignoreEndpointError);
  }

  async #readRoundAtTime(time: Date | number, selection: RoundSelection, { signal }: ReadOptions): Promise<Snapshot> {
    const timeMs = parseTime("time", time);
    this.#verifier.trust.checkAcknowledged();
    const snapshot = await this.#reader.lookUpRound(signal, (source) =>
      readRoundAtTime(this.#verifier, source, timeMs, selection),
    );
    const ageMs = timeMs - snapshot.timestampMs;
    if (ageMs > this.#verifier.genesis.maxAgeMs) throw new StaleError(snapshot, ageMs);
    return snapshot;
  }

  async #getSelectedRound(round: number | "latest", options: RoundOptions): Promise<Snapshot> {
    const pairs = parsePairs(options.pairs);
    if (round !== "latest") this.#verifier.trust.checkAcknowledged();
    let snapshot = await this.#reader.getRound(round, { pairs }, options.signal);
    await this.#reader.listings.prepareSnapshot(snapshot, pairs, options.signal);
    if (round === "latest" && snapshot.isStale) snapshot = await this.#reader.getRound(round, { pairs }, options.signal);
    return pairs === undefined ? snapshot : snapshot.selectPairs(pairs);
  }
}
