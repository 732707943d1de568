import assert from "node:assert/strict";
import { test } from "node:test";
import type { Round } from "../src/chain/schema.js";
import { extendChain, genesis, round3, round6, round7, round8, setClock, thirdCommittee, validChain } from "./support/chain.js";
import { collectAll } from "./support/collect.js";
import { createClient, type MockOptions, sendError, startMockNode } from "./support/mock-node.js";

const getResult = (round: Round) => round.prices.find(({ pair }) => pair === "BTC-USD");
const getPrice = (round: Round) => ({ price: getResult(round)?.price, round: round.round });
const [fromMs, toMs] = [round3.timestamp_ms, round8.timestamp_ms];

const servePages = (route: string, getPage: (fromMs: number) => object): MockOptions => ({
  intercept: ({ pathname, searchParams }, response) =>
    pathname === `/v1/${route}/BTC-USD` && Boolean(response.end(JSON.stringify(getPage(Number(searchParams.get("from_ms")))))),
});

function createCandle(round: Round, value = getPrice(round)) {
  return {
    start_ms: fromMs,
    open: value,
    high: value,
    low: value,
    close: value,
    priced_count: 1,
    gaps: { skipped: 2 },
    complete: true,
  };
}

test("a forged candle fails over to the next endpoint", async (context) => {
  const intervalMs = round6.timestamp_ms - fromMs;
  const candle = createCandle(round3);
  const honest = await startMockNode(
    context,
    validChain,
    servePages("candles", () => ({ candles: [candle] })),
  );
  const forgeries = {
    "another price": { candles: [createCandle(round3, { price: "12345", round: 3 })] },
    "a round after the interval": { candles: [createCandle(round6)] },
    "a skipped round": { candles: [createCandle(round3, { ...getPrice(round6), round: 4 })] },
    "another start": { candles: [{ ...candle, start_ms: fromMs + 1 }] },
    "a missing high": { candles: [{ ...candle, high: undefined }] },
    "prices without a count": { candles: [{ ...candle, priced_count: 0 }] },
    "a candle beyond the end": { candles: [candle, { start_ms: fromMs + intervalMs, priced_count: 0, complete: true }] },
    "an endless list": { candles: [], next_from_ms: fromMs },
  };
  for (const [name, page] of Object.entries(forgeries)) {
    const { client, errors } = createClient([
      await startMockNode(
        context,
        validChain,
        servePages("candles", () => page),
      ),
      honest,
    ]);
    const candles = await collectAll(client.readCandles("btc/usd", fromMs, fromMs + intervalMs, intervalMs));
    const expectedGaps = { noPrice: 0, notListed: 0, skipped: 2, hasUnknown: false };
    assert.deepEqual(
      candles.map(({ high, gaps }) => ({ high, gaps })),
      [{ high: getPrice(round3), gaps: expectedGaps }],
      name,
    );
    assert.deepEqual(
      errors.map(({ code }) => code),
      ["unverifiable"],
      name,
    );
  }
});

test("history by time has the listed rounds from its start, without its end, and up to the latest round", async (context) => {
  const { client } = createClient([await startMockNode(context, validChain)]);
  const listRounds = async (from: number, to: number) =>
    (await collectAll(client.readPriceHistory("BTC-USD", from, to))).map(({ round }) => round);
  assert.deepEqual(await listRounds(fromMs, toMs), [3, 6, 7]);
  assert.deepEqual(await listRounds(fromMs + 1, toMs + 1), [6, 7, 8]);
  assert.deepEqual(await listRounds(fromMs - 1e9, 8e15), [3, 6, 7, 8]);
  assert.deepEqual(await listRounds(toMs + 1, 8e15), []);
  assert.throws(() => client.readPriceHistory("BTC-USD", toMs, fromMs), RangeError);
  assert.throws(() => client.readCandles("BTC-USD", fromMs, toMs, 0.5), RangeError);
});

test("an unverified history follows its pages, omits an uncertified base, and rejects a page that repeats", async (context) => {
  const rows = [round3, round6, round7].map((round) => ({
    ...getResult(round),
    round: round.round,
    timestamp_ms: round.timestamp_ms,
  }));
  const getPage = (startMs: number) => {
    const row = rows.find(({ timestamp_ms }) => timestamp_ms >= startMs);
    return row
      ? { results: [row.round === 6 ? { ...row, status: "unknown" } : row], next_from_ms: row.timestamp_ms + 1 }
      : { results: [] };
  };
  const readRows = async (options: MockOptions) =>
    collectAll(
      createClient([await startMockNode(context, validChain, options)]).client.readUnverifiedPriceHistory(
        "BTC-USD",
        fromMs,
        toMs,
      ),
    );
  const results = await readRows(servePages("series", getPage));
  assert.deepEqual(
    results.map(({ price, round }) => ({ price, round })),
    [round3, round7].map(getPrice),
  );
  await assert.rejects(readRows(servePages("series", () => getPage(fromMs))), { code: "unverifiable" });
});

test("reading ahead crosses a halt, and ends at a span that the endpoint has not completed", async (context) => {
  const expectedRounds = [989, 990, 991, 4950, 4951, 20_000, 20_001];
  const rounds = [
    ...validChain,
    ...extendChain(
      round8,
      thirdCommittee,
      expectedRounds.map((round) => [round]),
    ),
  ];
  const startMs = round8.timestamp_ms + 1;
  const listRounds = async (method: "readPriceHistory" | "readUnverifiedPriceHistory", lastRound: number) => {
    const intercept: MockOptions["intercept"] = ({ pathname, searchParams: query }, response) => {
      if (pathname !== "/v1/series/BTC-USD") return false;
      const [from, to] = [Number(query.get("from_ms")), Number(query.get("to_ms"))];
      const selected = rounds.filter(({ timestamp_ms }) => timestamp_ms >= from && timestamp_ms < to);
      const results = selected.map((round) => ({ ...getResult(round), round: round.round, timestamp_ms: round.timestamp_ms }));
      const lastIndex = results.findIndex(({ round }) => round === lastRound);
      response.end(JSON.stringify(lastIndex < 0 ? { results, reaches_end: true } : { results: results.slice(0, lastIndex + 1) }));
      return true;
    };
    const { client } = createClient([await startMockNode(context, rounds, { intercept })], setClock(20_001));
    return (await collectAll(client[method]("BTC-USD", startMs, 8e15))).map(({ round }) => round);
  };
  assert.deepEqual(await listRounds("readPriceHistory", 20_001), expectedRounds);
  assert.deepEqual(await listRounds("readUnverifiedPriceHistory", 20_001), expectedRounds);
  assert.deepEqual(await listRounds("readUnverifiedPriceHistory", 4950), expectedRounds.slice(0, 4));
});

test("a history continues at an endpoint that serves one list at a time", async (context) => {
  let [isBusy, refusalCount] = [false, 0];
  const intercept: MockOptions["intercept"] = ({ searchParams: query }, response) => {
    if (isBusy && ++refusalCount > 0) return sendError(response.setHeader("Retry-After", "1"), 503, "overloaded");
    isBusy = true;
    setTimeout(() => {
      isBusy = false;
      const results = [{ ...getResult(round3), round: 3, timestamp_ms: Number(query.get("from_ms")) }];
      response.end(JSON.stringify({ results, reaches_end: true }));
    }, 200);
    return true;
  };
  const { client } = createClient([await startMockNode(context, validChain, { intercept })]);
  const results = await collectAll(client.readUnverifiedPriceHistory("BTC-USD", fromMs, fromMs + 5 * 4950 * genesis.periodMs));
  assert.deepEqual([results.length, refusalCount > 0], [5, true]);
});
