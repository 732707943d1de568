// Candles from the verified result of every round.
import { CandleBuilder, type CandleRound } from "../chain/candle-builder.js";
import type { Candle } from "../chain/candles.js";
import { MAX_RANGE_ROUNDS } from "../chain/schema.js";
import { hasApiCode, type Source } from "../transport/endpoint.js";
import type { Signal } from "../util/cancellation.js";
import { PrunedError } from "../util/errors.js";
import { readRange } from "./ranges.js";
import type { Reader } from "./reader.js";
import { type CandleQuery, checkListed, computeSpanMs, iteratePages, iterateRange, listCauses } from "./series.js";
import { type PairWindow, readCandlePage } from "./series.js";
import { selectResult } from "./verifier.js";

/** Yields the rounds of `window` up to `newest`, and then any first round after `window`. */
function iterateCandleRounds(reader: Reader, window: PairWindow, { newest }: CandleQuery, signal: Signal) {
  const { verifier } = reader;
  const readPage = async (source: Source, { pair, fromMs, toMs }: PairWindow) => {
    const items: CandleRound[] = [];
    let nextFromMs = toMs;
    const range = { fromMs, toMs: Math.min(toMs, newest.timestamp_ms), ...selectResult(pair) };
    for await (const { header, snapshot } of readRange(verifier, source, range)) {
      const timeMs = header.timestamp_ms;
      // As in a history, the first round after the page starts a page only if that skips a whole one.
      if (timeMs >= 2 * toMs - fromMs) nextFromMs = timeMs;
      if (timeMs < fromMs || timeMs > newest.timestamp_ms || (timeMs >= toMs && timeMs < window.toMs)) continue;
      const price = snapshot?.findHistoricalPrice(pair)?.value;
      items.push({ header, price, isCertified: snapshot !== undefined, isListed: snapshot?.isListed(pair) ?? false });
    }
    return { items, nextFromMs };
  };
  return iteratePages(
    reader,
    { ...window, toMs: Math.min(window.toMs, newest.timestamp_ms + 1) },
    signal,
    (rest, pageSignal) => reader.runRead("range", pageSignal, (source) => readPage(source, rest)),
    computeSpanMs(verifier, MAX_RANGE_ROUNDS),
  );
}

/** Yields the candles of `window`, which must start no later than `query.newest`. */
async function* computeCandles(reader: Reader, window: PairWindow, query: CandleQuery, signal: Signal) {
  const builder = new CandleBuilder(reader.verifier.genesis, window, query.intervalMs);
  let isFirst = true;
  for await (const round of iterateCandleRounds(reader, window, query, signal)) {
    if (isFirst && !round.isListed) await checkListed(reader, window.pair, signal);
    isFirst = false;
    if (round.header.timestamp_ms >= window.toMs) return yield* builder.finishBefore(round.header);
    yield* builder.addRound(round);
  }
  yield* builder.finishAtNewest(query.newest.timestamp_ms);
}

/** Where no endpoint has a round, it yields the endpoints' claims as incomplete candles, up to the next that is claimed to be complete. */
async function* iterateKnownCandles(reader: Reader, window: PairWindow, query: CandleQuery, signal: Signal) {
  const { intervalMs, newest } = query;
  let isSingle = false;
  for (let { fromMs } = window; fromMs < Math.min(window.toMs, newest.timestamp_ms + 1);) {
    const toMs = isSingle ? Math.min(window.toMs, fromMs + intervalMs) : window.toMs;
    try {
      for await (const candle of computeCandles(reader, { ...window, fromMs, toMs }, query, signal)) {
        fromMs += intervalMs;
        yield candle;
      }
    } catch (error) {
      if (!listCauses(error).some((cause) => cause instanceof PrunedError || hasApiCode(cause, "unavailable", "syncing")))
        throw error;
      // A page fails as a whole, so the missing round may follow the current candle.
      if (!isSingle) {
        isSingle = true;
        continue;
      }
      const { items } = await readCandlePage(reader, { ...window, fromMs }, query, true, signal);
      for (const [index, candle] of items.entries()) {
        if (index > 0 && (candle.isComplete || candle.startMs + intervalMs > newest.timestamp_ms)) break;
        fromMs += intervalMs;
        yield { ...candle, isComplete: false };
      }
    }
    isSingle = false;
  }
}

export const iterateVerifiedCandles = (reader: Reader, window: PairWindow, intervalMs: number, signal: Signal) =>
  iterateRange<Candle>(reader, window, signal, (newest) => iterateKnownCandles(reader, window, { intervalMs, newest }, signal));
