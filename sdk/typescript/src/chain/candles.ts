// The pages of /v1/candles and /v1/series, and the checks that need no proof.
import * as v from "valibot";
import { UnverifiableError } from "../util/errors.js";
import { parsePriceCode } from "./price.js";
import { defineInteger, defineList, MAX_ROUND, resultSchema } from "./schema.js";

/** A page of either kind stays below the limit on JSON values. */
export const MAX_PAGE_LENGTH = 5000;
export const MAX_CANDLE_INTERVAL_MS = 31 * 86_400_000;

const countSchema = v.optional(defineInteger(), 0);
const candlePriceSchema = v.optional(
  v.object({ price: v.pipe(v.string(), v.maxLength(32)), round: defineInteger(1, MAX_ROUND) }),
);
const candleSchema = v.object({
  start_ms: defineInteger(),
  open: candlePriceSchema,
  high: candlePriceSchema,
  low: candlePriceSchema,
  close: candlePriceSchema,
  priced_count: defineInteger(),
  gaps: v.optional(
    v.object({ no_price: countSchema, not_listed: countSchema, skipped: countSchema, unknown: v.optional(v.boolean(), false) }),
    {},
  ),
  complete: v.boolean(),
});
const seriesResultSchema = v.object({
  ...resultSchema.entries,
  status: v.picklist(["priced", "no_price", "unknown"]),
  round: defineInteger(1, MAX_ROUND),
  timestamp_ms: defineInteger(),
});
export const candlePageSchema = v.object({
  candles: defineList(candleSchema, MAX_PAGE_LENGTH),
  reaches_end: v.optional(v.boolean()),
  next_from_ms: v.optional(defineInteger()),
});
export const seriesPageSchema = v.object({
  results: defineList(seriesResultSchema, MAX_PAGE_LENGTH),
  reaches_end: v.optional(v.boolean()),
  next_from_ms: v.optional(defineInteger()),
});

/** A firm price, and the round that certifies it. */
export interface CandlePrice {
  readonly price: string;
  readonly round: number;
}

/** The firm prices of the rounds whose header timestamps are in one interval. Without any, its four prices are undefined. */
export interface Candle {
  readonly pair: string;
  readonly startMs: number;
  readonly open: CandlePrice | undefined;
  readonly high: CandlePrice | undefined;
  readonly low: CandlePrice | undefined;
  readonly close: CandlePrice | undefined;
  readonly pricedCount: number;
  readonly gaps: { readonly noPrice: number; readonly notListed: number; readonly skipped: number; readonly hasUnknown: boolean };
  /** False while the interval is open, or if every endpoint lacks some of its rounds or certificates. */
  readonly isComplete: boolean;
}

/** Throws unless `source` starts at `startMs`, and its four prices can be those of one interval. */
export function createCandle(source: v.InferOutput<typeof candleSchema>, pair: string, startMs: number): Candle {
  const { open, high, low, close, priced_count: pricedCount, gaps } = source;
  if (source.start_ms !== startMs) throw new UnverifiableError(`candle has start_ms ${source.start_ms}, expected ${startMs}`);
  const isConsistent = (value: CandlePrice | undefined) => {
    if (pricedCount === 0) return value === undefined;
    if (!(value && open && high && low && close)) return false;
    const code = parsePriceCode(value.price);
    return (
      code >= parsePriceCode(low.price) &&
      code <= parsePriceCode(high.price) &&
      value.round >= open.round &&
      value.round <= close.round
    );
  };
  if (![open, high, low, close].every(isConsistent))
    throw new UnverifiableError(`the prices, rounds and priced_count of the candle at ${startMs} contradict each other`);
  return {
    ...{ pair, startMs, open, high, low, close, pricedCount, isComplete: source.complete },
    gaps: { noPrice: gaps.no_price, notListed: gaps.not_listed, skipped: gaps.skipped, hasUnknown: gaps.unknown },
  };
}
