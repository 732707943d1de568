import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Genesis } from "../src/chain/genesis.js";
import { MAX_JSON_LENGTH } from "../src/chain/json.js";
import type { OracleClient, SubscribeOptions } from "../src/index.js";
import type { Checkpoint, Round } from "../src/chain/schema.js";
import {
  createCommittee,
  extendChain,
  firstCommittee,
  forgePrices,
  genesis,
  genesisText,
  thirdCommittee,
  round1,
  round2,
  round3,
  round6,
  round8,
  signRound,
  secondCommittee,
  validChain,
} from "./support/chain.js";
import { collectUntil } from "./support/collect.js";
import {
  createCheckpoint,
  createClient,
  type MockOptions,
  refuseRequests,
  sendError,
  startMockNode,
} from "./support/mock-node.js";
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
    { sendEvents: (_, response) => response.write(`data: ${"x".repeat(MAX_JSON_LENGTH + 1)}`) },
    /invalid event stream/,
  ],
  ["stale rounds slower than the period", validChain, { sendEvents: sendSlowly }, /too slow/],
];

for (const [name, rounds, options, message] of faultyStreams) {
  test(`subscription fails over with no gap or duplicate: ${name}`, async (context) => {
    // Only the stream is faulty, so that the refresh of the checkpoint does not demote the endpoint.
    const servedRounds: Round[] = [];
    const intercept: MockOptions["intercept"] = ({ pathname }) => {
      servedRounds.splice(0, Infinity, ...(pathname === "/v1/stream" ? rounds : validChain));
      return false;
    };
    const { client, errors } = createClient([
      await startMockNode(context, servedRounds, { ...options, intercept }),
      await startMockNode(context, validChain),
    ]);
    assert.deepEqual(await collectRounds(client, { from: 1, pairs: ["OLD-USD", "BTC-USD"] }), allRounds);
    assert.match(getItem(errors, 0).message, message);
  });

  test(`subscription fails over from a wholly faulty endpoint: ${name}`, async (context) => {
    const { client } = createClient([await startMockNode(context, rounds, options), await startMockNode(context, validChain)]);
    assert.deepEqual(await collectRounds(client, { from: 1, pairs: ["OLD-USD", "BTC-USD"] }), allRounds);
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
  const endpoints = [await startMockNode(context, [round1, round2]), await startMockNode(context, validChain)];
  const first = createClient(endpoints);
  assert.deepEqual(await collectRounds(first.client, {}), [8]);
  assert.equal(getItem(first.errors, 0).code, "stale");
  const second = createClient(endpoints, { checkpoint: first.client.exportCheckpoint() });
  assert.deepEqual(await collectRounds(second.client, {}), [8]);
  assert.match(getItem(second.errors, 0).message, /latest round 2 is behind/);
});

test("subscription returns to the preferred endpoint once that works again", { timeout: 60_000 }, async (context) => {
  const rounds = [round8, ...extendChain(round8, thirdCommittee, [[9], [10]])];
  const streams: string[] = [];
  const startNode = (name: string, isDown: () => boolean) =>
    startMockNode(context, rounds, {
      intercept: (_, response) => isDown() && sendError(response, 503, "overloaded"),
      sendEvents: (events, response) => {
        streams.push(name);
        response.write(events.join(""));
      },
    });
  const endpoints = [await startNode("preferred", () => streams.length === 0), await startNode("other", () => false)];
  const checkpoint = await createCheckpoint(context, validChain);
  const { client } = createClient(endpoints, { checkpoint, now: () => genesis.getSampleTimeMs(9), hedgeDelayMs: 10_000 });
  const deliveredRounds: number[] = [];
  for await (const { round } of client.subscribe({ from: 8 })) {
    deliveredRounds.push(round);
    if (round === 10) break;
    await setTimeout(100); // Outlasts the first backoff, so the subscription starts the probe when it resumes.
    // While the subscription is suspended, only the probe can verify round 10.
    while (round === 9 && (JSON.parse(client.exportCheckpoint()) as Checkpoint).header.round < 10)
      await setTimeout(5, undefined, { signal: context.signal });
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

test("a subscription starts although its endpoint refuses one of its pairs, which is delisted", async (context) => {
  const { client } = createClient([
    await startMockNode(context, validChain, refuseRequests(/stream.*OLD-USD/, 404, "unknown_pair")),
  ]);
  const snapshot = getItem(await collectUntil(client.subscribe({ pairs: ["BTC-USD", "OLD-USD"] }), () => true), 0);
  assert.equal(snapshot.getPrice("BTC-USD").value, "8");
  assert.throws(() => snapshot.getPrice("OLD-USD"), { code: "delisted" });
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

test("a view retries after a malformed first answer", async (context) => {
  let streamCount = 0;
  const url = await startMockNode(context, validChain, {
    sendEvents: (events, response) =>
      streamCount++ === 0 ? response.end("<html>Maintenance</html>\n") : response.write(events.join("")),
  });
  const view = createClient([url], { requestTimeoutMs: 60_000 }).client.openView();
  context.after(() => {
    view.close();
  });
  assert.equal((await view.waitForRound()).round, 8);
});

test("a subscription omits a delisted pair that its endpoint refuses, until it is listed again", async (context) => {
  const relisting = createCommittee(31, ["NIL-USD", "OLD-USD"], secondCommittee.hash);
  const handover = signRound(round3, 6, secondCommittee, { next: relisting });
  const rounds = [round1, round2];
  const url = await startMockNode(context, rounds, {
    committees: [secondCommittee, relisting],
    intercept: ({ pathname, search }, response) =>
      pathname === "/v1/stream" && search.includes("OLD-USD") && rounds.length === 4 && sendError(response, 404, "unknown_pair"),
    sendEvents: (events, response) => response.end(events.join("")),
  });
  const results: [number, string | undefined][] = [];
  const options = { from: 2, pairs: ["NIL-USD", "OLD-USD"], signal: AbortSignal.timeout(60_000) };
  for await (const snapshot of createClient([url]).client.subscribe(options)) {
    results.push([snapshot.round, snapshot.findHistoricalPrice("OLD-USD")?.value]);
    if (snapshot.round === 2) rounds.push(round3, handover);
    if (snapshot.round === 6) rounds.push(signRound(handover, 7, relisting));
    if (snapshot.round === 7) break;
  }
  assert.deepEqual(results, [
    [2, "2"],
    [3, undefined],
    [6, undefined],
    [7, "7"],
  ]);
});

test("a subscription that replays history keeps its root of trust current", { timeout: 60_000 }, async (context) => {
  let nowMs = genesis.getSampleTimeMs(8);
  const checkpoint = await createCheckpoint(context, [round1, round2, round3]);
  const { client } = createClient([await startMockNode(context, validChain)], {
    checkpoint,
    maxCheckpointAgeMs: 600,
    now: () => nowMs,
  });
  const subscription = client.subscribe({ from: 1, signal: context.signal });
  await subscription.next();
  while (!client.exportCheckpoint().includes('"round":8')) await setTimeout(5, undefined, { signal: context.signal });
  nowMs += 200;
  assert.equal((await collectUntil(subscription, ({ round }) => round === 8)).length, 5);
});

// On the client's clock, round 2 is due in 10 minutes. Only a poll of the second endpoint shows it before the test's timeout.
for (const usesView of [true, false]) {
  test(
    `a slow clock does not keep a ${usesView ? "view" : "subscription"} on a stopped endpoint`,
    { timeout: 60_000 },
    async (context) => {
      const text = genesisText.replace('"max_clock_skew_ms":50', '"max_clock_skew_ms":700000');
      const { header, networkId } = new Genesis(text);
      const overrides = { header: { network_id: networkId } };
      const rounds = extendChain(header, firstCommittee, [
        [1, overrides],
        [2, overrides],
      ]);
      const endpoints = [await startMockNode(context, rounds.slice(0, 1)), await startMockNode(context, rounds)];
      const { client } = createClient(endpoints, { genesis: text, now: () => genesis.getSampleTimeMs(2) - 600_000 });
      if (usesView) {
        const view = client.openView();
        context.after(() => {
          view.close();
        });
        assert.equal((await view.waitForRound(1, { signal: context.signal })).round, 2);
      } else {
        const snapshots = await collectUntil(client.subscribe({ from: 1, signal: context.signal }), ({ round }) => round === 2);
        assert.equal(snapshots.length, 2);
      }
    },
  );
}

test("a subscription leaves an endpoint that keeps it behind with fresh rounds", { timeout: 60_000 }, async (context) => {
  const rounds = extendChain(
    genesis.header,
    firstCommittee,
    Array.from({ length: 40 }, (_, index): [number] => [index + 1]),
  );
  const slow = await startMockNode(context, rounds, {
    sendEvents: async (events, response) => {
      for (const event of events) if (!response.closed) response.write(await setTimeout(500, event));
    },
  });
  let streamCount = 0;
  const current = await startMockNode(context, rounds, {
    sendEvents: (events, response) => [streamCount++, response.write(events.join(""))],
  });
  const { client } = createClient([slow, current], { now: () => genesis.getSampleTimeMs(1), requestTimeoutMs: 3000 });
  await client.getRound(40);
  assert.equal((await collectUntil(client.subscribe({ from: 1 }), ({ round }) => round === 40)).length, 40);
  assert.ok(streamCount > 0, "the subscription has stayed on the slow endpoint");
});
