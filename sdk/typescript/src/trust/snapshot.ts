import type { Committee } from "../chain/committee.js";
import { DelistedError, FutureError, NoPriceError, NotListedError, StaleError } from "../util/errors.js";
import { computeRate, findRoute, type Rate } from "../chain/rate.js";
import { type Header, parsePair, type Result } from "../chain/schema.js";
import type { TrustState } from "./state.js";

/** A certified price. The amounts are exact decimal strings. */
export interface Price {
  readonly pair: string;
  /** The weighted median of the counted reports. */
  readonly value: string;
  /** The weighted one-third quantiles of the reports, from below and from above. */
  readonly low: string;
  readonly high: string;
  readonly countedWeight: number;
  readonly round: number;
  readonly timestampMs: number;
}

export interface SnapshotContext {
  committee: Committee;
  trust: TrustState;
  wasListed: (pair: string) => boolean;
}

/** The verified results of one round: all of them, or those of the requested pairs. */
export class Snapshot {
  readonly round: number;
  /** The rounds strictly between `previousRound` and `round` were skipped. */
  readonly previousRound: number;
  /** The time from which the age counts: the header's `timestamp_ms`, or the round's sample time if that is earlier. */
  readonly timestampMs: number;
  readonly hash: string;
  readonly committeeHash: string;
  readonly header: Readonly<Header & { hash: string }>;
  /** The listed pairs that this snapshot has a result for. */
  readonly pairs: readonly string[];
  readonly #results: Map<string, Result>;
  readonly #prices = new Map<string, Price>();
  readonly #context: SnapshotContext;

  constructor(header: Header & { hash: string }, verifiedResults: Result[], context: SnapshotContext) {
    const { round } = header;
    const timestampMs = context.trust.genesis.getQuoteTimeMs(header);
    this.round = round;
    this.previousRound = header.previous_round;
    this.timestampMs = timestampMs;
    this.hash = header.hash;
    this.committeeHash = header.committee_hash;
    this.header = Object.freeze(header);
    this.#results = new Map(verifiedResults.map((result) => [result.pair, result]));
    this.#context = context;
    // Callers share a snapshot, so none may change it.
    this.pairs = Object.freeze([...this.#results.keys()].filter((pair) => context.committee.pairIndexes.has(pair)));
    for (const { pair, status, price = "", low = "", high = "", counted_weight: countedWeight = 0 } of verifiedResults) {
      if (status === "priced")
        this.#prices.set(pair, Object.freeze({ pair, value: price, low, high, countedWeight, round, timestampMs }));
    }
  }

  /** The age on the local clock, at the time of the access. */
  get ageMs(): number {
    const { trust } = this.#context;
    return trust.computeAgeMs(this.round, this.timestampMs, trust.options.now());
  }

  /** Also true if the round is in the future of the local clock. */
  get isStale(): boolean {
    const { trust } = this.#context;
    const { genesis } = trust;
    const nowMs = trust.options.now();
    return trust.computeAgeMs(this.round, this.timestampMs, nowMs) > genesis.maxAgeMs || genesis.isInFuture(this.round, nowMs);
  }

  /** Throws StaleError, or its subclass FutureError, if the round is stale now. */
  checkAge(): void {
    if (!this.isStale) return;
    const { ageMs } = this;
    throw ageMs > this.#context.trust.genesis.maxAgeMs ? new StaleError(this, ageMs) : new FutureError(this, ageMs);
  }

  /** Reports whether the round's committee lists `pair`. */
  isListed(pair: string): boolean {
    const { pairIndexes } = this.#context.committee;
    return pairIndexes.has(pair) || pairIndexes.has(parsePair(pair));
  }

  /** Returns a current price. Throws StaleError, NoPriceError, DelistedError, NotListedError or ForkError. */
  getPrice(pair: string): Price {
    this.#context.trust.checkNotForked();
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
    const pair = parsePair(pairText);
    if (!this.isListed(pair))
      throw this.#context.wasListed(pair) ? new DelistedError(pair, this.round) : new NotListedError(pair, this.round);
    if (!this.#results.has(pair)) throw new RangeError(`pair ${pair} is not among the pairs requested for this snapshot`);
    throw new NoPriceError(pair, this.round, this.timestampMs);
  }

  /** Returns a current cross rate. Throws as `getPrice` does: NoPriceError names the leg, and NotListedError means no route. */
  getRate(pair: string): Rate {
    this.#context.trust.checkNotForked();
    this.checkAge();
    return this.getHistoricalRate(pair);
  }

  /** Returns the cross rate of this round whatever its age. */
  getHistoricalRate(pairText: string): Rate {
    const pair = parsePair(pairText);
    const route = findRoute(this.#context.committee, pair);
    if (route === undefined) throw new NotListedError(pair, this.round);
    const legs = route.map((leg) => ({ ...leg, price: this.getHistoricalPrice(leg.pair) }));
    return { pair, ...computeRate(legs), legs, round: this.round, timestampMs: this.timestampMs };
  }

  /** Reports whether it has the result of each listed one of the canonical names `pairs`, or else of all pairs. */
  hasResults(pairs: readonly string[] | undefined): boolean {
    const { committee } = this.#context;
    if (this.pairs.length === committee.pairs.length) return true;
    return pairs?.every((pair) => this.#results.has(pair) || !committee.pairIndexes.has(pair)) ?? false;
  }

  /** Returns a snapshot with only those of its results that are for the canonical names `pairs`. */
  selectPairs(pairs: readonly string[]): Snapshot {
    const results = pairs.flatMap((pair) => this.#results.get(pair) ?? []);
    return new Snapshot(this.header, results, this.#context);
  }
}
