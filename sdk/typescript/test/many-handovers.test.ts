import assert from "node:assert/strict";
import { getEventListeners } from "node:events";
import { test } from "node:test";
import { waitForNextTask } from "../src/util/cancellation.js";
import { createCommittee, firstCommittee, round1, setClock, signRound } from "./support/chain.js";
import { collectUntil } from "./support/collect.js";
import { createClient, type MockOptions, sendError, startMockNode } from "./support/mock-node.js";
import { getItem } from "./support/vectors.js";

const rounds = [round1];
let committee = firstCommittee;
for (let index = 0; index < 5; index++) {
  const next = createCommittee(101 + 10 * index, ["NIL-USD", "BTC-USD"], committee.hash);
  rounds.push(signRound(getItem(rounds, -1), rounds.length + 1, committee, { next }));
  committee = next;
  for (let count = 0; count < 2; count++) rounds.push(signRound(getItem(rounds, -1), rounds.length + 1, committee));
}

test("a subscription keeps the proofs of handovers across its failed attempts", { timeout: 120_000 }, async (context) => {
  // Each connection gets two proofs, as if the third came after its deadline.
  let [proofCount, connectionCount] = [0, 0];
  const intercept: MockOptions["intercept"] = ({ pathname }, response) => {
    if (pathname === "/v1/stream") [proofCount, connectionCount] = [0, connectionCount + 1];
    return pathname.startsWith("/v1/history/") && ++proofCount > 2 && sendError(response, 503, "overloaded");
  };
  const url = await startMockNode(context, rounds, { omitsProofs: true, intercept });
  const { client } = createClient([url], { ...setClock(rounds.length), requestTimeoutMs: 60_000 });
  const [snapshot] = await collectUntil(client.subscribe({ signal: context.signal }), () => true);
  assert.deepEqual([snapshot?.round, connectionCount], [rounds.length, 4]);
});

test(
  "a subscription passes handovers although no connection outlasts its repeated requests",
  { timeout: 120_000 },
  async (context) => {
    // Each connection requests the stream, the latest round, the handovers and the proof of the last one.
    const url = await startMockNode(context, rounds, { omitsProofs: true, delayMs: 300 });
    const { client } = createClient([url], { ...setClock(rounds.length), requestTimeoutMs: 1000 });
    const [snapshot] = await collectUntil(client.subscribe({ from: 1, signal: context.signal }), () => true);
    assert.equal(snapshot?.hash, round1.hash);
  },
);

test("concurrent reads add one listener to their signal, and all end with it", async (context) => {
  const url = await startMockNode(context, rounds, { intercept: () => true });
  const { client } = createClient([url], { ...setClock(rounds.length), requestTimeoutMs: 60_000 });
  const [controller, reason] = [new AbortController(), new Error("canceled")];
  const reads = rounds.map(({ round }) => assert.rejects(client.getRound(round, { signal: controller.signal }), reason));
  await waitForNextTask();
  assert.equal(getEventListeners(controller.signal, "abort").length, 1);
  controller.abort(reason);
  await Promise.all(reads);
  await waitForNextTask();
  assert.equal(getEventListeners(controller.signal, "abort").length, 0);
});
