// What the client returns for one pair of a verified round. All amounts are exact decimal strings.
import { OracleError } from "../util/errors.js";
import { computeDistanceBps } from "./bounds.js";
import type { PairResult, REASONS } from "./schema.js";

export type Reason = (typeof REASONS)[number];

/** Each field is undefined if the round does not certify it. A round of format 1 certifies none. */
export interface Bounds {
  /** The weighted median of the members' estimates. */
  readonly estimate: string | undefined;
  /** The market was between the bounds, by the evidence of the members' sources. */
  readonly lowerBound: string | undefined;
  readonly upperBound: string | undefined;
  /** How old that evidence was at the round's sampling. */
  readonly evidenceAgeMs: number | undefined;
}

interface PairInRound {
  readonly pair: string;
  readonly round: number;
  readonly timestampMs: number;
}

/** A certified result, with or without a firm price. */
export interface Result extends PairInRound, Bounds {
  /** The estimate, if it is firm: both bounds are within the pair's tolerance, and their evidence is at most 4 minutes old. */
  readonly price: string | undefined;
  /** Why there is no firm price. */
  readonly reason: Reason | undefined;
  /** Without a firm price, the newest round that had one since the pair was last listed. */
  readonly lastPricedRound: number | undefined;
}

/** A certified firm price. */
export interface Price extends PairInRound, Bounds {
  readonly value: string;
  /** The weighted one-third quantiles of the estimates. They measure disagreement among members, and do not bound the market. */
  readonly low: string;
  readonly high: string;
  readonly countedWeight: number;
}

/** An estimate whose bounds meet the reader's own limits. */
export interface BoundedPrice extends Result {
  readonly value: string;
  readonly lowerBound: string;
  readonly upperBound: string;
  readonly evidenceAgeMs: number;
}

/** Certified: the pair has no firm price in this round, or none within the reader's limits. `result` has any bounds. */
export class NoPriceError extends OracleError {
  readonly code = "no_price";
  readonly pair: string;
  readonly round: number;
  readonly timestampMs: number;

  constructor(
    readonly result: Result,
    readonly reason = result.reason,
  ) {
    super(`pair ${result.pair} has no price in round ${result.round}${reason === undefined ? "" : `: ${reason}`}`);
    ({ pair: this.pair, round: this.round, timestampMs: this.timestampMs } = result);
  }
}

export function createResult(source: Omit<PairResult, "status">, round: number, timestampMs: number): Result {
  const { pair, price, estimate, reason, last_priced_round: lastPricedRound } = source;
  const { lower_bound: lowerBound, upper_bound: upperBound, evidence_age_ms: evidenceAgeMs } = source;
  return { pair, price, estimate, lowerBound, upperBound, evidenceAgeMs, reason, lastPricedRound, round, timestampMs };
}

export function createPrice(source: PairResult, round: number, timestampMs: number): Price | undefined {
  const { low = "", high = "", counted_weight: countedWeight = 0 } = source;
  const { pair, price: value, estimate, lowerBound, upperBound, evidenceAgeMs } = createResult(source, round, timestampMs);
  if (value === undefined) return undefined;
  return { pair, value, low, high, countedWeight, estimate, lowerBound, upperBound, evidenceAgeMs, round, timestampMs };
}

/** Throws NoPriceError unless both bounds of `result` are within `toleranceBps` of its estimate, by recent enough evidence. */
export function selectPriceWithin(result: Result, toleranceBps: number, maxEvidenceAgeMs: number): BoundedPrice {
  if (!(toleranceBps >= 0 && maxEvidenceAgeMs >= 0))
    throw new RangeError(`toleranceBps is ${toleranceBps} and maxEvidenceAgeMs is ${maxEvidenceAgeMs}, expected at least 0`);
  const { estimate: value, lowerBound, upperBound, evidenceAgeMs } = result;
  if (value !== undefined && lowerBound !== undefined && upperBound !== undefined && evidenceAgeMs !== undefined) {
    const distanceBps = Math.max(computeDistanceBps(lowerBound, value), computeDistanceBps(value, upperBound));
    if (distanceBps <= toleranceBps && evidenceAgeMs <= maxEvidenceAgeMs)
      return { ...result, value, lowerBound, upperBound, evidenceAgeMs };
  }
  throw new NoPriceError(result, result.price === undefined ? result.reason : "too_uncertain");
}
