import { ExactDecimal, formatQuotient } from "./decimal.js";
import type { Genesis } from "./genesis.js";
import type { Header } from "./schema.js";

/** An interval without a price, from `fromMs` up to but excluding `toMs`. */
export interface Gap {
  fromMs: number;
  toMs: number;
  reason: "before_first_round" | "not_listed" | "no_price" | "skipped" | "stale";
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

export interface AverageInput {
  header: Header;
  price: string | undefined;
  isListed: boolean;
}

/**
 * Computes an Average from consecutive published rounds. A round's price holds from its timestamp until the next
 * round's, but only for one period if rounds were skipped in between, and never once it is stale.
 */
export class Averager {
  readonly #average: Omit<Average, "value">;
  #weightedSum = new ExactDecimal(0);
  #previous: AverageInput | undefined;

  constructor(
    private readonly genesis: Pick<Genesis, "periodMs" | "maxAgeMs" | "getQuoteTimeMs">,
    pair: string,
    fromMs: number,
    toMs: number,
  ) {
    this.#average = { pair, fromMs, toMs, coveredMs: 0, gaps: [], roundCount: 0, firstRound: 0, lastRound: 0 };
  }

  /** The first round must be the newest one with a timestamp of at most `fromMs`, or the chain's first. */
  addRound(input: AverageInput): void {
    const { genesis } = this;
    const previous = this.#previous;
    const endMs = input.header.timestamp_ms;
    this.#previous = input;
    if (previous?.price === undefined) {
      const reason = previous === undefined ? "before_first_round" : previous.isListed ? "no_price" : "not_listed";
      this.#addGap(previous?.header.timestamp_ms ?? 0, endMs, reason);
      return;
    }
    const { round, timestamp_ms: startMs } = previous.header;
    const hasSkippedRounds = input.header.round > round + 1;
    const staleTimeMs = genesis.getQuoteTimeMs(previous.header) + genesis.maxAgeMs;
    const expiryMs = Math.max(startMs, Math.min(staleTimeMs, hasSkippedRounds ? startMs + genesis.periodMs : Infinity));
    this.#addPrice(startMs, Math.min(expiryMs, endMs), previous.price, round);
    this.#addGap(expiryMs, endMs, hasSkippedRounds ? "skipped" : "stale");
  }

  /** It is final once a round at or after the end of the window was added. */
  computeAverage(): Average {
    const { coveredMs } = this.#average;
    return { ...this.#average, value: coveredMs > 0 ? formatQuotient(this.#weightedSum, coveredMs) : undefined };
  }

  #addPrice(startMs: number, endMs: number, price: string, round: number): void {
    const average = this.#average;
    const durationMs = Math.min(endMs, average.toMs) - Math.max(startMs, average.fromMs);
    if (durationMs <= 0) return;
    this.#weightedSum = this.#weightedSum.plus(new ExactDecimal(price).times(durationMs));
    average.coveredMs += durationMs;
    average.roundCount++;
    average.firstRound ||= round;
    average.lastRound = round;
  }

  #addGap(startMs: number, endMs: number, reason: Gap["reason"]): void {
    const { gaps, fromMs, toMs } = this.#average;
    const gap = { fromMs: Math.max(startMs, fromMs), toMs: Math.min(endMs, toMs), reason };
    if (gap.fromMs >= gap.toMs) return;
    const lastGap = gaps.at(-1);
    if (lastGap?.reason === reason && lastGap.toMs === gap.fromMs) lastGap.toMs = gap.toMs;
    else gaps.push(gap);
  }
}
