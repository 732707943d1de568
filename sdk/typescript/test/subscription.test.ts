import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { OracleClient, SubscribeOptions } from "../src/index.js";
import type { Round } from "../src/schema.js";
import {
  extendChain,
  forgePrices,
  genesis,
  genesisText,
  thirdCommittee,
  round1,
  round2,
  round3,
  round6,
  round8,
  validChain,
} from "./support/chain.js";
import { collectUntil } from "./support/collect.js";
import { createCheckpoint, createClient, type MockOptions, sendError, startMockNode } from "./support/mock-node.js";
import { getItem } from "./support/vectors.js";

const allRounds = validChain.map(({ round }) => round);

async function collectRounds(client: OracleClient, options: SubscribeOptions): Promise<number[]> {
  const subscription = client.subscribe({ ...options, signal: AbortSignal.timeout(60_000) });
  return (await collectUntil(subscription, ({ round }) => round === 8)).map(({ round }) => round);
}

const sendSlowly: MockOptions["sendEvents"] = async (events, response) => {
  for (const event of events.slice(0, 3)) {
    response.write(event);
    await setTimeout(800);
  }
};

const faultyStreams: [string, Round[], MockOptions, RegExp][] = [
  ["gap", [round1, round2, round6], {}, /does not extend/],
  ["duplicate", [round1, round2, round2], {}, /does not extend/],
  ["late start", [round2, round3], {}, /not the first from round 1/],
  ["forged price", [round1, round2, forgePrices(round3)], {}, /results_root/],
  ["overdue round on an open connection", [round1, round2], {}, /timeout/],
  [
    "truncated event",
    validChain,
    { sendEvents: (events, response) => response.end(events.join("").slice(0, -50)) },
    /closed the stream/,
  ],
  [
    "oversized event",
    [],
    { sendEvents: (_, response) => response.write(`data: ${"x".repeat(5 * 1024 * 1024)}`) },
    /invalid event stream/,
  ],
  ["stale rounds slower than the period", validChain, { sendEvents: sendSlowly }, /too slow/],
];

for (const [name, rounds, options, message] of faultyStreams) {
  test(`subscription fails over with no gap or duplicate: ${name}`, async (context) => {
    const { client, errors } = createClient([
      await startMockNode(context, rounds, options),
      await startMockNode(context, validChain),
    ]);
    assert.deepEqual(await collectRounds(client, { from: 1, pairs: ["OLD-USD", "BTC-USD"] }), allRounds);
    assert.match(getItem(errors, 0).message, message);
  });
}

test("subscription reconnects to a single endpoint after each event", async (context) => {
  const { client } = createClient([
    await startMockNode(context, validChain, { sendEvents: (events, response) => response.end(events[0]) }),
  ]);
  assert.deepEqual(await collectRounds(client, { from: 1 }), allRounds);
});

test("subscription from a skipped round starts at the next published one", async (context) => {
  assert.deepEqual(await collectRounds(createClient([await startMockNode(context, validChain)]).client, { from: 4 }), [6, 7, 8]);
});

test("subscription to the latest round rejects a stale or replayed start", async (context) => {
  const endpoints = [await startMockNode(context, [round1]), await startMockNode(context, validChain)];
  const first = createClient(endpoints);
  assert.deepEqual(await collectRounds(first.client, {}), [8]);
  assert.equal(getItem(first.errors, 0).code, "stale");
  const second = createClient(endpoints, { checkpoint: first.client.exportCheckpoint() });
  assert.deepEqual(await collectRounds(second.client, {}), [8]);
  assert.match(getItem(second.errors, 0).message, /replayed round 1/);
});

test("subscription returns to the preferred endpoint once that works again", async (context) => {
  const rounds = [round8, ...extendChain(round8, thirdCommittee, [[9], [10]])];
  const streams: string[] = [];
  const startNode = (name: string, isDown: () => boolean) =>
    startMockNode(context, rounds, {
      intercept: (_, response) => isDown() && sendError(response, 503, "overloaded"),
      sendEvents: async (events, response) => {
        streams.push(name);
        response.write(events[0]);
        for (const event of events.slice(1)) response.write(await setTimeout(400, event));
      },
    });
  const endpoints = [await startNode("preferred", () => streams.length === 0), await startNode("other", () => false)];
  const checkpoint = await createCheckpoint(context, validChain);
  const { client } = createClient(endpoints, { checkpoint, now: () => genesis.getSampleTimeMs(9), hedgeDelayMs: 10_000 });
  const deliveredRounds: number[] = [];
  for await (const { round } of client.subscribe({ from: 8 })) {
    deliveredRounds.push(round);
    if (round === 10) break;
    await setTimeout(100); // Outlasts the first backoff.
  }
  assert.deepEqual(deliveredRounds, [8, 9, 10]);
  assert.deepEqual(streams, ["other", "preferred"]);
});

test("subscription throws for a wrong genesis file or an unlisted pair", async (context) => {
  const wrongGenesis = genesisText.replace('"test"', '"other"');
  await assert.rejects(
    collectRounds(createClient([await startMockNode(context, validChain)], { genesis: wrongGenesis }).client, {}),
    /network_id/,
  );
  const endpoint = await startMockNode(context, validChain, {
    intercept: ({ pathname }, response) => pathname === "/v1/stream" && sendError(response, 404, "unknown_pair"),
  });
  await assert.rejects(collectRounds(createClient([endpoint]).client, { pairs: ["BTC-USD", "ZZZ-USD"] }), {
    code: "unknown_pair",
    pair: "ZZZ-USD",
  });
});

test("leaving the loop or aborting closes the connection", { timeout: 60_000 }, async (context) => {
  const closeEvents: Promise<unknown>[] = [];
  const endpoint = await startMockNode(context, validChain, {
    sendEvents: (events, response) => [closeEvents.push(once(response, "close")), response.write(events.join(""))],
  });
  const { client } = createClient([endpoint]);
  await collectRounds(client, {});

  const controller = new AbortController();
  const subscription = client.subscribe({ signal: controller.signal });
  assert.equal((await subscription.next()).value.hash, round8.hash);
  const pendingRead = subscription.next();
  controller.abort();
  await assert.rejects(pendingRead, { name: "AbortError" });
  assert.equal((await Promise.all(closeEvents)).length, 2);
});

test("a view resumes on a gateway that restarted from a later checkpoint", async (context) => {
  const rounds = validChain.slice(0, 3);
  let isRestarted = false;
  let nowMs = genesis.getSampleTimeMs(3);
  const node = await startMockNode(context, rounds, {
    intercept: ({ searchParams }, response) =>
      isRestarted && Number(searchParams.get("from") ?? Infinity) < 7 && sendError(response, 410, "pruned"),
  });
  const view = createClient([node], { now: () => nowMs }).client.openView();
  context.after(() => {
    view.close();
  });
  await view.waitForRound();
  isRestarted = true;
  rounds.push(...validChain.slice(3));
  nowMs = genesis.getSampleTimeMs(8);
  const signal = AbortSignal.timeout(30_000);
  let snapshot;
  while (snapshot === undefined) {
    signal.throwIfAborted();
    snapshot = await view.waitForRound(3).catch(() => undefined);
  }
  assert.equal(snapshot.round, 8);
});
