import assert from "node:assert/strict";
import { test } from "node:test";
import { round1, round2, round6, round8, validChain } from "./support/chain.js";
import { createCheckpoint, createClient, startMockNode } from "./support/mock-node.js";

test("with hash links, an average fails over from a lagging endpoint and blames neither", async (context) => {
  const endpoints = [await startMockNode(context, [round1, round2]), await startMockNode(context, validChain)];
  const { client, errors } = createClient(endpoints, {
    checkpoint: await createCheckpoint(context, validChain),
    hedgeDelayMs: 60_000,
  });
  assert.equal((await client.getAverage("BTC-USD", round6.timestamp_ms, round8.timestamp_ms)).value, "6.5");
  assert.deepEqual(
    errors.map(({ code }) => code),
    ["not_published"],
  );
});

test("with hash links, a range fails over from a lagging endpoint to the longer page", async (context) => {
  const endpoints = [await startMockNode(context, [round1]), await startMockNode(context, validChain)];
  const { client } = createClient(endpoints, { checkpoint: await createCheckpoint(context, validChain), hedgeDelayMs: 60_000 });
  assert.equal((await client.getRounds(1, 100)).length, validChain.length);
});
