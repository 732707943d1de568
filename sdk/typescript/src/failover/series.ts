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
import { type Header, MAX_RANGE_ROUNDS } from "../chain/schema.js";
import { createResult, type Result } from "../chain/values.js";
import { hasApiCode, ignoreEndpointError, type Source } from "../transport/endpoint.js";
import { FutureError, Snapshot, StaleError } from "../trust/snapshot.js";
import { RequestScope, type Signal, sleep } from "../util/cancellation.js";
import {
  EndpointError,
  NotListedError,
  NotPublishedError,
  PrunedError,
  UnavailableError,
  UnverifiableError,
} from "../util/errors.js";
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
/** A healthy network publishes a round of any period within this time after its sample time. */
const MAX_ROUND_DURATION_MS = 5000;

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

type PageReader<Item> = (window: PairWindow, signal: Signal) => Promise<Page<Item>>;

const readLatestRound = (reader: Reader, pairs: string[], signal: Signal) =>
  reader.getRound("latest", { pairs }, signal).catch((error: unknown) => {
    if (error instanceof StaleError) return error.snapshot;
    throw error;
  });

/** Returns the failure of each endpoint, if `error` combines them. */
export const listCauses = (error: unknown) =>
  error instanceof EndpointError && error.cause instanceof AggregateError ? (error.cause.errors as unknown[]) : [];

/** Throws NotListedError if the committees show that `pair` has never been listed. */
export async function checkListed(reader: Reader, pair: string, signal: Signal): Promise<void> {
  const { trust, probePairs } = reader.verifier;
  if (trust.wasListed(pair, trust.newestRound)) return;
  const { round } = await readLatestRound(reader, probePairs, signal);
  await reader.listings.loadVersion1Committees(signal).catch(ignoreEndpointError);
  if (!trust.wasListed(pair, round)) throw new NotListedError(pair, round);
}

/**
 * The one rule for the end of a range: it ends without an error only at a later round, or at a current latest round.
 * That round is not current if it is stale, or if the range has ended and its next round is overdue.
 */
export async function* iterateRange<Item>(
  reader: Reader,
  { pair, toMs }: PairWindow,
  signal: Signal,
  iterateItems: (newest: Header) => AsyncGenerator<Item, void>,
): AsyncGenerator<Item, void> {
  const { trust, genesis, probePairs } = reader.verifier;
  const latest = toMs > trust.newestHeader.timestamp_ms + 1 ? await readLatestRound(reader, probePairs, signal) : undefined;
  const newest = latest?.header ?? trust.newestHeader;
  const [nowMs, dueMs] = [trust.options.now(), genesis.getSampleTimeMs(newest.round + 1)];
  let endError: Error | undefined;
  if (latest !== undefined && toMs > newest.timestamp_ms + 1) {
    if (latest.isStale) endError = new (latest.ageMs > genesis.maxAgeMs ? StaleError : FutureError)(latest, latest.ageMs);
    else if (dueMs < toMs && toMs <= nowMs && nowMs - dueMs > MAX_ROUND_DURATION_MS)
      endError = new NotPublishedError(`round ${newest.round + 1} is overdue, so the range is not final`);
  }

  // Items that were yielded or read ahead may belong to dropped rounds, even if the truncation is acknowledged.
  const { lastTruncation } = trust;
  let isEmpty = true;
  try {
    for await (const item of iterateItems(newest)) {
      trust.checkNoTruncationSince(lastTruncation);
      isEmpty = false;
      yield item;
    }
  } catch (error) {
    if (error instanceof EndpointError) trust.checkNoTruncationSince(lastTruncation);
    // An endpoint's refusal of the pair is unsigned.
    if (listCauses(error).some((cause) => hasApiCode(cause, "unknown_pair"))) await checkListed(reader, pair, signal);
    throw error;
  }
  trust.checkNoTruncationSince(lastTruncation);
  if (isEmpty) await checkListed(reader, pair, signal);
  if (endError !== undefined) throw endError;
}

/** Rejects the last page of an endpoint that lags, so that the next one is asked. */
const createShortListError = ({ round }: Header) =>
  new NotPublishedError(`the list ends before the verified round ${round}, which this endpoint lacks`);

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
    const page = pending.get(fromMs) ?? readPage(rest, scope.signal);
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

/** An endpoint must have the rounds up to `newest`. */
export interface CandleQuery {
  intervalMs: number;
  newest: Header;
}

async function fetchCandlePage(
  { endpoint, signal }: Source,
  window: PairWindow,
  { intervalMs, newest }: CandleQuery,
  limit = MAX_PAGE_LENGTH,
): Promise<Page<Candle>> {
  const { pair, fromMs, toMs } = window;
  const query = { from_ms: fromMs, to_ms: toMs, interval_ms: intervalMs, limit };
  const request = { path: `candles/${pair}`, query, maxLength: MAX_JSON_LENGTH };
  const {
    candles,
    next_from_ms: nextFromMs,
    reaches_end: reachesEnd,
  } = await endpoint.getJson(candlePageSchema, request, signal);
  const maxCount = Math.min(limit, Math.ceil((toMs - fromMs) / intervalMs));
  if (candles.length > maxCount) throw new UnverifiableError(`page has ${candles.length} candles, expected at most ${maxCount}`);
  const endMs = fromMs + candles.length * intervalMs;
  checkContinuation(nextFromMs, endMs, window);
  const items = candles.map((candle, index) => createCandle(candle, pair, fromMs + index * intervalMs));
  // The last candle of a current endpoint holds the newest round, or the range ends before that.
  const isShort = endMs <= Math.min(newest.timestamp_ms, toMs - 1) || (toMs <= newest.timestamp_ms + 1 && !reachesEnd);
  if (nextFromMs === undefined && isShort) throw createShortListError(newest);
  return { items, nextFromMs };
}

/** Fetches the round of each price from the same endpoint, so that a forged candle counts as its failure. */
async function readProvenCandlePage(verifier: Verifier, source: Source, window: PairWindow, query: CandleQuery) {
  const { intervalMs } = query;
  const page = await fetchCandlePage(source, window, query, PROVEN_PAGE_LENGTH);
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

const countRounds = ({ pricedCount, gaps }: Candle) => pricedCount + gaps.noPrice + gaps.notListed;

/** Takes two pages with the same start, and returns the fuller candle of each interval that both have. */
function mergeCandlePages(shorter: Page<Candle>, longer: Page<Candle>): Page<Candle> {
  if (shorter.items.length > longer.items.length) return mergeCandlePages(longer, shorter);
  const items = shorter.items.map((own, index) => {
    const other = longer.items[index] ?? own;
    return !own.isComplete && (other.isComplete || countRounds(other) > countRounds(own)) ? other : own;
  });
  return { ...shorter, items };
}

/** Returns an incomplete candle of a closed interval only if no endpoint supplies a complete one within half a request timeout. */
export async function readCandlePage(
  reader: Reader,
  window: PairWindow,
  query: CandleQuery,
  needsProofs: boolean,
  signal: Signal,
) {
  const { verifier } = reader;
  const lacksRounds = ({ isComplete, startMs }: Candle) =>
    !isComplete && Math.min(startMs + query.intervalMs, window.toMs) <= query.newest.timestamp_ms + 1;
  let best: Page<Candle> | undefined;
  const scope = new RequestScope(signal);
  const readPage = async (source: Source): Promise<Page<Candle>> => {
    const page = await (needsProofs
      ? readProvenCandlePage(verifier, source, window, query)
      : fetchCandlePage(source, window, query));
    const index = verifier.endpointSet.endpoints.length > 1 ? page.items.findIndex(lacksRounds) : -1;
    if (index < 0) return page;
    if (index > 0) return { items: page.items.slice(0, index), nextFromMs: window.fromMs + index * query.intervalMs };
    if (best === undefined) scope.startTimeout(verifier.endpointSet.requestTimeoutMs / 2);
    best = mergeCandlePages(best ?? page, page);
    throw new PrunedError(`the candle at ${window.fromMs} is incomplete`);
  };
  try {
    return await reader.runRead("range", scope.signal, readPage);
  } catch (error) {
    signal?.throwIfAborted();
    if (error instanceof EndpointError && best !== undefined) return best;
    throw error;
  } finally {
    scope.close();
  }
}

export const iterateUnverifiedCandles = (reader: Reader, window: PairWindow, intervalMs: number, signal: Signal) =>
  iterateRange(reader, window, signal, (newest) =>
    iteratePages(reader, window, signal, (rest, pageSignal) =>
      readCandlePage(reader, rest, { intervalMs, newest }, false, pageSignal),
    ),
  );

/** Omits an uncertified base. `window` ends at a verified round or earlier. */
async function fetchSeriesPage(
  { genesis, trust }: Verifier,
  { endpoint, signal }: Source,
  window: PairWindow,
): Promise<Page<Result>> {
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
  if (nextFromMs === undefined && !reachesEnd) throw createShortListError(trust.newestHeader);
  return { items, nextFromMs: nextFromMs ?? toMs };
}

/** A span has slightly fewer periods than a page has rounds, because timestamps vary. */
export const computeSpanMs = ({ genesis }: Verifier, pageLength: number) => (pageLength - pageLength / 100) * genesis.periodMs;

/** Yields the results of `window` up to the newest round, from pages of at most `pageLength` rounds. */
function iterateResults(
  reader: Reader,
  window: PairWindow,
  signal: Signal,
  readPage: typeof fetchSeriesPage,
  pageLength: number,
) {
  const { verifier } = reader;
  const readFromEndpoints: PageReader<Result> = (rest, pageSignal) =>
    reader.runRead("range", pageSignal, (source) => readPage(verifier, source, rest));
  return iterateRange(reader, window, signal, (newest) => {
    const toMs = Math.min(window.toMs, newest.timestamp_ms + 1);
    return iteratePages(reader, { ...window, toMs }, signal, readFromEndpoints, computeSpanMs(verifier, pageLength));
  });
}

export const iterateSeries = (reader: Reader, window: PairWindow, signal: Signal) =>
  iterateResults(reader, window, signal, fetchSeriesPage, MAX_PAGE_LENGTH);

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
export const iterateHistory = (reader: Reader, window: PairWindow, signal: Signal) =>
  iterateResults(reader, window, signal, readHistoryPage, MAX_RANGE_ROUNDS);
