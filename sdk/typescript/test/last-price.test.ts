import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createCommittee, genesis, round8, secondCommittee, signRound, thirdCommittee, validChain } from "./support/chain.js";
import { createClient, type MockOptions, sendError, startMockNode } from "./support/mock-node.js";

const round9 = signRound(round8, 9, thirdCommittee, { price: null });
const round100 = signRound(round9, 100, thirdCommittee, { price: null });
const unpricedChain = [...validChain, round9, round100];
const round40 = signRound(round9, 40, thirdCommittee, { price: null });
const round99 = signRound(round40, 99, thirdCommittee, { price: null });
const longChain = [...validChain, round9, round40, round99, signRound(round99, 100, thirdCommittee, { price: null })];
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

test("a long proof of a last price is not hedged, and starts with a small page", async (context) => {
  const honestEndpoint = await startMockNode(context, longChain);
  const limits: (string | null)[] = [];
  const delayFirstPage: MockOptions = {
    intercept: ({ searchParams, pathname, search }, response) => {
      if (searchParams.get("from") !== "41") return false;
      limits.push(searchParams.get("limit"));
      void fetch(honestEndpoint + pathname + search).then(async (answer) => response.end(await sleep(300, await answer.text())));
      return true;
    },
  };
  const endpoints = await Promise.all([0, 1].map(() => startMockNode(context, longChain, delayFirstPage)));
  const { client } = createClient(endpoints, { ...options, hedgeDelayMs: 10, requestTimeoutMs: 60_000 });
  await assert.rejects(client.getLastPrice("BTC-USD"), expectedError);
  assert.deepEqual(limits, ["32"]);
});

for (const [length, rounds] of Object.entries({ short: unpricedChain, long: longChain }))
  test(`a denial does not hide a last price whose ${length} proof fails`, async (context) => {
    const denyingEndpoint = await startMockNode(context, rounds, {
      intercept: ({ searchParams }, response) => searchParams.has("last_priced") && sendError(response, 404, "never_priced"),
    });
    const refusingEndpoint = await startMockNode(context, rounds, {
      intercept: ({ searchParams }, response) => searchParams.get("from") === "9" && sendError(response, 503, "unavailable"),
    });
    const { client } = createClient([denyingEndpoint, refusingEndpoint], options);
    await assert.rejects(client.getLastPrice("BTC-USD"), { code: "unavailable" });
  });

test("the proof of a last price is repeated once its committee has retired", async (context) => {
  let isRefusing = false;
  let nowRound = 100;
  const rounds = [...unpricedChain];
  const nextCommittee = createCommittee(31, ["NIL-USD", "BTC-USD"], thirdCommittee.hash);
  const endpoint = await startMockNode(context, rounds, {
    committees: [secondCommittee, thirdCommittee, nextCommittee],
    intercept: ({ searchParams }, response) =>
      isRefusing && searchParams.get("from") === "9" && sendError(response, 503, "unavailable"),
  });
  const { client } = createClient([endpoint], { now: () => genesis.getSampleTimeMs(nowRound) });
  await assert.rejects(client.getLastPrice("BTC-USD"), expectedError);
  const handover = signRound(round100, 101, thirdCommittee, { price: null, next: nextCommittee });
  rounds.push(handover, signRound(handover, 200, nextCommittee, { price: null }));
  [isRefusing, nowRound] = [true, 200];
  await assert.rejects(client.getLastPrice("BTC-USD"), { code: "unavailable" });
  isRefusing = false;
  await assert.rejects(client.getLastPrice("BTC-USD"), expectedError);
});

test("a hung first page of a proof is hedged", async (context) => {
  const hangingEndpoint = await startMockNode(context, longChain, {
    intercept: ({ searchParams }) => searchParams.get("from") === "9",
  });
  const { client } = createClient([hangingEndpoint, await startMockNode(context, longChain)], {
    ...options,
    hedgeDelayMs: 1000,
    requestTimeoutMs: 60_000,
  });
  await assert.rejects(client.getLastPrice("BTC-USD", { signal: AbortSignal.timeout(20_000) }), expectedError);
});
