import type { Committee } from "./committee.js";
import { DelistedError, NoPriceError, NotListedError, StaleError } from "./errors.js";
import { parsePair, type Result, type Round } from "./schema.js";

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
  maxAgeMs: number;
  now: () => number;
  wasListed: (pair: string) => boolean;
}

/** The verified results of one round: all of them, or those of the requested pairs. */
export class Snapshot {
  readonly round: number;
  /** The rounds strictly between `previousRound` and `round` were skipped. */
  readonly previousRound: number;
  readonly timestampMs: number;
  readonly hash: string;
  readonly committeeHash: string;
  /** The listed pairs that this snapshot has a result for. */
  readonly pairs: readonly string[];
  readonly #results: Map<string, Result>;
  readonly #context: SnapshotContext;

  constructor(verifiedRound: Round, context: SnapshotContext) {
    this.round = verifiedRound.round;
    this.previousRound = verifiedRound.previous_round;
    this.timestampMs = verifiedRound.timestamp_ms;
    this.hash = verifiedRound.hash;
    this.committeeHash = verifiedRound.committee_hash;
    this.#results = new Map(verifiedRound.prices.map((result) => [result.pair, result]));
    this.#context = context;
    this.pairs = [...this.#results.keys()].filter((pair) => context.committee.pairIndexes.has(pair));
  }

  /** The age on the local clock, at the time of the access. */
  get ageMs(): number {
    return this.#context.now() - this.timestampMs;
  }

  get isStale(): boolean {
    return this.ageMs > this.#context.maxAgeMs;
  }

  /** Throws StaleError if the round is stale now. */
  checkAge(): void {
    if (this.isStale) throw new StaleError(this, this.ageMs);
  }

  /** Returns a current price. Throws StaleError, NoPriceError, DelistedError or NotListedError. */
  getPrice(pair: string): Price {
    this.checkAge();
    return this.getHistoricalPrice(pair);
  }

  /** Returns the price of this round whatever its age. Throws NoPriceError, DelistedError or NotListedError. */
  getHistoricalPrice(pairText: string): Price {
    const pair = parsePair(pairText);
    const { round, timestampMs } = this;
    const result = this.#results.get(pair);
    if (!this.#context.committee.pairIndexes.has(pair)) {
      const isDelisted = result?.status === "delisted" || this.#context.wasListed(pair);
      throw isDelisted ? new DelistedError(pair, round) : new NotListedError(pair, round);
    }
    if (result === undefined) throw new RangeError(`pair ${pair} is not among the pairs requested for this snapshot`);
    const { price, low, high, counted_weight } = result;
    if (price === undefined || low === undefined || high === undefined || counted_weight === undefined) {
      throw new NoPriceError(pair, round, timestampMs);
    }
    return { pair, value: price, low, high, countedWeight: counted_weight, round, timestampMs };
  }
}
