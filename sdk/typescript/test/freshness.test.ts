import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import type { ServerResponse } from "node:http";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { EventChunk } from "../src/transport/endpoint.js";
import { LatestEventReader } from "../src/transport/event-readers.js";
import type { Round } from "../src/chain/schema.js";
import {
  extendChain,
  firstCommittee,
  genesis,
  listRounds,
  round1,
  round8,
  signRound,
  thirdCommittee,
  validChain,
} from "./support/chain.js";
import { createClient, formatEvents, sendError, startMockNode, startServer } from "./support/mock-node.js";

const laterRounds = extendChain(round1, firstCommittee, [[2], [3], [4]]);
const timeout = 60_000;

/** Opens a view that has round 1. Rounds 1 to 4 are all fresh on its clock. */
async function openView(context: TestContext, pairs?: string[]) {
  const rounds = [round1];
  const streams: ServerResponse[] = [];
  const url = await startMockNode(context, rounds, {
    sendEvents: (events, response) => [streams.push(response), response.write(events.join(""))],
  });
  const { client } = createClient([url], { now: () => genesis.getSampleTimeMs(3), requestTimeoutMs: timeout });
  const view = client.openView(pairs && { pairs });
  context.after(() => {
    view.close();
  });
  assert.equal((await view.waitForRound()).round, 1);
  return { client, view, rounds, streams };
}

test("a view skips the rounds that it missed while it was disconnected", { timeout }, async (context) => {
  const { view, rounds, streams } = await openView(context);
  rounds.push(...laterRounds);
  streams.at(-1)?.end();
  assert.equal((await view.waitForRound(1)).round, 4);
});

test("a view skips all but the last of the rounds that arrive together", { timeout }, async (context) => {
  const { view, rounds, streams } = await openView(context);
  rounds.push(...laterRounds);
  streams.at(-1)?.write(formatEvents(laterRounds).join(`:${"x".repeat(100_000)}\n`));
  assert.equal((await view.waitForRound(1)).round, 4);
});

test("waitForRound reads the socket before it returns a held round", { timeout }, async (context) => {
  const { view, rounds, streams } = await openView(context);
  const publishRounds = (published: Round[]) => [
    rounds.push(...published),
    streams.at(-1)?.write(formatEvents(published).join("")),
  ];
  publishRounds(laterRounds.slice(0, 1));
  await view.waitForRound(1);
  publishRounds(laterRounds.slice(1));
  assert.equal((await view.waitForRound(1)).round, 4);
});

test("waitForRound waits for the next connection if the held round's successor is due", { timeout }, async (context) => {
  const connections = new EventEmitter();
  const acceptStream = async () => ((await once(connections, "stream")) as [ServerResponse])[0];
  const url = await startMockNode(context, [round1, ...laterRounds], {
    sendEvents: (_, response) => connections.emit("stream", response),
  });
  const view = createClient([url], { now: () => genesis.getSampleTimeMs(3), requestTimeoutMs: timeout }).client.openView();
  context.after(() => {
    view.close();
  });
  const firstStream = await acceptStream();
  firstStream.write(formatEvents([round1]).join(""));
  await view.waitForRound();
  firstStream.end();
  const secondStream = await acceptStream();
  assert.equal((await view.waitForRound()).round, 1, "the wait for a silent connection is bounded");

  // A slow pairing on a loaded machine must not reach that bound.
  context.mock.timers.enable({ apis: ["setTimeout"] });
  const snapshot = view.waitForRound();
  context.mock.timers.reset();
  await setTimeout(100);
  secondStream.write(formatEvents(laterRounds.slice(-1)).join(""));
  assert.equal((await snapshot).round, 4);
});

for (const pairs of [undefined, ["NIL-USD"]]) {
  test(`a view of ${pairs?.join() ?? "all pairs"} is not behind a latest read of its client`, { timeout }, async (context) => {
    const { client, view, rounds } = await openView(context, pairs);
    rounds.push(...laterRounds);
    assert.equal((await client.getPrice("OLD-USD")).round, 4);
    assert.equal(view.getLatestRound().round, 4);
    assert.deepEqual(view.getLatestRound().pairs, pairs ?? firstCommittee.document.pairs);
  });
}

test("waitForRound returns no round below one that the client has verified", { timeout }, async (context) => {
  const { client, view, rounds } = await openView(context);
  rounds.push(...laterRounds);
  await client.getPriceAt("OLD-USD", 4);
  const snapshot = await view.waitForRound().catch((error: unknown) => {
    assert.match(String(error), /the client has verified round 4/);
  });
  assert.notEqual(snapshot?.round, 1);
});

test("a round that was verified an hour early is stale at its sample time", async (context) => {
  const early = signRound(round1, 36_000, firstCommittee);
  const rounds = [early];
  const endpoints = [await startMockNode(context, rounds)];
  let nowMs = early.timestamp_ms - 3_600_000;
  const now = () => nowMs;
  const { client } = createClient(endpoints, { now });
  await assert.rejects(client.getPrice("OLD-USD"), { code: "future" });
  const checkpoint = client.exportCheckpoint();

  nowMs = early.timestamp_ms;
  for (const reader of [client, createClient(endpoints, { now, checkpoint }).client])
    await assert.rejects(reader.getPrice("OLD-USD"), { code: "stale", ageMs: 3_600_000 });
  rounds.push(signRound(early, 36_001, firstCommittee));
  assert.equal((await client.getPrice("OLD-USD")).round, 36_001);
});

test("a recent average that becomes stale during the read fails", async (context) => {
  let nowMs = genesis.getSampleTimeMs(4);
  const url = await startMockNode(context, laterRounds, {
    intercept: ({ searchParams }) => {
      if (searchParams.has("from_ms")) nowMs += 1000;
      return false;
    },
  });
  await assert.rejects(createClient([url], { now: () => nowMs }).client.getRecentAverage("OLD-USD", 100), { code: "stale" });
});

test("a recent average that outlasts its round moves to a newer one, and reads only the rounds in between", async (context) => {
  const chain = [round1, ...extendChain(round1, firstCommittee, listRounds(2, 12))];
  let roundCount = 8;
  const firstTimesMs: number[] = [];
  const url = await startMockNode(context, chain, {
    selectBackend: ({ searchParams }) => {
      if (searchParams.has("from_ms") && firstTimesMs.push(Number(searchParams.get("from_ms"))) === 1) roundCount = 12;
      return chain.slice(0, roundCount);
    },
  });
  const { client } = createClient([url], { now: () => genesis.getSampleTimeMs(roundCount) });
  const { value, firstRound, lastRound } = await client.getRecentAverage("OLD-USD", 600);
  assert.deepEqual([value, firstRound, lastRound], ["8.5", 6, 11]);
  assert.deepEqual(firstTimesMs, [genesis.getSampleTimeMs(2), genesis.getSampleTimeMs(8)]);
});

test("a first read whose handovers outlast its round returns the next one", async (context) => {
  const rounds = [...validChain];
  const url = await startMockNode(context, rounds, {
    intercept: ({ pathname }) => pathname === "/v1/handovers" && rounds.push(signRound(round8, 20, thirdCommittee)) < 0,
  });
  const { client, errors } = createClient([url], { now: () => rounds.at(-1)?.timestamp_ms ?? 0 });
  assert.deepEqual([(await client.getPrice("BTC-USD")).round, errors], [20, []]);
});

for (const isHung of [true, false]) {
  test(
    `a read of a published round shares no earlier refusal beside a ${isHung ? "hung" : "failing"} endpoint`,
    { timeout },
    async (context) => {
      const rounds = [round1];
      const events = new EventEmitter();
      const endpoints = [
        await startMockNode(context, rounds),
        await startServer(context, (_, response) => events.emit("request", response)),
      ];
      const { client } = createClient(endpoints, {
        now: () => round1.timestamp_ms,
        hedgeDelayMs: isHung ? 100 : 3_600_000,
        requestTimeoutMs: 3_600_000,
        onEndpointError: () => events.emit("failure"),
      });
      const firstRead = client.getRound(2, { signal: context.signal }).catch(() => undefined);
      const [[response]] = (await Promise.all([once(events, "request"), once(events, "failure")])) as [[ServerResponse], unknown];

      rounds.push(...laterRounds);
      const secondRead = client.getRound(2, { signal: context.signal });
      if (!isHung) sendError(response, 503, "overloaded");
      assert.equal((await secondRead).round, 2);
      await firstRead;
    },
  );
}

test("the backlog of a failed connection lasts until its reader is closed", async () => {
  const chunks = (async function* () {
    for (;;) yield await Promise.reject<EventChunk>(new Error("timeout"));
  })();
  const reader = new LatestEventReader(chunks);
  const backlog = reader.waitForBacklog();
  await assert.rejects(reader.readEvent(), /timeout/);
  assert.equal(await Promise.race([backlog, setTimeout(50, "waiting")]), "waiting");
  reader.close();
  await backlog;
});
