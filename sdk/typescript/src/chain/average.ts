import { OracleError } from "../util/errors.js";
import { ExactDecimal, formatQuotient } from "./decimal.js";
import type { Genesis } from "./genesis.js";
import type { Header } from "./schema.js";

/** An interval without a price, from `fromMs` up to but excluding `toMs`. */
export interface Gap {
  fromMs: number;
  toMs: number;
  reason: "before_first_round" | "not_listed" | "no_price" | "skipped" | "stale" | "unknown";
}

/** The time-weighted mean of one pair over the covered part of the window from `fromMs` up to but excluding `toMs`. */
export interface Average {
  pair: string;
  fromMs: number;
  toMs: number;
  /** Rounded half up to 18 significant digits. Undefined only in a GapError whose `coveredMs` is 0. */
  value: string | undefined;
  /** It and the gaps add up to the window. */
  coveredMs: number;
  gaps: Gap[];
  /** So many rounds from `firstRound` to `lastRound` contribute to `value`. */
  roundCount: number;
  firstRound: number;
  lastRound: number;
}

/** Certified: the pair had no price in part of the window. `average` covers the rest, and lists the gaps. */
export class GapError extends OracleError {
  readonly code = "incomplete";
  constructor(readonly average: Average) {
    super(`pair ${average.pair} has a price for ${average.coveredMs} ms of the window of ${average.toMs - average.fromMs} ms`);
  }
}

type Schedule = Pick<Genesis, "periodMs" | "maxAgeMs" | "getQuoteTimeMs">;

export interface AverageInput {
  header: Pick<Header, "round" | "timestamp_ms" | "incarnation">;
  price: string | undefined;
  /** Applies if there is no price. */
  gapReason: Gap["reason"];
}

/**
 * Takes the consecutive rounds from one at or before `fromMs`, or the chain's first, to one at or after `toMs`. A round's price holds
 * from its timestamp until the next round's, but only for one period if rounds are missing in between, and never once it is stale.
 */
export function computeAverage(genesis: Schedule, pair: string, fromMs: number, toMs: number, inputs: AverageInput[]): Average {
  const average = { pair, fromMs, toMs, coveredMs: 0, gaps: [] as Gap[], roundCount: 0, firstRound: 0, lastRound: 0 };
  const addGap = (startMs: number, endMs: number, reason: Gap["reason"]) => {
    const gap = { fromMs: Math.max(startMs, fromMs), toMs: Math.min(endMs, toMs), reason };
    if (gap.fromMs >= gap.toMs) return;
    const lastGap = average.gaps.at(-1);
    if (lastGap?.reason === reason && lastGap.toMs === gap.fromMs) lastGap.toMs = gap.toMs;
    else average.gaps.push(gap);
  };

  let weightedSum = new ExactDecimal(0);
  for (const [index, { header: next, gapReason: nextReason }] of inputs.entries()) {
    const input = inputs[index - 1];
    if (input?.price === undefined) {
      addGap(input?.header.timestamp_ms ?? 0, next.timestamp_ms, input?.gapReason ?? "before_first_round");
      continue;
    }
    const { round, timestamp_ms: startMs } = input.header;
    const hasMissingRounds = next.round > round + 1;
    const staleTimeMs = genesis.getQuoteTimeMs(input.header) + genesis.maxAgeMs;
    const expiryMs = Math.max(startMs, Math.min(staleTimeMs, hasMissingRounds ? startMs + genesis.periodMs : Infinity));
    const isUnknown = next.incarnation > round + 1 || (hasMissingRounds && nextReason === "unknown");
    addGap(expiryMs, next.timestamp_ms, isUnknown ? "unknown" : hasMissingRounds ? "skipped" : "stale");

    const durationMs = Math.min(expiryMs, next.timestamp_ms, toMs) - Math.max(startMs, fromMs);
    if (durationMs <= 0) continue;
    weightedSum = weightedSum.plus(new ExactDecimal(input.price).times(durationMs));
    average.coveredMs += durationMs;
    average.roundCount++;
    average.firstRound ||= round;
    average.lastRound = round;
  }
  return { ...average, value: average.coveredMs > 0 ? formatQuotient(weightedSum, average.coveredMs) : undefined };
}
