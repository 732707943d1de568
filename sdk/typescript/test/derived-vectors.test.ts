import assert from "node:assert/strict";
import { test } from "node:test";
import { computeAverage } from "../src/chain/average.js";
import { computeRate, findRoute } from "../src/chain/rate.js";
import type { Header } from "../src/chain/schema.js";
import { readVectors } from "./support/vectors.js";

/** Returns `value` as the Go implementation encodes it: with snake-case keys, and without undefined values. */
const convertKeys = (value: object): unknown =>
  JSON.parse(JSON.stringify(value).replace(/[a-z][A-Z]/g, ([last = "", first = ""]) => `${last}_${first.toLowerCase()}`));

test("averages equal those of the vectors", () => {
  const { cases, genesis_time_ms, period_ms, max_clock_skew_ms } = readVectors("averages") as {
    genesis_time_ms: number;
    period_ms: number;
    max_clock_skew_ms: number;
    cases: {
      expected: { pair: string; from_ms: number; to_ms: number };
      rounds: (Header & { listed: boolean; price: string | null })[];
    }[];
  };
  const genesis = {
    periodMs: period_ms,
    maxAgeMs: 2 * period_ms + max_clock_skew_ms,
    getQuoteTimeMs: ({ round, timestamp_ms }: Pick<Header, "round" | "timestamp_ms">) =>
      Math.min(timestamp_ms, genesis_time_ms + round * period_ms),
  };
  assert.ok(cases.length > 0);
  for (const { expected, rounds } of cases) {
    const inputs = rounds.map(({ listed, price, round, timestamp_ms }) => ({
      header: { round, timestamp_ms, incarnation: 0 },
      price: price ?? undefined,
      gapReason: listed ? ("no_price" as const) : ("not_listed" as const),
    }));
    const { value, ...average } = computeAverage(genesis, expected.pair, expected.from_ms, expected.to_ms, inputs);
    assert.deepEqual(convertKeys({ ...average, average: value }), { first_round: 0, last_round: 0, ...expected });
  }
});

test("routes and rates equal those of the vectors", () => {
  const { results, rates } = readVectors("rates") as {
    results: Record<string, { Price: string; Low: string; High: string }>;
    rates: Record<string, object>;
  };
  const pairs = Object.keys(results);
  const listing = { pairs, pairIndexes: new Map(pairs.map((pair, index) => [pair, index])) };
  assert.ok(Object.keys(rates).length > 0);
  for (const [pair, expected] of Object.entries(rates)) {
    const legs = (findRoute(listing, pair) ?? []).map((leg) => {
      const { Price: value, Low: low, High: high } = results[leg.pair] ?? assert.fail(`pair ${leg.pair} is not listed`);
      return { ...leg, price: { value, low, high } };
    });
    const { value, low, high } = computeRate(legs);
    const jsonLegs = legs.map((leg) => ({ pair: leg.pair, inverse: leg.isInverse, price: leg.price.value }));
    assert.deepEqual({ pair, rate: value, low, high, legs: jsonLegs }, expected);
  }
  for (const pair of ["BTC-BTC", "BTC-CHF", "SOL-JPY"]) assert.equal(findRoute(listing, pair), undefined, pair);
});
