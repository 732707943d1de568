import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeBounds } from "../src/chain/bounds.js";
import type { PairResult } from "../src/chain/schema.js";
import { decodeBounds } from "./support/bounds.js";
import { round7, round8, signRound, thirdCommittee, validChain } from "./support/chain.js";
import { startMockNode } from "./support/mock-node.js";
import { resumeClient } from "./support/reads.js";
import { format2Vectors, getItem } from "./support/vectors.js";

test("the bounds of the vectors have their codes", () => {
  assert.ok(format2Vectors.bounds.length > 0);
  for (const vector of format2Vectors.bounds) {
    // An encoder replaces a code whose bound is outside the range of prices.
    const isPresent = [vector.lower_bound, vector.upper_bound, true].map(Boolean);
    const expectedCodes = Array.from(Buffer.from(vector.bounds, "hex"), (code, index) => (isPresent[index] ? code : 255));
    assert.deepEqual(encodeBounds(vector.estimate ?? "", vector), expectedCodes);
  }
});

test("every code is encoded again, across powers of ten and at the limits of prices", () => {
  for (const estimate of ["1", "0.99999999", "100.00001", "104321.57", "58823529", "0.000000000000000001", "1000000000000000000"])
    for (let code = 0; code <= 255; code++) {
      const bounds = decodeBounds(estimate, [code, code, code]);
      assert.deepEqual(encodeBounds(estimate, bounds), [bounds.lower_bound ? code : 255, bounds.upper_bound ? code : 255, code]);
    }
});

// The bounds are 100 and 150 bps from the estimate.
const firmFields = { price: undefined, low: undefined, high: undefined, counted_weight: undefined };
const bounds = { estimate: "101", lower_bound: "100", upper_bound: "102.515", evidence_age_ms: 30_000 };
const uncertainRound = signRound(round7, 8, thirdCommittee, {
  result: { status: "no_price", reason: "too_uncertain", last_priced_round: 7, ...firmFields, ...bounds },
});
const uncertainChain = validChain.with(-1, uncertainRound);

test("a result without a firm price has its bounds and its reason", async (context) => {
  const client = await resumeClient(context, uncertainChain, [await startMockNode(context, uncertainChain)]);
  const result = {
    ...{
      pair: "BTC-USD",
      round: 8,
      timestampMs: round8.timestamp_ms,
      price: undefined,
      reason: "too_uncertain",
      lastPricedRound: 7,
    },
    ...{ estimate: "101", lowerBound: "100", upperBound: "102.515", evidenceAgeMs: 30_000 },
  };
  assert.deepEqual(await client.getResult("btc/usd"), result);
  assert.deepEqual((await client.getLatestRound()).getResult("BTC-USD"), result);
  await assert.rejects(client.getPrice("BTC-USD"), { code: "no_price", reason: "too_uncertain", result });
});

test("a reader chooses its own tolerance and evidence age", async (context) => {
  let nowMs = round8.timestamp_ms;
  const client = await resumeClient(context, uncertainChain, [await startMockNode(context, uncertainChain)], {
    now: () => nowMs,
  });
  assert.equal((await client.getPriceWithin("BTC-USD", 150, 30_000)).value, "101");
  const view = client.openView();
  context.after(view.close.bind(view));
  const snapshot = await view.waitForRound();
  assert.throws(() => view.getPriceWithin("BTC-USD", 149, 30_000), { reason: "too_uncertain" });
  assert.throws(() => view.getPriceWithin("BTC-USD", 150, 29_999), { reason: "too_uncertain" });
  assert.throws(() => view.getPriceWithin("NIL-USD", Infinity, Infinity), { reason: "no_sources" });
  assert.throws(() => view.getPriceWithin("BTC-USD", NaN, 0), /toleranceBps is NaN/);
  nowMs += 1000;
  assert.throws(() => view.getResult("BTC-USD"), { code: "stale" });
  assert.equal(snapshot.getHistoricalPriceWithin("BTC-USD", 150, 30_000).value, "101");
});

test("an endpoint cannot change, omit or add a field of a result", async (context) => {
  const changes: Partial<PairResult>[] = [
    { lower_bound: "101" },
    { lower_bound: "100.00001" },
    { lower_bound: "100.0" },
    { lower_bound: "0" },
    { upper_bound: "0" },
    { upper_bound: undefined },
    { evidence_age_ms: 0 },
    { evidence_age_ms: 29_999 },
    { estimate: "101.0" },
    { reason: "market_closed" },
    { last_priced_round: 6 },
    { price: "101" },
    {
      status: "priced",
      price: "101",
      low: "101",
      high: "101",
      counted_weight: 7,
      reason: undefined,
      last_priced_round: undefined,
    },
  ];
  const rounds = [uncertainRound];
  const client = await resumeClient(context, uncertainChain, [await startMockNode(context, rounds)]);
  const cases = [
    ...changes.map((change) => [1, change] as const),
    [0, { lower_bound: "1" }],
    [0, { evidence_age_ms: 0 }],
  ] as const;
  for (const [index, change] of cases) {
    const result = { ...getItem(uncertainRound.prices, index), ...change };
    rounds[0] = { ...uncertainRound, prices: uncertainRound.prices.with(index, result) };
    await assert.rejects(client.getResult(result.pair), { code: "unverifiable" }, JSON.stringify(change));
    await assert.rejects(client.getRounds(8, 1), { code: "unverifiable" }, JSON.stringify(change));
    rounds[0] = uncertainRound;
    await client.getResult(result.pair);
  }
});
