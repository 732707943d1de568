// Reads of one pair over a time range, one page at a time.
import pLimit from "p-limit";
import {
  type Candle,
  type CandlePrice,
  candlePageSchema,
  createCandle,
  MAX_PAGE_LENGTH,
  seriesPageSchema,
} from "../chain/candles.js";
import { MAX_JSON_LENGTH } from "../chain/json.js";
import { MAX_RANGE_ROUNDS } from "../chain/schema.js";
import { createResult, type Result } from "../chain/values.js";
import type { Source } from "../transport/endpoint.js";
import { Snapshot, StaleError } from "../trust/snapshot.js";
import { RequestScope, type Signal, sleep } from "../util/cancellation.js";
import { UnavailableError, UnverifiableError } from "../util/errors.js";
import { readRange } from "./ranges.js";
import type { Reader } from "./reader.js";
import { readRound } from "./reads.js";
import { selectResult, type Verifier } from "./verifier.js";

/** Each needs up to four proofs. */
const PROVEN_PAGE_LENGTH = 16;
const MAX_CONCURRENT_PROOF_COUNT = 4;
const MAX_PAGES_AHEAD = 3;
/** A node's Retry-After. */
const RETRY_DELAY_MS = 1000;

/** The rounds of a canonical `pair` with `fromMs <= timestamp_ms < toMs`. */
export interface PairWindow {
  pair: string;
  fromMs: number;
  toMs: number;
}

interface Page<Item> {
  items: Item[];
  /** Undefined after the last page. */
  nextFromMs: number | undefined;
}

type PageReader<Item> = (source: Source, window: PairWindow) => Promise<Page<Item>>;

/**
 * Yields the items of each page, which may each come from another endpoint. No page crosses a multiple of `spanMs` after the start,
 * so that it can read MAX_PAGES_AHEAD of them at once.
 */
export async function* iteratePages<Item>(
  reader: Reader,
  window: PairWindow,
  signal: Signal,
  readPage: PageReader<Item>,
  spanMs = Infinity,
) {
  const scope = new RequestScope(signal);
  const originMs = Math.max(window.fromMs, reader.verifier.genesis.getSampleTimeMs(0));
  const findPageEnd = (fromMs: number) =>
    Math.min(window.toMs, originMs + (Math.floor(Math.max(fromMs - originMs, 0) / spanMs) + 1) * spanMs);
  const pending = new Map<number, Promise<Page<Item>>>();
  let aheadCount = MAX_PAGES_AHEAD;
  const startRead = (fromMs: number) => {
    reader.verifier.trust.checkAcknowledged();
    const rest = { ...window, fromMs, toMs: findPageEnd(fromMs) };
    const page = pending.get(fromMs) ?? reader.runRead("range", scope.signal, (source) => readPage(source, rest));
    // The loop awaits it, unless it is skipped or the caller leaves first.
    page.catch(() => undefined);
    pending.set(fromMs, page);
    return page;
  };
  try {
    for (let fromMs = window.fromMs; fromMs < window.toMs;) {
      const isAhead = pending.has(fromMs);
      const { items, nextFromMs = Infinity } = await startRead(fromMs).catch(async (error: unknown) => {
        if (!isAhead || !(error instanceof UnavailableError)) throw error;
        // The concurrent reads may have overloaded the endpoint, as at a validator's limits.
        aheadCount = 0;
        await Promise.allSettled(pending.values());
        pending.clear();
        await sleep(RETRY_DELAY_MS, scope.signal);
        return startRead(fromMs);
      });
      fromMs = nextFromMs;
      for (const startMs of pending.keys()) if (startMs < fromMs) pending.delete(startMs);
      for (let count = 0, startMs = fromMs; count < aheadCount && startMs < window.toMs; count++, startMs = findPageEnd(startMs))
        void startRead(startMs);
      yield* items;
    }
  } finally {
    scope.close();
  }
}

/** Throws unless `nextFromMs` is absent, or continues `window` right after a page that has reached `endMs`. */
function checkContinuation(nextFromMs: number | undefined, endMs: number, { fromMs, toMs }: PairWindow): void {
  if (nextFromMs !== undefined && (nextFromMs !== endMs || endMs === fromMs || endMs >= toMs))
    throw new UnverifiableError(`next_from_ms is ${nextFromMs} after a page that ends at ${endMs}`);
}

export async function fetchCandlePage(
  { endpoint, signal }: Source,
  window: PairWindow,
  intervalMs: number,
  limit = MAX_PAGE_LENGTH,
): Promise<Page<Candle>> {
  const { pair, fromMs, toMs } = window;
  const query = { from_ms: fromMs, to_ms: toMs, interval_ms: intervalMs, limit };
  const request = { path: `candles/${pair}`, query, maxLength: MAX_JSON_LENGTH };
  const { candles, next_from_ms: nextFromMs } = await endpoint.getJson(candlePageSchema, request, signal);
  const maxCount = Math.min(limit, Math.ceil((toMs - fromMs) / intervalMs));
  if (candles.length > maxCount) throw new UnverifiableError(`page has ${candles.length} candles, expected at most ${maxCount}`);
  checkContinuation(nextFromMs, fromMs + candles.length * intervalMs, window);
  return { items: candles.map((candle, index) => createCandle(candle, pair, fromMs + index * intervalMs)), nextFromMs };
}

/** Fetches the round of each price from the same endpoint, so that a forged candle counts as its failure. */
export async function readProvenCandlePage(verifier: Verifier, source: Source, window: PairWindow, intervalMs: number) {
  const page = await fetchCandlePage(source, window, intervalMs, PROVEN_PAGE_LENGTH);
  const provePrice = async ({ pair, startMs }: Candle, { price, round }: CandlePrice) => {
    const snapshot = await readRound(verifier, source, { round, ...selectResult(pair) });
    const isProven = snapshot instanceof Snapshot && snapshot.findHistoricalPrice(pair)?.value === price;
    const timestampMs = isProven ? snapshot.header.timestamp_ms : -1;
    if (timestampMs < startMs || timestampMs >= Math.min(startMs + intervalMs, window.toMs))
      throw new UnverifiableError(`round ${round} does not certify price ${price} of ${pair} in the candle at ${startMs}`);
  };
  const runInSlot = pLimit(MAX_CONCURRENT_PROOF_COUNT);
  const proofs = page.items.flatMap((candle) => {
    const prices = [candle.open, candle.high, candle.low, candle.close].filter((value) => value !== undefined);
    const distinctPrices = new Map(prices.map((value) => [`${value.round} ${value.price}`, value]));
    return [...distinctPrices.values()].map((value) => runInSlot(provePrice, candle, value));
  });
  await Promise.all(proofs).finally(runInSlot.clearQueue);
  return page;
}

/** Omits an uncertified base. */
async function fetchSeriesPage({ genesis }: Verifier, { endpoint, signal }: Source, window: PairWindow): Promise<Page<Result>> {
  const { pair, fromMs, toMs } = window;
  const request = {
    path: `series/${pair}`,
    query: { from_ms: fromMs, to_ms: toMs, limit: MAX_PAGE_LENGTH },
    maxLength: MAX_JSON_LENGTH,
  };
  const {
    results,
    next_from_ms: nextFromMs,
    reaches_end: reachesEnd,
  } = await endpoint.getJson(seriesPageSchema, request, signal);
  const items: Result[] = [];
  let endMs = fromMs;
  for (const row of results) {
    if (row.timestamp_ms < endMs || row.timestamp_ms >= toMs || row.pair !== pair)
      throw new UnverifiableError(`round ${row.round} is not a result of ${pair} from time ${endMs} to ${toMs - 1}`);
    endMs = row.timestamp_ms + 1;
    if (row.status !== "unknown") items.push(createResult(row, row.round, genesis.getQuoteTimeMs(row)));
  }
  checkContinuation(nextFromMs, endMs, window);
  return { items, nextFromMs: nextFromMs ?? (reachesEnd ? toMs : undefined) };
}

/** A span has slightly fewer periods than a page has rounds, because timestamps vary. */
const computeSpanMs = ({ genesis }: Verifier, pageLength: number) => (pageLength - pageLength / 100) * genesis.periodMs;

export const iterateSeries = (reader: Reader, window: PairWindow, signal: Signal) =>
  iteratePages(
    reader,
    window,
    signal,
    (source, rest) => fetchSeriesPage(reader.verifier, source, rest),
    computeSpanMs(reader.verifier, MAX_PAGE_LENGTH),
  );

/** It requires a round with a timestamp of `toMs - 1` or more. */
async function readHistoryPage(verifier: Verifier, source: Source, { pair, fromMs, toMs }: PairWindow): Promise<Page<Result>> {
  const items: Result[] = [];
  let nextFromMs = toMs;
  for await (const { header, snapshot } of readRange(verifier, source, { fromMs, toMs: toMs - 1, ...selectResult(pair) })) {
    // The first round after the page shows where a halt ends. It starts a page only if that skips a whole one.
    if (header.timestamp_ms >= 2 * toMs - fromMs) nextFromMs = header.timestamp_ms;
    if (header.timestamp_ms >= fromMs && header.timestamp_ms < toMs && snapshot?.isListed(pair))
      items.push(snapshot.getHistoricalResult(pair));
  }
  return { items, nextFromMs };
}

/** Yields the verified result of each certified round of `window` that lists its pair, up to the latest round. */
export async function* iterateHistory(reader: Reader, window: PairWindow, signal: Signal): AsyncGenerator<Result, void> {
  const { verifier } = reader;
  if (window.toMs > verifier.trust.newestHeader.timestamp_ms)
    await reader.getRound("latest", { pairs: verifier.probePairs }, signal).catch((error: unknown) => {
      if (!(error instanceof StaleError)) throw error;
    });
  const toMs = Math.min(window.toMs, verifier.trust.newestHeader.timestamp_ms + 1);
  const readPage: PageReader<Result> = (source, rest) => readHistoryPage(verifier, source, rest);
  yield* iteratePages(reader, { ...window, toMs }, signal, readPage, computeSpanMs(verifier, MAX_RANGE_ROUNDS));
}
