import assert from "node:assert/strict";
import { test } from "node:test";
import { GapError, StaleError } from "../src/index.js";
import type { Round } from "../src/chain/schema.js";
import { TimeoutError } from "../src/util/cancellation.js";
import * as chain from "./support/chain.js";
import { createCheckpoint, createClient, type MockOptions, recordRequests, startMockNode } from "./support/mock-node.js";
import { getItem } from "./support/vectors.js";

const { firstCommittee, secondCommittee, thirdCommittee, genesis, signRound, validChain } = chain;
const { round1, round2, round3, round6, round7, round8 } = chain;
const getTimeMs = (round: number) => genesis.getSampleTimeMs(round);

/** Answers each range request with `rounds`, whatever it asks for. */
const replaceRanges = (rounds: Round[]): MockOptions => ({
  intercept: ({ pathname }, response) => pathname === "/v1/rounds" && Boolean(response.end(JSON.stringify({ rounds }))),
});

test("a range crosses handovers and skipped rounds", async (context) => {
  const { client } = createClient([await startMockNode(context, validChain)]);
  const listRounds = async (from: number, limit: number) => (await client.getRounds(from, limit)).map(({ round }) => round);
  assert.deepEqual(await listRounds(1, 1000), [1, 2, 3, 6, 7, 8]);
  assert.deepEqual(await listRounds(4, 2), [6, 7]);
  const snapshots = await client.getRounds(2, 3, { pairs: ["btc/usd"] });
  assert.deepEqual(
    snapshots.map((snapshot) => snapshot.findHistoricalPrice("BTC-USD")?.value),
    [undefined, "3", "6"],
  );
  await assert.rejects(client.getRounds(9, 1), { code: "not_published" });
  await assert.rejects(client.getRounds(1, 1001), /limit is 1001/);
});

const otherRound7 = signRound(round6, 7, thirdCommittee, { price: "666" });
const forgedRanges: [string, Round[], RegExp][] = [
  ["late start", [round7, round8], /not the first/],
  ["gap", [round6, round8], /does not extend/],
  ["changed price in a linked round", [round6, chain.forgePrices(round7), round8], /results_root/],
  ["linked round under the hash of another", [round6, { ...otherRound7, hash: round7.hash }, round8], /has hash/],
  ["uncertified last round", [round6, { ...otherRound7, certificate: round8.certificate }], /invalid signature/],
  ["more rounds than the limit", [round6, round7, round8, round8], /at most 3/],
];

for (const [name, rounds, message] of forgedRanges) {
  test(`forged range is rejected: ${name}`, async (context) => {
    const { client } = createClient([await startMockNode(context, validChain, replaceRanges(rounds))]);
    await assert.rejects(client.getRounds(6, 3), { code: "unverifiable", message });
  });
}

test("the price at a time is that of the newest round, once a later one proves it", async (context) => {
  const { client } = createClient([await startMockNode(context, validChain)]);
  const getValue = async (time: Date | number) => (await client.getPriceAtTime("BTC-USD", time)).value;
  assert.equal(await getValue(getTimeMs(7) - 1), "6");
  assert.equal(await getValue(new Date(getTimeMs(7))), "7");
  assert.equal(await getValue(getTimeMs(8)), "8");
  assert.equal(await getValue(getTimeMs(3) + 250), "3");
  await assert.rejects(getValue(getTimeMs(3) + 251), { code: "stale", ageMs: 251 });
  await assert.rejects(getValue(getTimeMs(8) + 1), { code: "not_published" });
  await assert.rejects(getValue(getTimeMs(1) - 1), { code: "before_first_round" });
  await assert.rejects(getValue(getTimeMs(2)), { code: "unknown_pair", round: 2 });
  await assert.rejects(getValue(new Date("never")), /time is NaN/);
});

test("an endpoint cannot choose the round at a time", async (context) => {
  for (const [rounds, code] of [
    [[round7, round8], "unverifiable"],
    [[round3, round6], "unverifiable"],
    [[round3, round7], "unverifiable"],
    [[], "not_published"],
  ] as const) {
    const { client } = createClient([await startMockNode(context, validChain, replaceRanges([...rounds]))]);
    await assert.rejects(client.getRoundAtTime(getTimeMs(6) + 50), { code });
  }
});

test("an average weighs by time, and never fills a gap", async (context) => {
  const { client } = createClient([await startMockNode(context, validChain)]);
  const [fromMs, toMs] = [getTimeMs(6) + 50, getTimeMs(8)];
  const expected = {
    pair: "BTC-USD",
    fromMs,
    toMs,
    value: "6.66666666666666667",
    coveredMs: 150,
    gaps: [],
    roundCount: 2,
    firstRound: 6,
    lastRound: 7,
  };
  assert.deepEqual(await client.getAverage("BTC-USD", fromMs, toMs), expected);
  assert.deepEqual(await client.getRecentAverage("btc/usd", 150), expected);
  const error = await client.getAverage("BTC-USD", getTimeMs(0), getTimeMs(7)).catch((cause: unknown) => cause);
  assert.ok(error instanceof GapError);
  assert.equal(error.average.value, "4.5");
  assert.deepEqual(error.average.gaps, [
    { fromMs: getTimeMs(0), toMs: getTimeMs(1), reason: "before_first_round" },
    { fromMs: getTimeMs(1), toMs: getTimeMs(3), reason: "not_listed" },
    { fromMs: getTimeMs(4), toMs: getTimeMs(6), reason: "skipped" },
  ]);
  await assert.rejects(client.getAverage("NIL-USD", fromMs, toMs), { code: "incomplete" });
  await assert.rejects(client.getAverage("BTC-USD", fromMs, toMs + 1), { code: "not_published" });
  await assert.rejects(client.getAverage("BTC-USD", toMs, toMs), /to - from is 0/);
  await assert.rejects(client.getAverage("BTC-USD", 1, toMs), RangeError);
});

test("a rate comes from the newest round, and names an unpriced leg", async (context) => {
  const { client } = createClient([await startMockNode(context, validChain)]);
  const { value, round, legs } = await client.getRate("usd/btc");
  assert.deepEqual([value, round, legs.map(({ pair, isInverse }) => [pair, isInverse])], ["0.125", 8, [["BTC-USD", true]]]);
  await assert.rejects(client.getRate("BTC-NIL"), { code: "no_price", pair: "NIL-USD" });
  await assert.rejects(client.getRate("BTC-JPY"), { code: "unknown_pair" });
});

const unpricedChain = [...validChain, signRound(round8, 9, thirdCommittee, { price: null })];

test("the last price is that of an unpriced or delisted pair's newest priced round", async (context) => {
  const { client } = createClient([await startMockNode(context, unpricedChain)]);
  assert.equal((await client.getLastPrice("BTC-USD")).round, 8);
  await assert.rejects(
    client.getLastPrice("OLD-USD"),
    (error) => error instanceof StaleError && error.snapshot.getHistoricalPrice("OLD-USD").value === "2",
  );
  await assert.rejects(client.getLastPrice("NIL-USD"), { code: "no_price", round: 9 });
  await assert.rejects(client.getLastPrice("ZZZ-USD"), { code: "unknown_pair" });
  assert.equal((await createClient([await startMockNode(context, validChain)]).client.getLastPrice("BTC-USD")).round, 8);
});

test("a last price on a slow clock is in the future, although it looks fresh", async (context) => {
  const { client } = createClient([await startMockNode(context, unpricedChain)], { now: () => getTimeMs(7) });
  await assert.rejects(client.getLastPrice("BTC-USD"), { code: "future" });
});

test("the list of pairs follows from the committees", async (context) => {
  const listPairs = async (rounds: Round[]) => {
    const now = () => getItem(rounds, -1).timestamp_ms;
    return createClient([await startMockNode(context, rounds)], { now }).client.getPairs();
  };
  const expectPending = (effectiveRound: number) => [
    { pair: "NIL-USD", status: "listed" },
    { pair: "OLD-USD", status: "pending_delisting", effectiveRound },
    { pair: "BTC-USD", status: "pending_listing", effectiveRound },
  ];
  const header = { pending_committee_hash: secondCommittee.hash, activation_round: 5 };
  assert.deepEqual(await listPairs([round1, signRound(round1, 2, firstCommittee, { header })]), expectPending(5));
  assert.deepEqual(await listPairs([round1, round2]), expectPending(3));
  assert.deepEqual((await listPairs(validChain)).at(-1), {
    pair: "OLD-USD",
    status: "delisted",
    lastListedRound: 2,
  });
});

test("the list of pairs is readable in a halt, and comes from the newest round", async (context) => {
  const endpoints = [await startMockNode(context, [round1]), await startMockNode(context, validChain)];
  const expected = await createClient(endpoints.slice(1)).client.getPairs();
  assert.deepEqual(await createClient(endpoints, { now: () => getTimeMs(1000) }).client.getPairs(), expected);
});

test("an endpoint cannot deny a delisting", async (context) => {
  const lastCommittee = chain.createCommittee(31, ["NIL-USD", "NEW-USD"], secondCommittee.hash);
  const handover = signRound(round3, 6, secondCommittee, { next: lastCommittee });
  const rounds = [round1, round2, round3, handover, ...chain.extendChain(handover, lastCommittee, [[7], [8]])];
  const committees = [firstCommittee, secondCommittee, lastCommittee];
  const checkpoint = await createCheckpoint(context, rounds, { committees });
  const endpoints = [await startMockNode(context, rounds, { committees })];
  const { client } = createClient(endpoints, { checkpoint });
  await assert.rejects(client.getPrice("BTC-USD"), { code: "delisted" });
  await assert.rejects(client.getPrice("ZZZ-USD"), { code: "unknown_pair" });
});

test("a short page ends a window, and the next endpoint is asked", async (context) => {
  const endpoint = await startMockNode(context, validChain, {
    intercept: ({ searchParams }) => {
      searchParams.set("limit", "1");
      return false;
    },
  });
  const { client, errors } = createClient([endpoint, await startMockNode(context, validChain)]);
  assert.equal((await client.getAverage("BTC-USD", getTimeMs(6), getTimeMs(8))).value, "6.5");
  assert.equal(getItem(errors, 0).code, "not_published");
});

test("an endpoint cannot make a read of a time walk the history before it", async (context) => {
  const readTime = async (firstPage: Round[]) => {
    const node = await startMockNode(context, validChain, {
      intercept: ({ searchParams }, response) => {
        if (searchParams.has("to_ms")) assert.ok(searchParams.has("from_ms"), "a second page was requested");
        return searchParams.has("from_ms") && Boolean(response.end(JSON.stringify({ rounds: firstPage })));
      },
    });
    return createClient([node]).client.getRoundAtTime(getTimeMs(7));
  };
  await assert.rejects(readTime([round1]), { code: "not_published" });
  await assert.rejects(readTime([round1, round2, round3]), { code: "unverifiable", message: /round 1 is not the newest/ });
});

test("a window with more rounds than periods is read to its end", async (context) => {
  const entries = [1, 2, 3, 4, 5, 6, 7, 8].map((round): [number, chain.RoundOverrides] => [
    round,
    { header: { timestamp_ms: getTimeMs(1) + round } },
  ]);
  const node = await startMockNode(context, chain.extendChain(genesis.header, firstCommittee, entries));
  assert.equal((await createClient([node]).client.getAverage("OLD-USD", getTimeMs(1) + 1, getTimeMs(1) + 8)).value, "4");
});

test("a page shrinks once after a timeout", async (context) => {
  // The mock rejects as an aborted fetch does, so that no real timer decides the test.
  const limits: number[] = [];
  let maxLimit = 2;
  const realFetch = globalThis.fetch;
  context.mock.method(globalThis, "fetch", (url: URL, init: RequestInit) => {
    const limit = Number(url.searchParams.get("limit"));
    if (url.pathname === "/v1/rounds" && limit > 1) limits.push(limit);
    return url.pathname === "/v1/rounds" && limit > maxLimit ? Promise.reject(new TimeoutError("timeout")) : realFetch(url, init);
  });
  const { client } = createClient([await startMockNode(context, validChain)]);
  assert.deepEqual(
    (await client.getRounds(1, 16)).map(({ round }) => round),
    [1, 2, 3, 6, 7, 8],
  );
  assert.deepEqual(limits.splice(0), [16, 2, 2, 2, 2]);

  maxLimit = 1;
  await assert.rejects(client.getRounds(1, 1000), { code: "unavailable" });
  assert.deepEqual(limits, [1000, 125]);
});

test("a page has fewer rounds if a committee has many pairs", async (context) => {
  const recorder = recordRequests();
  const pairs = Array.from({ length: 16_384 }, (_, index) => `X${index}-USD`);
  const { document } = chain.createCommittee(1, pairs, firstCommittee.document.previous_hash);
  const largeGenesis = JSON.stringify({ ...(JSON.parse(chain.genesisText) as object), committee: document });
  const { client } = createClient([await startMockNode(context, [], recorder)], { genesis: largeGenesis });
  await assert.rejects(client.getRounds(1, 1000, { pairs: ["X1-USD"] }), { code: "not_published" });
  assert.match(recorder.requests.join(" "), /limit=64\b/);
});
