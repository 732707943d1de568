import assert from "node:assert/strict";
import { test } from "node:test";
import { ForkError } from "../src/util/errors.js";
import type { Checkpoint, Round } from "../src/chain/schema.js";
import { extendChain, firstCommittee, genesis, round1, round2, round3, secondCommittee, signRound } from "./support/chain.js";
import { createCheckpoint, createClient, type MockOptions, sendError, startMockNode, startServer } from "./support/mock-node.js";

const rounds = [round1, ...extendChain(round1, firstCommittee, [[2], [3], [4], [5], [8]])];

test("completeForkChecks asks the next endpoint after a pruned one", async (context) => {
  const otherRound = signRound(genesis.header, 1, firstCommittee, { price: "666" });
  const branch = [otherRound, ...extendChain(otherRound, firstCommittee, [[2], [8]])];
  const intercept: MockOptions["intercept"] = ({ searchParams }, response) =>
    searchParams.has("from") && sendError(response, 410, "pruned");
  const urls = [await startMockNode(context, branch, { intercept }), await startMockNode(context, branch)];
  const { client } = createClient(urls, { checkpoint: await createCheckpoint(context, [round1]), requestTimeoutMs: 60_000 });
  await client.getLatestRound();
  await assert.rejects(client.completeForkChecks(), ForkError);
});

test("a read of history sends its postponed checks concurrently", async (context) => {
  const pendingRounds = rounds.slice(0, 4);
  const answers: (() => void)[] = [];
  // No check is answered before all have arrived.
  const intercept: MockOptions["intercept"] = ({ searchParams }, response) => {
    const pending = pendingRounds.find(({ round }) => searchParams.get("from") === String(round));
    if (pending === undefined) return false;
    answers.push(() => response.end(JSON.stringify({ rounds: [pending] })));
    if (answers.length === pendingRounds.length) for (const sendAnswer of answers) sendAnswer();
    return true;
  };
  const stored = JSON.parse(await createCheckpoint(context, rounds)) as Checkpoint;
  const checkpoint = JSON.stringify({ ...stored, pending: { headers: pendingRounds } });
  const { client } = createClient([await startMockNode(context, rounds, { intercept })], {
    checkpoint,
    requestTimeoutMs: 15_000,
  });
  assert.equal((await client.getRound(5)).round, 5);
});

test("an endpoint behind the checkpoint serves history beside a hung one", async (context) => {
  const intercept: MockOptions["intercept"] = ({ searchParams }, response) =>
    searchParams.has("min_round") && sendError(response, 503, "behind");
  let timeoutCount = 0;
  const urls = [await startMockNode(context, rounds.slice(0, 3), { intercept }), await startServer(context, () => undefined)];
  const { client } = createClient(urls, {
    checkpoint: await createCheckpoint(context, rounds),
    now: () => genesis.getSampleTimeMs(3000),
    hedgeDelayMs: 100,
    onEndpointError: (_, { message }) => (timeoutCount += Number(message.includes("timeout"))),
  });
  await client.getRound(2);
  timeoutCount = 0;
  await client.getRound(2, { signal: AbortSignal.timeout(4900) });
  assert.equal(timeoutCount, 0);
});

test("a read waits once more for the proof of a contradiction", async (context) => {
  const branch = [round1, round2, ...extendChain(round2, secondCommittee, [[3, { price: "666" }], [4], [8]])];
  // The proof needs the committee, which arrives just after the first wait of 5 s.
  const intercept: MockOptions["intercept"] = ({ pathname }, response) => {
    const isDelayed = pathname.includes("committees");
    if (isDelayed) setTimeout(() => response.end(JSON.stringify(secondCommittee.document)), 5100);
    return isDelayed;
  };
  const { client } = createClient([await startMockNode(context, branch, { intercept })], {
    checkpoint: await createCheckpoint(context, [round1, round2, round3]),
    hedgeDelayMs: 10_000,
    requestTimeoutMs: 60_000,
  });
  await assert.rejects(client.getLatestRound(), ForkError);
});

test("a match before the fork does not replace the branch check of a subscription", async (context) => {
  const branch = [round1];
  let activeIndex = 1;
  const startNode = (chain: Round[], index: number) =>
    startMockNode(context, chain, {
      // A probe of the latest round must not expose the fork first.
      intercept: ({ searchParams }, response) =>
        (index !== activeIndex || searchParams.get("min_round") === "8") && sendError(response, 503, "overloaded"),
    });
  const { client } = createClient(await Promise.all([rounds, branch].map(startNode)), { requestTimeoutMs: 60_000 });
  await client.getRound(1);
  activeIndex = 0;
  await client.getLatestRound();
  branch.push(...extendChain(round1, firstCommittee, [[2, { price: "666" }], [3], [4], [5], [8]]));
  activeIndex = 1;
  await assert.rejects(async () => {
    for await (const snapshot of client.subscribe({ from: 1 })) assert.equal(snapshot.hash, round1.hash);
  }, ForkError);
});

test("a damaged pending check blocks only the other branch", async (context) => {
  const stored = JSON.parse(await createCheckpoint(context, rounds)) as Checkpoint;
  const checkpoint = JSON.stringify({ ...stored, pending: { headers: [{ ...round1, committee_hash: "1".repeat(64) }] } });
  const { client } = createClient([await startMockNode(context, rounds)], { checkpoint, requestTimeoutMs: 60_000 });
  assert.equal((await client.getRound(5)).round, 5);

  const branch = rounds.with(0, signRound(genesis.header, 1, firstCommittee, { price: "666" }));
  const resumed = createClient([await startMockNode(context, branch)], {
    checkpoint: client.exportCheckpoint(),
    requestTimeoutMs: 60_000,
  });
  await assert.rejects(resumed.client.getRound(5), { code: "unverifiable", message: /contradicts round 1 of the checkpoint/ });
});
