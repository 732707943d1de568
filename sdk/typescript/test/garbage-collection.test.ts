import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { round1, round2, validChain } from "./support/chain.js";
import { collectUntil } from "./support/collect.js";
import { createClient, startMockNode, startServer } from "./support/mock-node.js";

setFlagsFromString("--expose-gc");
const collectGarbage = runInNewContext("gc") as () => void;

function startMajorCollections(context: TestContext): void {
  const timer = setInterval(collectGarbage, 100);
  context.after(() => {
    clearInterval(timer);
  });
}

test("a subscription leaves a silent endpoint after a garbage collection", { timeout: 30_000 }, async (context) => {
  startMajorCollections(context);
  const { client } = createClient([await startMockNode(context, [round1, round2]), await startMockNode(context, validChain)]);
  const snapshots = await collectUntil(client.subscribe({ from: 1 }), ({ round }) => round === 8);
  assert.equal(snapshots.length, validChain.length);
});

test("a timeout and an abort end an incomplete body after a garbage collection", { timeout: 30_000 }, async (context) => {
  startMajorCollections(context);
  const endpoints = [await startServer(context, (_, response) => response.write("{"))];
  await assert.rejects(createClient(endpoints, { requestTimeoutMs: 1000 }).client.getRound(1), /timeout/);
  const { client } = createClient(endpoints, { requestTimeoutMs: 60_000 });
  await assert.rejects(client.subscribe({ signal: AbortSignal.timeout(1000) }).next(), { name: "TimeoutError" });
});
