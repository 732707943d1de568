// Computes candles from consecutive rounds, by the rules of a node.
import type { Candle, CandlePrice } from "./candles.js";
import type { Genesis } from "./genesis.js";
import { parsePriceCode } from "./price.js";
import type { Header } from "./schema.js";

type RoundPosition = Pick<Header, "round" | "previous_round" | "incarnation" | "timestamp_ms">;

/** The result of the pair in one round. `price` is undefined unless the round is certified and has a firm price. */
export interface CandleRound {
  header: RoundPosition;
  price: string | undefined;
  isCertified: boolean;
  isListed: boolean;
}

type Mutable<Type> = { -readonly [Key in keyof Type]: Type[Key] };
type OpenCandle = Mutable<Omit<Candle, "gaps">> & { gaps: Mutable<Candle["gaps"]> };

const createEmptyCandle = (pair: string, startMs: number): OpenCandle => ({
  ...{ pair, startMs, open: undefined, high: undefined, low: undefined, close: undefined, pricedCount: 0, isComplete: true },
  gaps: { noPrice: 0, notListed: 0, skipped: 0, hasUnknown: false },
});

/** Takes the rounds of a time range in order. Each method yields the candles that its argument ends. */
export class CandleBuilder {
  #candle: OpenCandle;
  #hasRounds = false;
  /** The newest run of unknown rounds was due from `fromMs` up to but excluding `toMs`. */
  #unknownRun = { fromMs: 0, toMs: 0 };
  readonly #toMs: number;

  constructor(
    private readonly genesis: Genesis,
    { pair, fromMs, toMs }: { pair: string; fromMs: number; toMs: number },
    private readonly intervalMs: number,
  ) {
    this.#candle = createEmptyCandle(pair, fromMs);
    this.#toMs = toMs;
  }

  /** Takes a round whose timestamp is in the range. */
  *addRound({ header, price, isCertified, isListed }: CandleRound): Generator<Candle, void> {
    yield* this.#addMissingRounds(header);
    yield* this.#advanceTo(header.timestamp_ms);
    this.#hasRounds = true;
    const candle = this.#candle;
    // The certificate may still arrive, and change the candle.
    if (!isCertified) [candle.gaps.hasUnknown, candle.isComplete] = [true, false];
    else if (price !== undefined) this.#addPrice({ price, round: header.round });
    else if (isListed) candle.gaps.noPrice++;
    else candle.gaps.notListed++;
  }

  /** Yields the remaining candles. `next` is the first header after the range. */
  *finishBefore(next: RoundPosition): Generator<Candle, void> {
    yield* this.#addMissingRounds(next);
    yield* this.#advanceTo(this.#toMs - 1);
    yield this.#candle;
  }

  /** Yields the candles up to that of the newest round, whose timestamp `newestMs` is in the range. */
  *finishAtNewest(newestMs: number): Generator<Candle, void> {
    yield* this.#advanceTo(newestMs);
    yield { ...this.#candle, isComplete: this.#candle.isComplete && this.#lastMs === newestMs };
  }

  /** The last millisecond of the current candle. */
  get #lastMs(): number {
    return Math.min(this.#candle.startMs + this.intervalMs, this.#toMs) - 1;
  }

  #addPrice(value: CandlePrice): void {
    const candle = this.#candle;
    const code = parsePriceCode(value.price);
    if (candle.high === undefined || code > parsePriceCode(candle.high.price)) candle.high = value;
    if (candle.low === undefined || code < parsePriceCode(candle.low.price)) candle.low = value;
    candle.open ??= value;
    candle.close = value;
    candle.pricedCount++;
  }

  /** Notes the unknown rounds before a header, and counts each skipped one at its sample time, but no later than that header. */
  *#addMissingRounds({ round, previous_round, incarnation, timestamp_ms }: RoundPosition): Generator<Candle, void> {
    const { genesis } = this;
    if (incarnation > previous_round + 1) {
      this.#unknownRun = {
        fromMs: genesis.getSampleTimeMs(previous_round + 1),
        toMs: genesis.getSampleTimeMs(incarnation - 1) + 1,
      };
      this.#markUnknownRounds();
    }
    let first = Math.max(previous_round + 1, incarnation, this.#hasRounds ? 0 : genesis.getRoundAt(this.#candle.startMs - 1) + 1);
    while (first < round) {
      const timeMs = Math.min(genesis.getSampleTimeMs(first), timestamp_ms);
      if (timeMs >= this.#toMs) return;
      yield* this.#advanceTo(timeMs);
      const end = this.#lastMs < timestamp_ms ? Math.min(round, genesis.getRoundAt(this.#lastMs) + 1) : round;
      this.#candle.gaps.skipped += end - first;
      first = end;
    }
  }

  #markUnknownRounds(): void {
    this.#candle.gaps.hasUnknown ||= this.#unknownRun.fromMs <= this.#lastMs && this.#candle.startMs < this.#unknownRun.toMs;
  }

  /** Yields the candles that end before `timeMs`, which must be below the end of the range. */
  *#advanceTo(timeMs: number): Generator<Candle, void> {
    while (this.#lastMs < timeMs) {
      yield this.#candle;
      this.#candle = createEmptyCandle(this.#candle.pair, this.#lastMs + 1);
      this.#markUnknownRounds();
    }
  }
}
