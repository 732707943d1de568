import assert from "node:assert/strict";
import { test } from "node:test";
import { genesis, validChain } from "./support/chain.js";
import { createCheckpoint, createClient, sendError, startMockNode } from "./support/mock-node.js";

test("the backoff of refused history reads does not delay the latest price", { timeout: 30_000 }, async (context) => {
  const endpoint = await startMockNode(context, validChain, {
    intercept: ({ pathname }, response) => pathname === "/v1/rounds" && sendError(response, 503, "overloaded"),
  });
  const { client } = createClient([endpoint], { checkpoint: await createCheckpoint(context, validChain) });
  await client.getPrice("BTC-USD");
  await Promise.allSettled(Array.from({ length: 8 }, () => client.getRounds(7, 2)));

  // The backoff is now 500 to 1,000 ms. A request that is not delayed starts before any timer.
  const fetchMock = context.mock.method(globalThis, "fetch");
  const read = client.getPrice("BTC-USD");
  await new Promise(setImmediate);
  const requestCount = fetchMock.mock.callCount();
  assert.equal((await read).value, "8");
  assert.equal(requestCount, 1);
});

test("a stale round that has no price for a pair says nothing about the present", async (context) => {
  const { client } = createClient([await startMockNode(context, validChain)], { now: () => genesis.getSampleTimeMs(1000) });
  await assert.rejects(client.getLastPrice("NOPE-USD"), { code: "stale" });
});
