import assert from "node:assert/strict";
import { test } from "node:test";
import { extendChain, firstCommittee, genesis, genesisText, round1, signRound, validChain } from "./support/chain.js";
import { Genesis } from "../src/genesis.js";
import { createCheckpoint, createClient, sendError, startMockNode, startServer, withoutHashLinks } from "./support/mock-node.js";

const unpricedRounds = extendChain(round1, firstCommittee, [
  [2, { price: null }],
  [3, { price: null }],
]);
const now = () => genesis.getSampleTimeMs(3);

test("a latest read asks the other endpoints for an overdue round", async (context) => {
  const text = genesisText.replace('"max_clock_skew_ms":50', '"max_clock_skew_ms":15000');
  const { header, networkId } = new Genesis(text);
  const overrides = { header: { network_id: networkId } };
  const rounds = extendChain(header, firstCommittee, [
    [1, overrides],
    [50, overrides],
  ]);
  const endpoints = [await startMockNode(context, rounds.slice(0, 1)), await startMockNode(context, rounds)];
  const { client } = createClient(endpoints, { genesis: text, now: () => genesis.getSampleTimeMs(50) });
  assert.equal((await client.getPrice("OLD-USD")).round, 50);
});

test("a short page is returned only if no endpoint has a longer one", async (context) => {
  const checkpoint = await createCheckpoint(context, validChain);
  const lagging = await startMockNode(context, [round1]);
  const refusing = await startServer(context, (_, response) => sendError(response, 503, "overloaded"));
  for (const [other, roundCount] of [
    [await startMockNode(context, validChain), 6],
    [refusing, 1],
  ] as const)
    assert.equal(
      (await createClient([lagging, other], { checkpoint, ...withoutHashLinks }).client.getRounds(1, 100)).length,
      roundCount,
    );
});

test("a lagging endpoint is unavailable for a last price, not unverifiable", async (context) => {
  const withoutRanges = await startMockNode(context, unpricedRounds, {
    intercept: ({ pathname }, response) => pathname === "/v1/rounds" && sendError(response, 503, "overloaded"),
  });
  const { client } = createClient([withoutRanges, await startMockNode(context, [round1])], { now });
  await assert.rejects(client.getLastPrice("OLD-USD"), { code: "unavailable" });
});

test("a pair that gets its price back during getLastPrice fails no endpoint", async (context) => {
  const rounds = [round1, ...unpricedRounds];
  const first = await startMockNode(context, rounds, {
    intercept: ({ pathname }, response) => {
      if (pathname !== "/v1/rounds") return false;
      rounds.push(signRound(rounds.at(-1) ?? round1, 4, firstCommittee));
      void client.getLatestRound().then(() => sendError(response, 503, "overloaded"));
      return true;
    },
  });
  const { client } = createClient([first, await startMockNode(context, rounds)], { now });
  assert.equal((await client.getLastPrice("OLD-USD")).round, 1);
});

test("a read after a halt shares no earlier stale answer", async (context) => {
  const rounds = [round1];
  let laterRead: Promise<{ round: number }> | undefined;
  const { client } = createClient([await startMockNode(context, rounds)], {
    onEndpointError: () => {
      rounds.push(signRound(round1, 8, firstCommittee));
      laterRead = client.getLatestRound();
    },
  });
  await assert.rejects(client.getLatestRound(), { code: "stale" });
  assert.equal((await laterRead)?.round, 8);
});
