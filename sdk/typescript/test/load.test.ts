import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import type { ClientOptions } from "../src/index.js";
import { genesis, round8, signRound, thirdCommittee, validChain } from "./support/chain.js";
import { createCheckpoint, createClient, type MockOptions, sendError, startMockNode, startServer } from "./support/mock-node.js";
import { getItem } from "./support/vectors.js";

const runConcurrently = <Value>(count: number, run: (index: number) => Promise<Value>) =>
  Promise.all(Array.from({ length: count }, (_, index) => run(index)));

/** Starts a node that records its requests, and a client with a checkpoint that prefers it to `options.endpoints`. */
async function startRecordedNode(
  context: TestContext,
  intercept?: MockOptions["intercept"],
  options: Partial<ClientOptions> = {},
) {
  const [rounds, paths] = [[...validChain], [] as string[]];
  const endpoint = await startMockNode(context, rounds, {
    intercept: (url, response) => {
      if (!url.pathname.includes("committees")) paths.push(url.pathname);
      return intercept?.(url, response) ?? false;
    },
  });
  const checkpoint = await createCheckpoint(context, validChain);
  const endpoints = [endpoint, ...(options.endpoints ?? [])];
  return { rounds, paths, ...createClient(endpoints, { checkpoint, ...options, endpoints }) };
}

test("concurrent reads of one round share its request", async (context) => {
  const { client, paths } = await startRecordedNode(context);
  const prices = await runConcurrently(5000, () => client.getPrice("BTC-USD"));
  assert.ok(prices.every(({ value }) => value === "8"));
  assert.deepEqual(paths.splice(0).sort(), ["/v1/prices/BTC-USD", "/v1/rounds/latest"]);

  const snapshots = await runConcurrently(1000, (index) =>
    client.getRound(7, { pairs: [index % 2 === 0 ? "BTC-USD" : "NIL-USD"] }),
  );
  assert.deepEqual(getItem(snapshots, -1).pairs, ["NIL-USD"]);
  assert.equal((await client.getPriceAt("BTC-USD", 7)).value, "7");
  assert.deepEqual(paths.sort(), ["/v1/prices/BTC-USD", "/v1/rounds/7"]);
});

test("a read that joins a request gets no round older than one verified before its call", async (context) => {
  let releaseAnswer: (() => void) | undefined;
  const { client, rounds, paths } = await startRecordedNode(context, ({ pathname }, response) => {
    if (pathname !== "/v1/rounds/latest" || releaseAnswer !== undefined) return false;
    releaseAnswer = () => response.end(JSON.stringify(round8));
    return true;
  });
  const firstRead = client.getLatestRound();
  while (paths.length === 0) await setTimeout(5);
  rounds.push(signRound(round8, 9, thirdCommittee));
  await client.getRound(9);
  const secondRead = client.getLatestRound();
  releaseAnswer?.();
  assert.deepEqual([(await firstRead).round, (await secondRead).round], [8, 9]);
});

test("one caller's abort leaves a shared request to the others", async (context) => {
  const { client } = await startRecordedNode(context);
  const controller = new AbortController();
  const [abortedRead, otherRead] = [client.getLatestRound({ signal: controller.signal }), client.getLatestRound()];
  controller.abort();
  await assert.rejects(abortedRead, { name: "AbortError" });
  assert.equal((await otherRead).round, 8);
});

test("at most 32 reads of history are in flight, and they do not delay the latest price", async (context) => {
  const { client, paths } = await startRecordedNode(context, ({ pathname }) => pathname === "/v1/rounds", {
    requestTimeoutMs: 60_000,
  });
  const controllers = Array.from({ length: 200 }, () => new AbortController());
  const reads = Promise.allSettled(controllers.map(({ signal }) => client.getRounds(1, 10, { signal })));
  while (paths.length < 32) await setTimeout(5);
  assert.equal((await client.getPrice("BTC-USD")).value, "8");
  for (const controller of controllers) controller.abort();
  assert.ok((await reads).every(({ status }) => status === "rejected"));
  assert.equal((await client.getPriceAt("BTC-USD", 7)).value, "7");
  assert.equal(paths.filter((path) => path === "/v1/rounds").length, 32);
});

test("a hedge passes a hung endpoint, and reads return to it once it answers", { timeout: 60_000 }, async (context) => {
  let isHung = true;
  const endpoints = [await startMockNode(context, validChain)];
  const { client, errors, paths } = await startRecordedNode(context, () => isHung, {
    endpoints,
    hedgeDelayMs: 500,
    requestTimeoutMs: 60_000,
  });
  for (let count = 0; count < 20; count++) assert.equal((await client.getLatestRound()).round, 8);
  assert.equal(paths.filter((path) => path === "/v1/rounds/latest").length, 1);
  assert.match(getItem(errors, 0).message, /no answer before/);
  isHung = false;
  paths.length = 0;
  while (!paths.includes("/v1/rounds/latest")) await client.getLatestRound();
});

test("a caller's short timeout does not keep reads on a hung endpoint", async (context) => {
  const endpoints = [await startServer(context, () => undefined), await startMockNode(context, validChain)];
  const { client, errors } = createClient(endpoints, { hedgeDelayMs: 5000, requestTimeoutMs: 60_000 });
  await assert.rejects(client.getLatestRound({ signal: AbortSignal.timeout(50) }), { name: "TimeoutError" });
  await setTimeout(1);
  assert.equal((await client.getLatestRound()).round, 8);
  assert.deepEqual(errors, []);
});

test("retries back off while every endpoint fails", async (context) => {
  const { client, paths } = await startRecordedNode(context, (_, response) => sendError(response, 503, "overloaded"));
  const endTimeMs = performance.now() + 500;
  while (performance.now() < endTimeMs) await assert.rejects(client.getLatestRound(), { code: "unavailable" });
  // The waits are at least 12, 25, 50, 100, 200 and 400 ms.
  assert.ok(paths.length <= 7, `request count is ${paths.length}`);
});

test("a view answers from memory, and reports a halt until it ends", { timeout: 60_000 }, async (context) => {
  let nowMs = genesis.getSampleTimeMs(8);
  const { client, rounds, paths } = await startRecordedNode(context, undefined, { now: () => nowMs, requestTimeoutMs: 2000 });
  const view = client.openView();
  context.after(view.close.bind(view));
  assert.throws(() => view.getPrice("BTC-USD"), { code: "unavailable" });
  assert.equal((await view.waitForRound()).round, 8);
  assert.deepEqual([view.getPrice("btc/usd").value, view.getRate("USD-BTC").value], ["8", "0.125"]);
  assert.throws(() => view.getPrice("NIL-USD"), { code: "no_price" });
  assert.deepEqual(paths, ["/v1/stream"]);

  const nextRound = view.waitForRound(8);
  nowMs += 251;
  await assert.rejects(nextRound, { code: "stale", ageMs: 251 });
  await assert.rejects(view.waitForRound(), { code: "stale" });
  assert.throws(() => view.getPrice("BTC-USD"), { code: "stale" });

  rounds.push(signRound(round8, 10, thirdCommittee));
  while ((await view.waitForRound(8).catch(() => undefined)) === undefined);
  assert.equal(view.getPrice("BTC-USD").value, "10");

  const pendingWait = view.waitForRound(10);
  view.close();
  await assert.rejects(pendingWait, /closed/);
  assert.throws(() => view.getPrice("BTC-USD"), /closed/);
});

test("a view without a fresh round says why", async (context) => {
  const waitForFirstRound = async (endpoint: string, options: Partial<ClientOptions>) => {
    const view = createClient([endpoint], options).client.openView();
    return view.waitForRound().finally(view.close.bind(view));
  };
  const refusingEndpoint = await startServer(context, (_, response) => sendError(response, 503, "syncing"));
  await assert.rejects(waitForFirstRound(refusingEndpoint, { requestTimeoutMs: 1500 }), {
    code: "unavailable",
    message: /syncing/,
  });
  const haltedEndpoint = await startMockNode(context, validChain);
  await assert.rejects(waitForFirstRound(haltedEndpoint, { now: () => genesis.getSampleTimeMs(100) }), { code: "stale" });
});
