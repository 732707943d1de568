import assert from "node:assert/strict";
import { test } from "node:test";
import { createCommittee, firstCommittee, round1, setClock, signRound } from "./support/chain.js";
import { collectUntil } from "./support/collect.js";
import { createClient, type MockOptions, sendError, startMockNode } from "./support/mock-node.js";
import { getItem } from "./support/vectors.js";

test("a subscription keeps the proofs of handovers across its failed attempts", { timeout: 120_000 }, async (context) => {
  const rounds = [round1];
  let committee = firstCommittee;
  for (let index = 0; index < 5; index++) {
    const next = createCommittee(101 + 10 * index, ["NIL-USD", "BTC-USD"], committee.hash);
    rounds.push(signRound(getItem(rounds, -1), rounds.length + 1, committee, { next }));
    committee = next;
    for (let count = 0; count < 2; count++) rounds.push(signRound(getItem(rounds, -1), rounds.length + 1, committee));
  }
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
