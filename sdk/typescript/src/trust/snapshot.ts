import * as v from "valibot";
import type { Committee } from "../chain/committee.js";
import { computeRate, findRoute, type Rate } from "../chain/rate.js";
import { claimsUnlisted } from "../chain/results.js";
import { type Header, headerSchema, type PairResult, parsePair } from "../chain/schema.js";
import {
  type BoundedPrice,
  createPrice,
  createResult,
  NoPriceError,
  type Price,
  type Result,
  selectPriceWithin,
} from "../chain/values.js";
import { DelistedError, NotListedError, OracleError } from "../util/errors.js";
import type { TrustState } from "./state.js";

/** Certified, but older than two periods plus the tolerated clock skew. `snapshot` holds the stale round. */
export class StaleError extends OracleError {
  readonly code: "stale" | "future" = "stale";
  constructor(
    readonly snapshot: Snapshot,
    readonly ageMs: number,
    message = `round ${snapshot.round} is stale: its age is ${ageMs} ms`,
  ) {
    super(message);
  }
}

/** A StaleError with a negative age: the local clock is too slow to tell whether the round is fresh. */
export class FutureError extends StaleError {
  override readonly code = "future";
  constructor(snapshot: Snapshot, ageMs: number) {
    super(snapshot, ageMs, `round ${snapshot.round} is in the future, with an age of ${ageMs} ms: check the local clock`);
  }
}

/** The verified results of one round: all of them, or those of the requested pairs. */
export class Snapshot {
  readonly round: number;
  /** The rounds strictly between `previousRound` and `round` were skipped, or are unknown if they precede `header.incarnation`. */
  readonly previousRound: number;
  /** The time from which the age counts: the header's `timestamp_ms`, or the round's sample time if that is earlier. */
  readonly timestampMs: number;
  readonly hash: string;
  readonly committeeHash: string;
  readonly header: Readonly<Header & { hash: string }>;
  /** The listed pairs that this snapshot has a result for. */
  readonly pairs: readonly string[];
  readonly #results: Map<string, PairResult>;
  readonly #prices = new Map<string, Price>();
  readonly #loadedCommittee: Committee | undefined;
  readonly #trust: TrustState;

  /** A read of one past price does not load the round's `committee`. */
  constructor(
    header: Header & { hash: string },
    verifiedResults: PairResult[],
    committee: Committee | undefined,
    trust: TrustState,
  ) {
    const { round } = header;
    const timestampMs = trust.genesis.getQuoteTimeMs(header);
    this.round = round;
    this.previousRound = header.previous_round;
    this.timestampMs = timestampMs;
    this.hash = header.hash;
    this.committeeHash = header.committee_hash;
    this.#results = new Map(verifiedResults.filter((result) => !claimsUnlisted(result)).map((result) => [result.pair, result]));
    this.#loadedCommittee = committee;
    this.#trust = trust;
    // Callers share a snapshot, so none may change it. The certificate is dropped, because that of a proven ancestor is unverified.
    this.header = Object.freeze({ ...v.parse(headerSchema, header), hash: header.hash });
    this.pairs = Object.freeze([...this.#results.keys()]);
    for (const result of this.#results.values()) {
      const price = createPrice(result, round, timestampMs);
      if (price !== undefined) this.#prices.set(price.pair, Object.freeze(price));
    }
  }

  get #committee(): Committee {
    if (this.#loadedCommittee === undefined) throw new RangeError(`this snapshot has only the pairs ${this.pairs.join(", ")}`);
    return this.#loadedCommittee;
  }

  /** The age on the local clock, at the time of the access. */
  get ageMs(): number {
    const trust = this.#trust;
    return trust.computeAgeMs(this.round, this.timestampMs, trust.options.now());
  }

  /** Also true if the round is in the future of the local clock. */
  get isStale(): boolean {
    const trust = this.#trust;
    const { genesis } = trust;
    const nowMs = trust.options.now();
    return trust.computeAgeMs(this.round, this.timestampMs, nowMs) > genesis.maxAgeMs || genesis.isInFuture(this.round, nowMs);
  }

  /** Throws StaleError, or its subclass FutureError, if the round is stale now, and ForkError if the client has seen a fork. */
  checkAge(): void {
    this.#trust.checkNotForked();
    if (!this.isStale) return;
    const { ageMs } = this;
    throw ageMs > this.#trust.genesis.maxAgeMs ? new StaleError(this, ageMs) : new FutureError(this, ageMs);
  }

  /** Reports whether the round's committee lists `pair`. */
  isListed(pair: string): boolean {
    return this.#results.has(pair) || this.#results.has(parsePair(pair)) || this.#committee.pairIndexes.has(parsePair(pair));
  }

  /** Returns a current price. Throws StaleError, NoPriceError, DelistedError, NotListedError or ForkError. */
  getPrice(pair: string): Price {
    this.checkAge();
    return this.getHistoricalPrice(pair);
  }

  /** Returns the price of this round whatever its age, or undefined if this snapshot has none. */
  findHistoricalPrice(pair: string): Price | undefined {
    return this.#prices.get(pair) ?? this.#prices.get(parsePair(pair));
  }

  /** Returns the price of this round whatever its age. Throws NoPriceError, DelistedError or NotListedError. */
  getHistoricalPrice(pairText: string): Price {
    const price = this.findHistoricalPrice(pairText);
    if (price !== undefined) return price;
    throw new NoPriceError(this.getHistoricalResult(pairText));
  }

  /** Returns a current result, with or without a firm price. Throws StaleError, DelistedError, NotListedError or ForkError. */
  getResult(pair: string): Result {
    this.checkAge();
    return this.getHistoricalResult(pair);
  }

  /** Returns the result of this round whatever its age. Throws DelistedError or NotListedError. */
  getHistoricalResult(pairText: string): Result {
    const pair = this.#results.has(pairText) ? pairText : parsePair(pairText);
    const result = this.#results.get(pair);
    if (result !== undefined) return createResult(result, this.round, this.timestampMs);
    if (this.isListed(pair)) throw new RangeError(`pair ${pair} is not among the pairs requested for this snapshot`);
    throw new (this.#trust.wasListed(pair, this.round) ? DelistedError : NotListedError)(pair, this.round);
  }

  /**
   * Returns the current estimate, firm or not, if both bounds are within `toleranceBps` of it and their evidence was at most
   * `maxEvidenceAgeMs` old. Throws as `getPrice` does, and NoPriceError for every round of format 1.
   */
  getPriceWithin(pair: string, toleranceBps: number, maxEvidenceAgeMs: number): BoundedPrice {
    return selectPriceWithin(this.getResult(pair), toleranceBps, maxEvidenceAgeMs);
  }

  /** Is `getPriceWithin` whatever the age of this round. */
  getHistoricalPriceWithin(pair: string, toleranceBps: number, maxEvidenceAgeMs: number): BoundedPrice {
    return selectPriceWithin(this.getHistoricalResult(pair), toleranceBps, maxEvidenceAgeMs);
  }

  /** Returns a current cross rate. Throws as `getPrice` does: NoPriceError names the leg, and NotListedError means no route. */
  getRate(pair: string): Rate {
    this.checkAge();
    return this.getHistoricalRate(pair);
  }

  /** Returns the cross rate of this round whatever its age. */
  getHistoricalRate(pairText: string): Rate {
    const pair = parsePair(pairText);
    const route = findRoute(this.#committee, pair);
    if (route === undefined) throw new NotListedError(pair, this.round);
    const legs = route.map((leg) => ({ ...leg, price: this.getHistoricalPrice(leg.pair) }));
    return { pair, ...computeRate(legs), legs, round: this.round, timestampMs: this.timestampMs };
  }

  /** Reports whether it has the result of each listed one of the canonical names `pairs`, or else of all pairs. */
  hasResults(pairs: readonly string[] | undefined): boolean {
    const committee = this.#committee;
    if (this.pairs.length === committee.pairs.length) return true;
    return pairs?.every((pair) => this.#results.has(pair) || !committee.pairIndexes.has(pair)) ?? false;
  }

  /** Returns a snapshot with only those of its results that are for the canonical names `pairs`. */
  selectPairs(pairs: readonly string[]): Snapshot {
    const results = pairs.flatMap((pair) => this.#results.get(pair) ?? []);
    return new Snapshot(this.header, results, this.#loadedCommittee, this.#trust);
  }
}
