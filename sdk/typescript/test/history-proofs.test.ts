import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import * as chain from "./support/chain.js";
import { collectUntil } from "./support/collect.js";
import {
  createClient,
  type MockOptions,
  recordRequests,
  refuseRequests,
  startMockNode,
  startServer,
} from "./support/mock-node.js";
import { latestReads, pastReads, resumeClient, withoutRetries } from "./support/reads.js";

const { extendChain, thirdCommittee, genesis, round1, round3, round8, setClock, validChain } = chain;
const timeout = 50_000;
const longChain = [...validChain, ...extendChain(round8, thirdCommittee, chain.listRounds(9, 300))];
const withoutProofs = (): MockOptions => ({ ...refuseRequests(/history/), omitsProofs: true });

test("an exported committee saves its request, and that of another term is ignored", async (context) => {
  const mock = recordRequests();
  const urls = [await startMockNode(context, validChain, mock)];
  const { client } = createClient(urls);
  assert.equal(client.exportCommittee(), undefined);
  await client.getLatestRound();
  const outdated = JSON.stringify(chain.secondCommittee.document);
  for (const [committee, expectedCount] of [
    [client.exportCommittee(), 1],
    [outdated, 2],
  ] as const) {
    mock.requests.length = 0;
    const resumed = createClient(urls, { checkpoint: client.exportCheckpoint(), committee }).client;
    assert.equal((await resumed.getPriceAt("BTC-USD", 3)).value, "3");
    assert.equal(mock.requests.length, expectedCount, mock.requests.join(" "));
  }
  assert.throws(() => createClient(urls, { committee: "{}" }), {
    code: "unverifiable",
    message: /^committee has an invalid field/,
  });
});

test("a past price takes one request, and no certificate or committee of its term", async (context) => {
  const mock = recordRequests();
  const rounds = longChain.with(2, { ...round3, certificate: round1.certificate });
  const client = await resumeClient(context, longChain, [await startMockNode(context, rounds, mock)]);
  await client.getPrice("BTC-USD");
  mock.requests.length = 0;
  assert.equal((await client.getPriceAt("BTC-USD", 3)).value, "3");
  assert.deepEqual(mock.requests.splice(0), ["prices/BTC-USD?round=3&tree_size=297"]);
  assert.equal((await client.getPriceAtTime("BTC-USD", round3.timestamp_ms + 1)).value, "3");
  assert.equal(mock.requests.length, 1);
});

test("the latest round has one URL for all checkpoints, and an old checkpoint takes one more request", async (context) => {
  for (const [roundCount, proofRequests] of [
    [282, []],
    [281, ["history/297/280"]],
  ] as const) {
    const mock = recordRequests();
    const client = await resumeClient(
      context,
      longChain.slice(0, roundCount),
      [await startMockNode(context, longChain, mock)],
      setClock(300),
    );
    assert.equal((await client.getPrice("BTC-USD")).round, 300);
    assert.deepEqual(mock.requests, ["prices/BTC-USD?proof=true", `committees/${thirdCommittee.hash}`, ...proofRequests]);
  }
});

test("a subscription proves 256 past rounds with two requests", async (context) => {
  const mock = recordRequests();
  const client = await resumeClient(context, longChain, [await startMockNode(context, longChain, mock)]);
  assert.equal((await collectUntil(client.subscribe({ from: 1 }), ({ round }) => round === 300)).length, longChain.length);
  assert.deepEqual(
    mock.requests.filter((request) => request.startsWith("history")),
    ["history/297/256", "history/leaves?to=256&limit=256", "history/leaves?to=297&limit=40"],
  );
});

for (const [name, read] of Object.entries(latestReads)) {
  test(`a ${name} without its proof is refused, unless another endpoint has that`, async (context) => {
    const urls = [await startMockNode(context, longChain, withoutProofs())];
    const options = { ...setClock(300), ...withoutRetries };
    const client = await resumeClient(context, validChain, urls, options);
    const checkpoint = client.exportCheckpoint();
    await assert.rejects(read(client), { code: "unavailable" });
    assert.equal(client.exportCheckpoint(), checkpoint);

    urls.push(await startMockNode(context, longChain, refuseRequests(/rounds|prices|stream/)));
    assert.equal((await read(await resumeClient(context, validChain, urls, options)))?.round, 300);
  });
}

for (const [name, read] of Object.entries(pastReads)) {
  test(`the proof of a lagging endpoint's ${name} comes from one that has pruned it`, async (context) => {
    const urls = [await startMockNode(context, [round1], withoutProofs())];
    await assert.rejects(read(await resumeClient(context, longChain, urls, withoutRetries), round1), { code: "unavailable" });
    urls.push(await startMockNode(context, longChain, refuseRequests(/rounds|stream/, 410, "pruned")));
    assert.equal((await read(await resumeClient(context, longChain, urls, withoutRetries), round1))?.hash, round1.hash);
  });

  test(`an endpoint just behind the checkpoint serves a ${name} beside a hung one`, { timeout }, async (context) => {
    const urls = [await startMockNode(context, validChain.slice(0, -1)), await startServer(context, () => undefined)];
    const client = await resumeClient(context, validChain, urls, { hedgeDelayMs: 100 });
    assert.equal((await read(client, round3))?.hash, round3.hash);
  });
}

test("a hung proof is requested from the next endpoint", { timeout }, async (context) => {
  const hanging: MockOptions = { omitsProofs: true, intercept: ({ pathname }) => pathname.includes("history") };
  const urls = [
    await startMockNode(context, longChain, hanging),
    await startMockNode(context, longChain, refuseRequests(/rounds/)),
  ];
  assert.equal((await (await resumeClient(context, longChain, urls, { hedgeDelayMs: 100 })).getRounds(3, 2)).length, 2);
});

test("one lost request fails no other read", { timeout }, async (context) => {
  const mock: MockOptions = { omitsProofs: true, intercept: ({ pathname }) => pathname === "/v1/history/297/0" };
  const client = await resumeClient(context, longChain, [await startMockNode(context, longChain, mock)]);
  client.getRound(1, { signal: context.signal }).catch(() => undefined);
  for (const round of [2, 3]) assert.equal((await client.getRound(round)).round, round);
});

test(
  "a cached round needs no request, but refreshes an aging checkpoint beyond its caller's signal",
  { timeout },
  async (context) => {
    let nowMs = genesis.getSampleTimeMs(8);
    const events = new EventEmitter();
    // Only the request that has a listener gets no answer.
    const url = await startMockNode(context, validChain, {
      intercept: ({ search }) => search === "?proof=true" && events.emit("latest"),
    });
    const { client } = createClient([url], { now: () => nowMs, requestTimeoutMs: 60_000, maxCheckpointAgeMs: 3_600_000 });
    await client.getRound(1);
    const fetchMock = context.mock.method(globalThis, "fetch");
    nowMs += 600_000;
    await client.getRound(1);
    assert.equal(fetchMock.mock.callCount(), 0);

    nowMs += 1_200_000;
    const controller = new AbortController();
    await Promise.all([once(events, "latest"), client.getRound(1, { signal: controller.signal })]);
    controller.abort();
    await setTimeout(0);
    assert.equal(fetchMock.mock.calls[0]?.arguments[1]?.signal?.aborted, false);
  },
);
