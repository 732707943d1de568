import assert from "node:assert/strict";
import { test } from "node:test";
import type { Round } from "../src/chain/schema.js";
import type { OracleClient } from "../src/index.js";
import { extendChain, genesis, round3, round6, round7, round8, setClock, thirdCommittee, validChain } from "./support/chain.js";
import { collectAll } from "./support/collect.js";
import {
  createCheckpoint,
  createClient,
  type MockOptions,
  refuseRequests,
  sendError,
  startMockNode,
} from "./support/mock-node.js";

const getResult = (round: Round) => round.prices.find(({ pair }) => pair === "BTC-USD");
const getPrice = (round: Round) => ({ price: getResult(round)?.price, round: round.round });
const [fromMs, toMs] = [round3.timestamp_ms, round8.timestamp_ms];

const servePages = (route: string, getPage: (fromMs: number) => object): MockOptions => ({
  intercept: ({ pathname, searchParams }, response) =>
    pathname === `/v1/${route}/BTC-USD` && Boolean(response.end(JSON.stringify(getPage(Number(searchParams.get("from_ms")))))),
});

/** Also claims to lack the start of every time range, so that a client needs the claimed candles. */
const serveOnlyCandles = (page: object): MockOptions => ({
  intercept: (url, response) =>
    [servePages("candles", () => page), refuseRequests(/^\/v1\/rounds\?.*from_ms=/, 410, "pruned")].some((options) =>
      options.intercept?.(url, response),
    ),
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
  const honest = await startMockNode(context, validChain, serveOnlyCandles({ candles: [candle], reaches_end: true }));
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
      await startMockNode(context, validChain, serveOnlyCandles({ ...page, reaches_end: true })),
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
      ["pruned", "pruned", "pruned", "pruned", "unverifiable"],
      name,
    );
  }
});

test("an endpoint cannot hide the extremes or gaps of a complete candle", async (context) => {
  const page = { candles: [{ ...createCandle(round6), gaps: {} }], reaches_end: true };
  const readCandles = async (options: MockOptions) => {
    const { client } = createClient([await startMockNode(context, validChain, options)]);
    const candles = await collectAll(client.readCandles("BTC-USD", fromMs, toMs, toMs - fromMs));
    return candles.map(({ low, high, gaps, isComplete }) => [low?.round, high?.round, gaps.skipped, isComplete]);
  };
  assert.deepEqual(await readCandles(servePages("candles", () => page)), [[3, 7, 2, true]]);
  assert.deepEqual(await readCandles(serveOnlyCandles(page)), [[6, 6, 0, false]]);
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
      : { results: [], reaches_end: true };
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

test("reading ahead crosses a halt, and fails at a span that the endpoint has not completed", async (context) => {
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
      response.end(
        JSON.stringify(
          lastIndex < 0 || lastRound === 20_001 ? { results, reaches_end: true } : { results: results.slice(0, lastIndex + 1) },
        ),
      );
      return true;
    };
    const { client } = createClient([await startMockNode(context, rounds, { intercept })], setClock(20_001));
    return (await collectAll(client[method]("BTC-USD", startMs, 8e15))).map(({ round }) => round);
  };
  assert.deepEqual(await listRounds("readPriceHistory", 20_001), expectedRounds);
  assert.deepEqual(await listRounds("readUnverifiedPriceHistory", 20_001), expectedRounds);
  await assert.rejects(listRounds("readUnverifiedPriceHistory", 4950), { code: "not_published" });
});

test("a history continues at an endpoint that serves one list at a time", async (context) => {
  let [isBusy, refusalCount] = [false, 0];
  const intercept: MockOptions["intercept"] = ({ pathname, searchParams: query }, response) => {
    if (!pathname.startsWith("/v1/series")) return false;
    if (isBusy && ++refusalCount > 0) return sendError(response.setHeader("Retry-After", "1"), 503, "overloaded");
    isBusy = true;
    setTimeout(() => {
      isBusy = false;
      const results = [{ ...getResult(round3), round: 3, timestamp_ms: Number(query.get("from_ms")) }];
      response.end(JSON.stringify({ results, reaches_end: true }));
    }, 200);
    return true;
  };
  const rounds = [...validChain, ...extendChain(round8, thirdCommittee, [[30_000]])];
  const { client } = createClient([await startMockNode(context, rounds, { intercept })], setClock(30_000));
  const results = await collectAll(client.readUnverifiedPriceHistory("BTC-USD", fromMs, fromMs + 5 * 4950 * genesis.periodMs));
  assert.deepEqual([results.length, refusalCount > 0], [5, true]);
});

/** Answers the routes of candles and series as a node that has `rounds`, of which it lacks those before `firstRound`. */
function serveRanges(rounds: Round[], firstRound = 0): MockOptions {
  const lastMs = rounds.at(-1)?.timestamp_ms ?? 0;
  return {
    intercept: ({ pathname, searchParams: query }, response) => {
      const [, , route, pair] = pathname.split("/");
      const rangeStartMs = Number(query.get("from_ms") ?? Infinity);
      const lacksStart = rounds.some(({ round, timestamp_ms }) => round < firstRound && timestamp_ms >= rangeStartMs);
      if (route === "rounds" && lacksStart) return sendError(response, 410, "pruned");
      if (route !== "series" && route !== "candles") return false;
      if (pair !== "BTC-USD") return sendError(response, 404, "unknown_pair");
      const [from = 0, to = 0, intervalMs = 0] = ["from_ms", "to_ms", "interval_ms"].map((name) => Number(query.get(name)));
      const selected = rounds.filter(({ timestamp_ms }) => timestamp_ms >= from && timestamp_ms < to);
      if (route === "series" && selected.some(({ round }) => round < firstRound)) return sendError(response, 410, "pruned");
      const results = selected.map((round) => ({ ...getResult(round), round: round.round, timestamp_ms: round.timestamp_ms }));
      const candles = [];
      for (let startMs = from; route === "candles" && startMs < Math.min(to, lastMs + 1); startMs += intervalMs) {
        const round = selected.find(({ timestamp_ms }) => timestamp_ms === startMs);
        const isStored = round !== undefined && round.round >= firstRound;
        candles.push({ ...(isStored ? createCandle(round) : { priced_count: 0, complete: !round }), start_ms: startMs });
      }
      return Boolean(response.end(JSON.stringify({ results, candles, reaches_end: to <= lastMs + 1 })));
    },
  };
}

/** Appends the round of each price to `rounds`. */
async function collectRounds(
  client: OracleClient,
  method: (typeof rangeMethods)[number],
  pair: string,
  to: number,
  rounds: number[],
) {
  for await (const item of client[method](
    pair,
    fromMs,
    to,
    ...((method.endsWith("Candles") ? [genesis.periodMs] : []) as [never]),
  ))
    if ("round" in item) rounds.push(item.round);
    else if (item.close) rounds.push(item.close.round);
  return rounds;
}

const rangeMethods = ["readPriceHistory", "readUnverifiedPriceHistory", "readCandles", "readUnverifiedCandles"] as const;

for (const method of rangeMethods) {
  test(`${method} ends with an error if it may lack rounds, or its pair is misspelled`, async (context) => {
    const url = await startMockNode(context, validChain, serveRanges(validChain));
    const rounds: number[] = [];
    await assert.rejects(collectRounds(createClient([url], setClock(100)).client, method, "BTC-USD", toMs + 1000, rounds), {
      code: "stale",
    });
    assert.deepEqual(rounds, [3, 6, 7, 8]);
    await assert.rejects(collectRounds(createClient([url]).client, method, "BCT-USD", toMs, []), { code: "unknown_pair" });
  });

  test(`${method} continues at the endpoint that has its rounds`, async (context) => {
    const [checkpoint, lagging] = [await createCheckpoint(context, validChain), validChain.slice(0, 3)];
    const complete = await startMockNode(context, validChain, serveRanges(validChain));
    for (const [rounds, firstRound] of [[lagging, 0] as const, [validChain, 7] as const]) {
      const { client } = createClient([await startMockNode(context, rounds, serveRanges(rounds, firstRound)), complete], {
        checkpoint,
        requestTimeoutMs: 60_000,
      });
      assert.deepEqual(await collectRounds(client, method, "BTC-USD", toMs, []), [3, 6, 7]);
    }
  });
}

test("candles that no endpoint has hide no later ones", async (context) => {
  const urls = await Promise.all(
    [7, 6].map((firstRound) => startMockNode(context, validChain, serveRanges(validChain, firstRound))),
  );
  const { client } = createClient(urls, { requestTimeoutMs: 60_000 });
  assert.deepEqual(await collectRounds(client, "readCandles", "BTC-USD", toMs, []), [6, 7]);
});
