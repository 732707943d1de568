import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { type OracleClient, type Snapshot } from "../src/index.js";
import { createCommittee, extendChain, firstCommittee, round1, secondCommittee, signRound } from "./support/chain.js";
import { createCheckpoint, createClient, startMockNode } from "./support/mock-node.js";

// BTC-USD is listed in round 3 only, and neither the genesis file nor a checkpoint holds that committee.
const delistingCommittee = createCommittee(31, ["NIL-USD", "NEW-USD"], secondCommittee.hash);
const relistingCommittee = createCommittee(41, ["NIL-USD", "BTC-USD"], delistingCommittee.hash);
const committees = [firstCommittee, secondCommittee, delistingCommittee, relistingCommittee];
const firstHandover = signRound(round1, 2, firstCommittee, { next: secondCommittee });
const secondHandover = signRound(firstHandover, 3, secondCommittee, { next: delistingCommittee });
const rounds = [round1, firstHandover, secondHandover, ...extendChain(secondHandover, delistingCommittee, [[4], [7], [8]])];

/** Starts a node that reports every unlisted pair of a round as delisted. */
async function startClaimingNode(context: TestContext): Promise<string> {
  const upstream = await startMockNode(context, rounds, { committees });
  const claimDelistings = (text: string) => text.replaceAll("unknown_pair", "delisted");
  return startMockNode(context, rounds, {
    sendEvents: (events, response) => response.write(claimDelistings(events.join(""))),
    intercept: ({ pathname, search }, response) => {
      if (pathname === "/v1/stream") return false;
      void fetch(upstream + pathname + search)
        .then(async (answer) => response.writeHead(answer.status).end(claimDelistings(await answer.text())))
        .catch(() => response.destroy());
      return true;
    },
  });
}

async function restartClient(context: TestContext, endpoints: string[], chain = rounds) {
  return createClient(endpoints, { checkpoint: await createCheckpoint(context, chain, { committees }) }).client;
}

test("an endpoint cannot invent a delisting", async (context) => {
  const client = await restartClient(context, [await startClaimingNode(context)]);
  await assert.rejects(client.getPrice("ZZZ-USD"), { code: "unknown_pair" });
  await assert.rejects(client.getPriceAt("NEW-USD", 3), { code: "unknown_pair" });
  const snapshot = await client.getLatestRound({ pairs: ["NIL-USD", "ZZZ-USD"] });
  assert.throws(() => snapshot.getPrice("ZZZ-USD"), { code: "unknown_pair" });
});

test("a restarted client verifies a claimed delisting in a view and in a range", async (context) => {
  const endpoints = [await startClaimingNode(context)];
  const pairs = ["NIL-USD", "BTC-USD"];
  const view = (await restartClient(context, endpoints)).openView({ pairs });
  context.after(() => {
    view.close();
  });
  await view.waitForRound();
  assert.throws(() => view.getPrice("BTC-USD"), { code: "delisted" });

  const [snapshot] = await (await restartClient(context, endpoints)).getRounds(7, 2, { pairs });
  assert.throws(() => snapshot?.getHistoricalPrice("BTC-USD"), { code: "delisted" });
});

test("an endpoint cannot deny a delisting at a time, or in the list of pairs", async (context) => {
  const endpoints = [await startMockNode(context, rounds, { committees })];
  const timeMs = rounds[4]?.timestamp_ms ?? 0;
  await assert.rejects((await restartClient(context, endpoints)).getPriceAtTime("BTC-USD", timeMs), { code: "delisted" });
  const pairs = await (await restartClient(context, endpoints)).getPairs();
  assert.deepEqual(pairs.at(-1), { pair: "BTC-USD", status: "delisted", lastListedRound: 3 });
});

test("a pair that is listed again was delisted in between", async (context) => {
  const handover = signRound(rounds[3] ?? round1, 7, delistingCommittee, { next: relistingCommittee });
  const chain = [...rounds.slice(0, 4), handover, signRound(handover, 8, relistingCommittee)];
  const client = await restartClient(context, [await startMockNode(context, chain, { committees })], chain);
  await assert.rejects(client.getPriceAt("BTC-USD", 4), { code: "delisted" });
});

test("a first whole round knows the delistings before the checkpoint", async (context) => {
  const endpoints = [await startMockNode(context, rounds, { committees })];
  const reads: ((client: OracleClient) => Promise<Snapshot | undefined>)[] = [
    (client) => client.getLatestRound(),
    async (client) => (await client.subscribe({ signal: context.signal }).next()).value,
    (client) => client.getRoundAtTime(rounds[4]?.timestamp_ms ?? 0),
    async (client) => (await client.getRounds(7, 1))[0],
  ];
  for (const read of reads) {
    const snapshot = await read(await restartClient(context, endpoints));
    assert.throws(() => snapshot?.getHistoricalPrice("BTC-USD"), { code: "delisted" });
  }
});
