import assert from "node:assert/strict";
import { test } from "node:test";
import { genesis, round8, signRound, thirdCommittee, validChain } from "./support/chain.js";
import { createClient, sendError, startMockNode } from "./support/mock-node.js";

const round9 = signRound(round8, 9, thirdCommittee, { price: null });
const unpricedChain = [...validChain, round9, signRound(round9, 100, thirdCommittee, { price: null })];
const options = { now: () => genesis.getSampleTimeMs(100) };
const expectedError = { code: "stale", message: /round 8 / };

test("an endpoint cannot hide a newer last price that is stale", async (context) => {
  const honestEndpoint = await startMockNode(context, unpricedChain);
  const olderAnswer = await (await fetch(`${honestEndpoint}/v1/prices/BTC-USD?round=3`)).text();
  const hidingEndpoint = await startMockNode(context, unpricedChain, {
    intercept: ({ searchParams }, response) => searchParams.has("last_priced") && Boolean(response.end(olderAnswer)),
  });
  await assert.rejects(createClient([hidingEndpoint], options).client.getLastPrice("BTC-USD"), {
    code: "unverifiable",
    message: /round 6 has a newer price/,
  });
  await assert.rejects(createClient([hidingEndpoint, honestEndpoint], options).client.getLastPrice("BTC-USD"), expectedError);
});

test("the proof of a last price is not downloaded again", async (context) => {
  let isRefusing = true;
  const endpoint = await startMockNode(context, unpricedChain, {
    intercept: ({ searchParams }, response) =>
      isRefusing && searchParams.get("from") === "9" && sendError(response, 503, "unavailable"),
  });
  const { client } = createClient([endpoint], options);
  await assert.rejects(client.getLastPrice("BTC-USD"), { code: "unavailable" });
  for (isRefusing of [false, true]) await assert.rejects(client.getLastPrice("BTC-USD"), expectedError);
});
