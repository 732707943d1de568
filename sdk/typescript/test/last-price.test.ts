import assert from "node:assert/strict";
import { test } from "node:test";
import * as chain from "./support/chain.js";
import { createClient, type MockOptions, recordRequests, refuseRequests, startMockNode } from "./support/mock-node.js";
import { resumeClient } from "./support/reads.js";
import { getItem } from "./support/vectors.js";

const { extendChain, listRounds, round8, setClock, signRound, thirdCommittee, validChain } = chain;
const unpricedChain = [...validChain, ...extendChain(round8, thirdCommittee, listRounds(9, 40, { price: null }))];
const delisting = chain.createCommittee(31, ["NIL-USD", "NEW-USD"], thirdCommittee.hash);
const handover = signRound(getItem(unpricedChain, -1), 41, thirdCommittee, { price: null, next: delisting });
const delistedChain = [...unpricedChain, handover, ...extendChain(handover, delisting, [[42], [43], [44]])];
const lastPrice = { code: "stale", message: /round 8 / };

for (const [name, rounds, expectedRequests] of [
  ["an unpriced", unpricedChain, ["prices/BTC-USD?proof=true", "prices/BTC-USD?round=8&tree_size=37"]],
  [
    "a delisted",
    delistedChain,
    ["rounds/latest?proof=true&pairs=BTC-USD", "prices/BTC-USD?round=41&tree_size=41", "prices/BTC-USD?round=8&tree_size=41"],
  ],
] as const) {
  test(`the last price of ${name} pair takes ${expectedRequests.length} requests`, async (context) => {
    const mock = recordRequests();
    const client = await resumeClient(context, rounds, [await startMockNode(context, rounds, mock)]);
    await client.getLatestRound({ pairs: ["NIL-USD"] });
    mock.requests.length = 0;
    await assert.rejects(client.getLastPrice("BTC-USD"), lastPrice);
    assert.deepEqual(mock.requests, expectedRequests);
  });
}

const replayOlderPrice: MockOptions["intercept"] = ({ searchParams }) => {
  if (searchParams.has("round")) searchParams.set("round", "3");
  return false;
};

for (const [name, mock, code] of [
  ["sends an older price", { intercept: replayOlderPrice }, "unverifiable"],
  ["denies the price", refuseRequests(/round=/, 404, "never_priced"), "unavailable"],
  ["has pruned the price", refuseRequests(/round=|rounds\/8/, 410, "pruned"), "pruned"],
  ["hangs", { intercept: ({ searchParams }) => searchParams.has("round") }, undefined],
] satisfies [string, MockOptions, string | undefined][]) {
  test(`an endpoint that ${name} hides no last price`, { timeout: 50_000 }, async (context) => {
    const urls = [await startMockNode(context, unpricedChain, mock)];
    const options = { ...setClock(40), hedgeDelayMs: 1000, requestTimeoutMs: 60_000 };
    if (code !== undefined) await assert.rejects(createClient(urls, options).client.getLastPrice("BTC-USD"), { code });
    const { client } = createClient([...urls, await startMockNode(context, unpricedChain)], options);
    // A probe restores the faulty endpoint between these reads.
    for (let count = 0; count < 3; count++)
      await assert.rejects(client.getLastPrice("BTC-USD", { signal: AbortSignal.timeout(20_000) }), lastPrice);
  });
}

test("30 concurrent last prices share their requests", async (context) => {
  const mock = recordRequests();
  const client = await resumeClient(context, unpricedChain, [await startMockNode(context, unpricedChain, mock)]);
  await Promise.all(Array.from({ length: 30 }, () => assert.rejects(client.getLastPrice("BTC-USD"), lastPrice)));
  assert.ok(mock.requests.filter((request) => !request.startsWith("committees")).length <= 5, mock.requests.join(" "));
});

test("a pair that is listed again has the last price of its earlier listing", async (context) => {
  const relisting = chain.createCommittee(41, ["NIL-USD", "BTC-USD"], delisting.hash);
  const secondHandover = signRound(getItem(delistedChain, -1), 45, delisting, { next: relisting });
  const rounds = [
    ...delistedChain,
    secondHandover,
    ...extendChain(secondHandover, relisting, listRounds(46, 47, { price: null })),
  ];
  const client = await resumeClient(context, rounds, [await startMockNode(context, rounds)]);
  await assert.rejects(client.getLastPrice("BTC-USD"), lastPrice);
  await assert.rejects(client.getLastPrice("NIL-USD"), { code: "no_price", round: 47 });
});
