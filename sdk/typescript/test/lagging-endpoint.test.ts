import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import {
  extendChain,
  firstCommittee,
  genesis,
  genesisText,
  round1,
  secondCommittee,
  signRound,
  validChain,
} from "./support/chain.js";
import { Genesis } from "../src/chain/genesis.js";
import {
  createCheckpoint,
  createClient,
  type MockOptions,
  refuseRequests,
  sendError,
  startMockNode,
  startServer,
} from "./support/mock-node.js";

const unpricedRounds = extendChain(round1, firstCommittee, [
  [2, { price: null }],
  [3, { price: null }],
]);
const now = () => genesis.getSampleTimeMs(3);

/** Returns a client whose first `laggingCount` endpoints have the fresh round 1, and whose last one has round 50. */
async function connectLaggingClient(context: TestContext, laggingCount: number, currentOptions: MockOptions = {}) {
  const text = genesisText.replace('"max_clock_skew_ms":50', '"max_clock_skew_ms":15000');
  const { header, networkId } = new Genesis(text);
  const overrides = { header: { network_id: networkId } };
  const rounds = extendChain(header, firstCommittee, [
    [1, overrides],
    [50, { ...overrides, next: secondCommittee }],
  ]);
  const lagging = Array<string>(laggingCount).fill(await startMockNode(context, rounds.slice(0, 1)));
  const options = { genesis: text, now: () => genesis.getSampleTimeMs(50), requestTimeoutMs: 60_000 };
  return createClient([...lagging, await startMockNode(context, rounds, currentOptions)], options).client;
}

test("a latest read asks the other endpoints for an overdue round", async (context) => {
  assert.equal((await (await connectLaggingClient(context, 1)).getPrice("OLD-USD")).round, 50);
});

test("concurrent latest reads all wait for the polls for an overdue round", async (context) => {
  const client = await connectLaggingClient(context, 1);
  const answers = await Promise.all([client.getPrice("OLD-USD"), client.getLatestRound()]);
  for (const { round } of answers) assert.equal(round, 50);
});

test("a canceled read does not cancel the poll for an overdue round", async (context) => {
  const controller = new AbortController();
  const intercept = () => {
    controller.abort();
    return false;
  };
  const client = await connectLaggingClient(context, 1, { intercept });
  await assert.rejects(client.getLatestRound({ signal: controller.signal }), { name: "AbortError" });
  assert.equal((await client.getLatestRound()).round, 50);
});

test("getPairs asks the other endpoints for an overdue round", async (context) => {
  const listings = await (await connectLaggingClient(context, 1)).getPairs();
  assert.deepEqual(listings.at(-1), { pair: "BTC-USD", status: "pending_listing", effectiveRound: 51 });
});

test("a new view or subscription skips the superseded round of lagging endpoints", async (context) => {
  const view = (await connectLaggingClient(context, 2)).openView();
  const subscription = (await connectLaggingClient(context, 2)).subscribe({ signal: context.signal });
  context.after(() => {
    view.close();
  });
  assert.equal((await view.waitForRound()).round, 50);
  assert.equal((await subscription.next()).value.round, 50);
});

test("a hung endpoint barely delays a current one that flags its round as stale", { timeout: 30_000 }, async (context) => {
  const flagged = await startMockNode(context, [{ ...round1, stale: true }]);
  const options = { now: () => round1.timestamp_ms, hedgeDelayMs: 100, requestTimeoutMs: 60_000 };
  const { client, errors } = createClient([flagged, await startServer(context, () => undefined)], options);
  assert.equal((await client.getPrice("OLD-USD", { signal: context.signal })).round, 1);
  assert.deepEqual(errors, [], "a failure would start a backoff");
});

test("the whole round proves an unlisted pair on a node that is syncing or started at a checkpoint", async (context) => {
  for (const [status, code] of [
    [503, "syncing"],
    [410, "pruned"],
  ] as const) {
    const url = await startMockNode(context, validChain, {
      intercept: ({ href }, response) => href.includes("NOPE-USD") && sendError(response, status, code),
    });
    await assert.rejects(createClient([url]).client.getPrice("NOPE-USD"), { code: "unknown_pair" });
    await assert.rejects(createClient([url]).client.getPriceAt("NOPE-USD", 7), { code: "unknown_pair" });
  }
});

test("a short page is returned only if no endpoint has a longer one", async (context) => {
  const singleTerm = [round1, ...extendChain(round1, firstCommittee, [[2], [8]])];
  const lagging = await startMockNode(context, [round1]);
  const refusing = await startMockNode(context, singleTerm, refuseRequests(/rounds|prices/));
  for (const [rounds, other, roundCount] of [
    [validChain, await startMockNode(context, validChain), 6],
    [singleTerm, refusing, 1],
  ] as const) {
    const { client } = createClient([lagging, other], { checkpoint: await createCheckpoint(context, rounds) });
    assert.equal((await client.getRounds(1, 100)).length, roundCount);
  }
});

test("a lagging endpoint is unavailable for a last price, not unverifiable", async (context) => {
  const refusing = await startMockNode(context, unpricedRounds, refuseRequests(/round=|history/));
  const { client } = createClient([refusing, await startMockNode(context, [round1])], { now });
  await assert.rejects(client.getLastPrice("OLD-USD"), { code: "unavailable" });
});

test("a pair that gets its price back during getLastPrice fails no endpoint", async (context) => {
  const rounds = [round1, ...unpricedRounds];
  const first = await startMockNode(context, rounds, {
    intercept: ({ searchParams }, response) => {
      if (!searchParams.has("round")) return false;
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

test("a lagging endpoint does not keep a past round of a retired committee from its proof", async (context) => {
  const lagging = await startMockNode(context, validChain.slice(0, 1));
  // The lagging endpoint knows the handover, and answers the hedged request for the latest round first.
  const mixed = await startMockNode(context, validChain, {
    selectBackend: ({ pathname }) => (pathname.includes("handovers") ? validChain : validChain.slice(0, 1)),
  });
  const current = await startMockNode(context, validChain, { delayMs: 300 });
  const { client } = createClient([current, mixed, lagging], { hedgeDelayMs: 100, requestTimeoutMs: 60_000 });
  assert.equal((await client.getPriceAt("BTC-USD", 3)).value, "3");
});
