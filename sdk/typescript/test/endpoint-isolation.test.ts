import assert from "node:assert/strict";
import { performance } from "node:perf_hooks";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { extendChain, firstCommittee, genesis, round1, secondCommittee, signRound } from "./support/chain.js";
import { createClient, startMockNode } from "./support/mock-node.js";

// 3,700 headers fit in one response of 4 MiB.
const HEADER_COUNT = Number(process.env.HEADER_COUNT ?? 300);

test("a list of certified headers that are no handovers does not block the event loop", async (context) => {
  const numbers = Array.from({ length: HEADER_COUNT }, (_, index): [number] => [index + 1]);
  const rounds = extendChain(genesis.header, firstCommittee, numbers);
  const handovers = JSON.stringify({ handovers: rounds.map((round) => ({ ...round, prices: undefined })) });
  // This answer has no valid certificate. Its unknown committee makes the client ask for handovers.
  const uncertified = { ...round1, ...round1.prices[0], round: 2 ** 36, committee_hash: "01".repeat(32) };
  const dishonest = await startMockNode(context, rounds, {
    intercept: (url, response) => {
      response.end(url.pathname === "/v1/handovers" ? handovers : JSON.stringify(uncertified));
      return true;
    },
  });
  const { client } = createClient([dishonest, await startMockNode(context, rounds)], {
    hedgeDelayMs: 500,
    now: () => genesis.getSampleTimeMs(HEADER_COUNT),
  });
  let [lastTickMs, maxBlockedMs] = [performance.now(), 0];
  let lastUsage = process.cpuUsage();
  const timer = setInterval(() => {
    // Time in which the process was not scheduled is not the client's.
    const { user, system } = process.cpuUsage(lastUsage);
    maxBlockedMs = Math.max(maxBlockedMs, Math.min(performance.now() - lastTickMs, (user + system) / 1000));
    lastUsage = process.cpuUsage();
    lastTickMs = performance.now();
  }, 10);
  context.after(() => {
    clearInterval(timer);
  });
  const blockedDurationsMs: number[] = [];
  // The second read goes to the honest endpoint, and starts a probe of the other.
  for (let readIndex = 0; readIndex < 2; readIndex++) {
    await client.getLatestRound();
    await sleep(1000);
    blockedDurationsMs.push(Math.round(maxBlockedMs));
    maxBlockedMs = 0;
  }
  assert.ok(
    Math.max(...blockedDurationsMs) < 1000,
    `${handovers.length} bytes blocked the event loop for ${blockedDurationsMs.join(" and ")} ms, expected less than 1000 ms`,
  );
});

test("an average leaves an endpoint that sends one round per page", async (context) => {
  const numbers = Array.from({ length: 31 }, (_, index): [number] => [index + 1]);
  const rounds = extendChain(genesis.header, firstCommittee, numbers);
  const honest = await startMockNode(context, rounds);
  let pageCount = 0;
  const dishonest = await startMockNode(context, rounds, {
    intercept: ({ searchParams }) => {
      if (!searchParams.has("to_ms")) return false;
      pageCount++;
      searchParams.set("limit", "1");
      return false;
    },
  });
  const { client } = createClient([dishonest, honest], { now: () => genesis.getSampleTimeMs(31) });
  await client.getRecentAverage("OLD-USD", 30 * genesis.periodMs);
  assert.equal(pageCount, 1, "each page can cost a request timeout");
});

test("long-retired keys cannot answer for a current time", async (context) => {
  const firstCurrentRound = (30 * 86_400_000) / genesis.periodMs;
  const oldRounds = extendChain(genesis.header, firstCommittee, [[1], [2], [3], [4], [5], [6, { next: secondCommittee }]]);
  const numbers = Array.from({ length: 10 }, (_, index): [number, object] => [firstCurrentRound + index, { price: "100" }]);
  const rounds = [...oldRounds, ...extendChain(oldRounds[5] ?? round1, secondCommittee, numbers)];
  const nowMs = genesis.getSampleTimeMs(firstCurrentRound + 9);
  const honest = await startMockNode(context, rounds);
  const creator = createClient([honest], { now: () => nowMs, trustExpiredCheckpoint: true }).client;
  await creator.getLatestRound();

  // The first committee retired 30 days ago. It certifies rounds 2 and 3 with current timestamps.
  const first = signRound(round1, 2, firstCommittee, { header: { timestamp_ms: nowMs - 60_000 } });
  const second = signRound(first, 3, firstCommittee, { header: { timestamp_ms: nowMs } });
  const forged = await startMockNode(context, [first, second]);
  const dishonest = await startMockNode(context, rounds, {
    intercept: (url, response) => {
      if (!url.searchParams.has("from_ms")) return false;
      void fetch(forged + url.pathname + url.search).then(async (answer) => response.end(await answer.text()));
      return true;
    },
  });
  const { client } = createClient([dishonest, honest], { now: () => nowMs, checkpoint: creator.exportCheckpoint() });
  const outcomes = await Promise.allSettled([
    client.getPriceAtTime("BTC-USD", nowMs - 250),
    client.getRecentAverage("BTC-USD", 500),
  ]);
  assert.deepEqual(
    outcomes.map((outcome) => (outcome.status === "fulfilled" ? outcome.value.value : String(outcome.reason))),
    ["100", "100"],
  );
});
