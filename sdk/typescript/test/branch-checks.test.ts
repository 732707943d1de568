import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Endpoint } from "../src/transport/endpoint.js";
import { ForkError, UnverifiableError } from "../src/util/errors.js";
import { hashHeader } from "../src/chain/header.js";
import { PostponedChecks } from "../src/postponed-checks.js";
import type { Round } from "../src/chain/schema.js";
import { TrustState } from "../src/trust/state.js";
import { Verifier } from "../src/failover/verifier.js";
import { extendChain, firstCommittee, genesis, round1, signRound } from "./support/chain.js";
import { sendError, startMockNode } from "./support/mock-node.js";

const TIMEOUT_MS = 20_000;
const MAX_RECENT_HEADER_COUNT = 1024;
const trustedRound = signRound(round1, 2, firstCommittee);
const branch = extendChain(round1, firstCommittee, [[2, { price: "666" }], [3], [4], [5], [6], [7]]);

function getBranchRound(number: number): Round {
  const round = branch.find((candidate) => candidate.round === number);
  assert.ok(round);
  return round;
}

/** Returns a new verifier, whose endpoint is on `branch` and refuses each check. */
async function startRefusingNode(context: TestContext, maxCheckWaitMs: number) {
  const node = {
    refuseCheck: (_from: string | null, response: ServerResponse) => sendError(response, 503, "overloaded") as boolean,
  };
  const url = await startMockNode(context, branch, {
    intercept: ({ searchParams }, response) => node.refuseCheck(searchParams.get("from"), response),
  });
  const source = { endpoint: new Endpoint(url, TIMEOUT_MS), signal: undefined };
  const now = () => genesis.getSampleTimeMs(8);
  const trust = new TrustState(genesis, undefined, { maxCheckpointAgeMs: Infinity, trustExpiredCheckpoint: false, now });
  const verifier = new Verifier(trust, maxCheckWaitMs);
  const verifyHeader = (round: Round) => verifier.verifyHeader(round, source);
  return { node, trust, verifier, verifyHeader };
}

/** Returns a verifier that has advanced from `trustedRound` to round 4 of `branch`, whose endpoint has refused the check. */
async function postponeBranchCheck(context: TestContext) {
  const fixture = await startRefusingNode(context, TIMEOUT_MS);
  await fixture.verifyHeader(trustedRound);
  await fixture.verifyHeader(getBranchRound(4));
  return fixture;
}

/** Repeats `read` until it throws a ForkError. */
async function waitForFork(context: TestContext, read: () => Promise<unknown>): Promise<ForkError> {
  for (;;) {
    const outcome = await read().catch((error: unknown) => error);
    if (outcome instanceof ForkError) return outcome;
    await setTimeout(5, undefined, { signal: context.signal });
  }
}

/** A header that is newer than the verified ones starts the postponed check, and its invalid certificate keeps it newer. */
const unverifiableRound = { ...getBranchRound(7), certificate: round1.certificate };

test("a later refusal does not replace a postponed branch check", { timeout: TIMEOUT_MS }, async (context) => {
  const { node, verifyHeader } = await postponeBranchCheck(context);
  const delayedResponse = new Promise<ServerResponse>((resolve) => {
    node.refuseCheck = (from, response) => {
      if (from !== "2") return sendError(response, 503, "overloaded");
      resolve(response);
      return true;
    };
  });

  // The check of round 4, on the same branch, is refused before the repeated check of round 2.
  await verifyHeader(getBranchRound(6));
  sendError(await delayedResponse, 503, "overloaded");

  node.refuseCheck = () => false;
  assert.equal((await waitForFork(context, () => verifyHeader(unverifiableRound))).trusted.hash, trustedRound.hash);
});

test("a postponed branch check outlives the recent headers", { timeout: TIMEOUT_MS }, async (context) => {
  const { node, trust, verifyHeader } = await postponeBranchCheck(context);
  // addHeader checks no certificate, which saves 45 ms for each header.
  let tip = getBranchRound(4);
  for (let count = 0; count < MAX_RECENT_HEADER_COUNT; count++) {
    const header = { ...tip, height: tip.height + 2, round: tip.round + 1, previous_round: tip.round, previous_hash: tip.hash };
    tip = { ...header, hash: hashHeader(header) };
    trust.addHeader(tip);
  }

  node.refuseCheck = () => false;
  const newerRound = { ...signRound(tip, tip.round + 1, firstCommittee), certificate: round1.certificate };
  assert.equal((await waitForFork(context, () => verifyHeader(newerRound))).trusted.hash, trustedRound.hash);
});

test("a failed branch check is repeated after a failover", { timeout: TIMEOUT_MS }, async (context) => {
  const { verifier } = await postponeBranchCheck(context);
  const source = { endpoint: new Endpoint(await startMockNode(context, branch), TIMEOUT_MS), signal: undefined };
  const fork = await waitForFork(context, () => verifier.verifyHeader(unverifiableRound, source));
  assert.equal(fork.trusted.hash, trustedRound.hash);
});

// The first failed check is of round 1, which both branches hold. The check of round 2 joins it if it is still running.
for (const isDelayed of [false, true])
  test(
    `a branch check after a ${isDelayed ? "delayed" : "refused"} one is repeated`,
    { timeout: TIMEOUT_MS },
    async (context) => {
      const { node, verifyHeader } = await startRefusingNode(context, isDelayed ? 0 : TIMEOUT_MS);
      const delayedResponses: ServerResponse[] = [];
      if (isDelayed) node.refuseCheck = (_from, response) => delayedResponses.push(response) > 0;
      await verifyHeader(round1);
      await assert.rejects(verifyHeader(unverifiableRound), UnverifiableError);
      await verifyHeader(trustedRound);
      await verifyHeader(getBranchRound(4));

      node.refuseCheck = () => false;
      for (const response of delayedResponses) sendError(response, 503, "overloaded");
      assert.equal((await waitForFork(context, () => verifyHeader(unverifiableRound))).trusted.hash, trustedRound.hash);
    },
  );

test("postponed checks are bounded, and only answered ones are evicted", () => {
  const maxCheckCount = 1024;
  const checks = new PostponedChecks();
  const createEndpoint = () => new Endpoint("http://127.0.0.1", TIMEOUT_MS);
  const answerChecks = () => {
    const endpoint = createEndpoint();
    const heights: number[] = [];
    for (const check of checks.listUnanswered(endpoint)) {
      check.answeredBy.add(endpoint);
      heights.push(check.trusted.height);
    }
    return heights;
  };
  const heights = [...Array(maxCheckCount).keys()];
  for (const height of [0, ...heights]) checks.addHeader({ ...round1, height });
  assert.throws(
    () => {
      checks.addHeader({ ...round1, height: maxCheckCount });
    },
    { code: "unavailable" },
  );
  assert.deepEqual(answerChecks(), heights);

  checks.addHeader({ ...round1, height: 5000 });
  assert.deepEqual(answerChecks(), [...heights.slice(1), 5000]);
});

test("a forged answer to a repeated branch check raises no alarm", { timeout: TIMEOUT_MS }, async (context) => {
  const { node, trust, verifyHeader } = await postponeBranchCheck(context);
  let checkCount = 0;
  node.refuseCheck = (from, response) => {
    if (from !== "2") return false;
    checkCount++;
    const rounds = [{ ...getBranchRound(2), certificate: round1.certificate }];
    response.writeHead(200, { "content-type": "application/json" }).end(JSON.stringify({ rounds }));
    return true;
  };
  // This read skips no round, so it starts only the repeated check.
  const unverifiableChild = { ...getBranchRound(5), certificate: round1.certificate };
  for (let readCount = 0; readCount < 10 || checkCount === 0; readCount++)
    await assert.rejects(verifyHeader(unverifiableChild), UnverifiableError);
  trust.checkNotForked();
  assert.equal(checkCount, 1);
});
