import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Endpoint } from "../src/transport/endpoint.js";
import { ForkError } from "../src/util/errors.js";
import type { ClientOptions } from "../src/options.js";
import type { Checkpoint, Round } from "../src/chain/schema.js";
import { TrustState } from "../src/trust/state.js";
import { Verifier } from "../src/failover/verifier.js";
import { createCommittee, extendChain, firstCommittee, genesis, round1, signRound } from "./support/chain.js";
import { expectFailure } from "./support/known-bug.js";
import { createCheckpoint, createClient, type MockOptions, sendError, startMockNode } from "./support/mock-node.js";

const MAX_CHECK_COUNT = 1024;
const trustedRound = signRound(round1, 2, firstCommittee);
const trustedChain = [round1, trustedRound, ...extendChain(trustedRound, firstCommittee, [[3], [4], [8]])];
const otherRound = signRound(round1, 2, firstCommittee, { price: "666" });
const otherChain = [round1, otherRound, ...extendChain(otherRound, firstCommittee, [[3], [4], [8]])];
const encodeHeader = (round: Round) => JSON.stringify({ ...round, prices: undefined });

/** Refuses each branch check, and sends `field`, if any, as the header field Oracle-Min-Round. */
const refuseChecks = (field?: string): MockOptions => ({
  intercept: ({ searchParams }, response) => {
    if (field !== undefined && searchParams.has("min_round")) response.setHeader("Oracle-Min-Round", field);
    return searchParams.has("from") && sendError(response, 503, "overloaded");
  },
});

/** Answers each branch check after the wait of a read with `hedgeDelayMs` 2. */
const delayChecks = (answer: Round): MockOptions => ({
  intercept: ({ searchParams }, response) => {
    if (searchParams.has("from")) setTimeout(() => response.end(JSON.stringify({ rounds: [answer] })), 500);
    return searchParams.has("from");
  },
});

/** By default, the client's checkpoint is `trustedRound`. */
async function connectClient(context: TestContext, rounds: Round[], mock: MockOptions, options: Partial<ClientOptions> = {}) {
  const checkpoint = options.checkpoint ?? (await createCheckpoint(context, [trustedRound]));
  return createClient([await startMockNode(context, rounds, mock)], { requestTimeoutMs: 60_000, ...options, checkpoint }).client;
}

/** Returns a checkpoint of `otherChain` with an unanswered check of `trustedRound`. */
async function createPendingCheckpoint(context: TestContext): Promise<string> {
  const client = await connectClient(context, otherChain, refuseChecks());
  await client.getLatestRound();
  return client.exportCheckpoint();
}

const countPendingChecks = (checkpoint: string) => (JSON.parse(checkpoint) as Checkpoint).pending?.headers?.length ?? 0;

test("a node of another branch that refuses the check serves no price", async (context) => {
  const mock = refuseChecks(encodeHeader(otherRound));
  await assert.rejects((await connectClient(context, otherChain, mock)).getPrice("BTC-USD"), ForkError);
  await assert.rejects((await connectClient(context, otherChain, mock)).subscribe().next(), ForkError);
});

test("a matching Oracle-Min-Round leaves no pending check", async (context) => {
  const client = await connectClient(context, trustedChain, refuseChecks(encodeHeader(trustedRound)));
  await client.getLatestRound();
  assert.equal(countPendingChecks(client.exportCheckpoint()), 0);
});

test("an invalid Oracle-Min-Round rejects only its endpoint", async (context) => {
  const checkpoint = await createCheckpoint(context, [trustedRound]);
  for (const field of ["{", encodeHeader({ ...otherRound, certificate: round1.certificate })]) {
    const urls = [await startMockNode(context, trustedChain, refuseChecks(field)), await startMockNode(context, trustedChain)];
    const { client, errors } = createClient(urls, { checkpoint, requestTimeoutMs: 60_000 });
    assert.equal((await client.getLatestRound()).round, 8);
    assert.equal(errors[0]?.code, "unverifiable");
  }
});

test("an endpoint that contradicts the checkpoint serves no price before the proof", async (context) => {
  const otherCommittee = createCommittee(31, ["NIL-USD", "BTC-USD"], firstCommittee.hash);
  // Only the proof needs a handover, because the latest round is of the first committee.
  const rounds = [signRound(round1, 2, otherCommittee), ...otherChain.slice(2)];
  const client = await connectClient(context, rounds, {
    intercept: ({ pathname }, response) => pathname === "/v1/handovers" && sendError(response, 503, "overloaded"),
  });
  await assert.rejects(client.getLatestRound(), { message: /the endpoint contradicts the verified round 2/ });
});

test("a read of history that skips ahead needs its branch check, unless that round is pruned", async (context) => {
  const options = { hedgeDelayMs: 2, now: () => genesis.getSampleTimeMs(2) };
  const readRound = async (rounds: Round[], mock: MockOptions) =>
    (await connectClient(context, rounds, mock, options)).getRound(4);
  await assert.rejects(readRound(otherChain, refuseChecks()), { code: "unavailable" });
  await assert.rejects(readRound(otherChain, delayChecks(otherRound)), ForkError);
  await readRound(trustedChain, {
    intercept: ({ searchParams }, response) => searchParams.has("from") && sendError(response, 410, "pruned"),
  });
});

test("an endpoint of the earlier branch confirms no pending check", async (context) => {
  const client = await connectClient(context, [round1, trustedRound], {}, { checkpoint: await createPendingCheckpoint(context) });
  await client.getRound(1);
  assert.equal(countPendingChecks(client.exportCheckpoint()), 1);
});

test("completeForkChecks confirms a slow check, or reports its fork", async (context) => {
  const confirming = await connectClient(context, trustedChain, delayChecks(trustedRound), { hedgeDelayMs: 2 });
  await confirming.getLatestRound();
  await confirming.completeForkChecks();
  assert.equal(countPendingChecks(confirming.exportCheckpoint()), 0);

  const checkpoint = await createPendingCheckpoint(context);
  const forked = await connectClient(context, otherChain, delayChecks(otherRound), { hedgeDelayMs: 2, checkpoint });
  await assert.rejects(async () => {
    await forked.getLatestRound();
    await forked.completeForkChecks();
  }, ForkError);
});

test("a hung endpoint does not stall completeForkChecks", { timeout: 50_000 }, async (context) => {
  const completeChecks = async (rounds: Round[]) => {
    const second: MockOptions = { intercept: (_, response) => sendError(response, 503, "overloaded") };
    const urls = [
      await startMockNode(context, rounds, { intercept: ({ searchParams }) => searchParams.has("from") }),
      await startMockNode(context, rounds, second),
    ];
    const checkpoint = await createCheckpoint(context, [trustedRound]);
    const { client } = createClient(urls, { checkpoint, hedgeDelayMs: 2, requestTimeoutMs: 60_000 });
    await client.getLatestRound();
    delete second.intercept;
    await client.completeForkChecks();
    return countPendingChecks(client.exportCheckpoint());
  };
  assert.equal(await completeChecks(trustedChain), 0);
  await assert.rejects(completeChecks(otherChain), ForkError);
});

const createPendingHeaders = () =>
  Array.from({ length: MAX_CHECK_COUNT }, (_, index) => ({ ...round1, prices: undefined, height: 10_000 + 2 * index }));

test("a read waits for a slow branch check that cannot be postponed", async (context) => {
  const stored = JSON.parse(await createCheckpoint(context, [trustedRound])) as Checkpoint;
  const checkpoint = JSON.stringify({ ...stored, pending: { headers: createPendingHeaders() } });
  const mock: MockOptions = {
    intercept: (url, response) =>
      (url.searchParams.get("from") === "1" ? refuseChecks() : delayChecks(trustedRound)).intercept?.(url, response) === true,
  };
  const client = await connectClient(context, trustedChain, mock, { hedgeDelayMs: 2, checkpoint });
  assert.equal((await client.getLatestRound()).round, 8);
});

test("a header does not become the newest if the check of a concurrent read's cannot be postponed", async (context) => {
  const now = () => genesis.getSampleTimeMs(8);
  const trust = new TrustState(genesis, undefined, { maxCheckpointAgeMs: Infinity, trustExpiredCheckpoint: false, now });
  for (const header of createPendingHeaders()) trust.postponedChecks.addHeader(header);
  const source = { endpoint: new Endpoint(await startMockNode(context, []), 60_000), signal: undefined };
  const verification = new Verifier(trust, 0).verifyHeader(otherChain.at(-1) ?? round1, source);
  trust.addHeader(trustedRound);
  await assert.rejects(verification, { code: "unavailable" });
  assert.equal(trust.newestHeader.hash, trustedRound.hash);
});

test("known: an endpoint without Oracle-Min-Round hides its branch", async (context) => {
  const client = await connectClient(context, otherChain, refuseChecks());
  const snapshot = await client.getLatestRound().catch(() => undefined);
  expectFailure(context, "KE15", snapshot && `round ${snapshot.round} of another branch is returned`);
});

test("known: a pending check repeats the alarm until the user deletes it", async (context) => {
  const first = await connectClient(context, otherChain, {}, { checkpoint: await createPendingCheckpoint(context) });
  await assert.rejects(first.getLatestRound(), { code: "fork", message: /delete the checkpoint's field pending/ });
  // The operators have chosen otherChain, which changes no answer of its nodes.
  const exported = JSON.parse(first.exportCheckpoint()) as Checkpoint;
  const edited = await connectClient(
    context,
    otherChain,
    {},
    { checkpoint: JSON.stringify({ ...exported, pending: undefined }) },
  );
  await edited.getLatestRound();
  const unedited = await connectClient(context, otherChain, {}, { checkpoint: JSON.stringify(exported) });
  const outcome = await unedited.getLatestRound().catch((error: unknown) => error);
  expectFailure(context, "CL42", outcome instanceof ForkError ? outcome.message : undefined);
});

/** Reads round 4 of `otherChain` through a proxy that answers the branch check from `trustedChain`. */
async function readThroughProxy(context: TestContext, minRound: Round) {
  const mock: MockOptions = {
    intercept: ({ searchParams }, response) => {
      if (searchParams.get("min_round") === "2") response.setHeader("Oracle-Min-Round", encodeHeader(minRound));
      if (searchParams.get("from") === "2") response.end(JSON.stringify({ rounds: [trustedRound] }));
      return searchParams.get("from") === "2";
    },
  };
  return (await connectClient(context, otherChain, mock, { now: () => genesis.getSampleTimeMs(2) })).getRound(4);
}

test("a cached branch check hides no fork from a read of history", async (context) => {
  await assert.rejects(readThroughProxy(context, otherRound), ForkError);
});

test("a load balancer hides no branch of a round after the checkpoint", async (context) => {
  await assert.rejects(readThroughProxy(context, trustedRound), ForkError);
});
