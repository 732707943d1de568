import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { ForkError } from "../src/util/errors.js";
import type { Checkpoint, Round } from "../src/chain/schema.js";
import {
  createCommittee,
  extendChain,
  firstCommittee,
  genesis,
  round1,
  round2,
  round3,
  secondCommittee,
  signRound,
  validChain,
} from "./support/chain.js";
import { expectFailure } from "./support/known-bug.js";
import {
  createCheckpoint,
  createClient,
  type MockOptions,
  sendError,
  startMockNode,
  clockInSecondTerm,
} from "./support/mock-node.js";

const otherCommittee = createCommittee(31, ["NIL-USD", "BTC-USD"], firstCommittee.hash);
const otherRound2 = signRound(round1, 2, firstCommittee);
const lateHandover = signRound(otherRound2, 3, firstCommittee, { next: secondCommittee });
const otherHandover = signRound(round1, 2, firstCommittee, { next: otherCommittee });
const otherTerm = extendChain(otherHandover, otherCommittee, [[3], [4], [5], [8]]);

async function resumeClient(context: TestContext, checkpoint: string, rounds: Round[], options: MockOptions = {}) {
  return createClient([await startMockNode(context, rounds, options)], { checkpoint, requestTimeoutMs: 60_000 }).client;
}

const refuseChecks = (...rounds: string[]): MockOptions => ({
  intercept: ({ searchParams }, response) =>
    rounds.includes(searchParams.get("from") ?? "") && sendError(response, 503, "overloaded"),
});

for (const [name, rounds, committees] of [
  ["later", [otherRound2, lateHandover, ...extendChain(lateHandover, secondCommittee, [[4], [5], [8]])], [secondCommittee]],
  ["missing", extendChain(otherRound2, firstCommittee, [[3], [4], [5], [8]]), []],
  ["to another committee", [otherHandover, ...otherTerm], [otherCommittee]],
] as const) {
  test(`a fork is detected if the other branch's handover is ${name}`, async (context) => {
    const checkpoint = await createCheckpoint(context, [round1, round2, round3]);
    const client = await resumeClient(context, checkpoint, [...rounds], { committees: [...committees] });
    const error = await client.getLatestRound().catch((cause: unknown) => cause);
    assert.ok(error instanceof ForkError, "expected a ForkError");
    assert.deepEqual([error.trusted.hash, error.conflicting.round], [round3.hash, 3]);
  });
}

test("a branch of an invented committee raises no alarm", async (context) => {
  const checkpoint = await createCheckpoint(context, [round1, round2, round3]);
  const rounds = [{ ...otherHandover, certificate: round2.certificate }, ...otherTerm];
  const client = await resumeClient(context, checkpoint, rounds, { committees: [otherCommittee] });
  await assert.rejects(client.getLatestRound(), { code: "unverifiable" });
});

test("a damaged checkpoint raises no fork", async (context) => {
  // The checkpoint is an ancestor of the latest round, a handover, its parent, and that round itself.
  for (const roundCount of [3, 4, 5, 6]) {
    const checkpoint = JSON.parse(await createCheckpoint(context, validChain.slice(0, roundCount))) as Checkpoint;
    checkpoint.header.timestamp_ms++;
    const client = await resumeClient(context, JSON.stringify(checkpoint), validChain);
    await assert.rejects(client.getLatestRound(), { code: "unverifiable", message: /checkpoint is damaged/ });
  }
});

const longerBranch = extendChain(round1, firstCommittee, [[2, { price: "666" }], [3], [4], [5], [7], [8]]);

for (const [name, options] of [
  ["refused", refuseChecks("2")],
  ["empty", { intercept: ({ searchParams }, response) => searchParams.has("from") && Boolean(response.end('{"rounds":[]}')) }],
] satisfies [string, MockOptions][]) {
  test(`an exported checkpoint keeps a branch check whose answer was ${name}`, async (context) => {
    const first = await resumeClient(context, await createCheckpoint(context, [otherRound2]), longerBranch, options);
    assert.equal((await first.getLatestRound()).round, 8);
    const second = await resumeClient(context, first.exportCheckpoint(), longerBranch);
    await assert.rejects(second.getLatestRound(), ForkError);
  });
}

test("an exported checkpoint drops a branch check that has passed", async (context) => {
  const first = await resumeClient(context, await createCheckpoint(context, [round1]), validChain, refuseChecks("1"));
  await first.getLatestRound();
  const second = await resumeClient(context, first.exportCheckpoint(), validChain);
  await second.getLatestRound();
  assert.equal(second.exportCheckpoint(), await createCheckpoint(context, validChain));
});

test("a branch check that is always refused does not block later ones", { timeout: 30_000 }, async (context) => {
  const rounds = [signRound(otherRound2, 3, firstCommittee)];
  const options = refuseChecks("1", "3");
  let nowMs = genesis.getSampleTimeMs(3);
  const checkpoint = await createCheckpoint(context, [round1]);
  const { client } = createClient([await startMockNode(context, rounds, options)], { checkpoint, now: () => nowMs });
  await client.getLatestRound();
  nowMs = genesis.getSampleTimeMs(8);
  rounds.splice(0, 1, ...longerBranch);
  await client.getLatestRound();

  Object.assign(options, refuseChecks("1"));
  // A newer header starts the postponed checks, and its invalid certificate keeps it newer.
  rounds.push({ ...signRound(rounds.at(-1) ?? round1, 9, firstCommittee), certificate: round1.certificate });
  while (!((await client.getLatestRound().catch((error: unknown) => error)) instanceof ForkError))
    await setTimeout(5, undefined, { signal: context.signal });
});

test("retired keys cannot answer for the start of the next term", async (context) => {
  const first = signRound(genesis.header, 1, firstCommittee, { price: "666" });
  const header = { timestamp_ms: round3.timestamp_ms + 1 };
  const forged = [first, signRound(first, 2, firstCommittee, { next: secondCommittee, header })];
  const checkpoint = await createCheckpoint(context, validChain);
  const { client } = createClient([await startMockNode(context, forged)], {
    checkpoint,
    requestTimeoutMs: 60_000,
    ...clockInSecondTerm,
  });
  await assert.rejects(client.getRoundAtTime(round3.timestamp_ms), { code: "unverifiable", message: /its term ended/ });
  const urls = [await startMockNode(context, forged), await startMockNode(context, validChain)];
  const defaultClient = createClient(urls, { checkpoint, requestTimeoutMs: 60_000 }).client;
  assert.equal((await defaultClient.getRoundAtTime(round3.timestamp_ms, { pairs: ["BTC-USD"] })).hash, round3.hash);

  const wholeRoundClient = createClient(urls, { checkpoint, requestTimeoutMs: 60_000 }).client;
  let violation: string | undefined;
  try {
    assert.equal((await wholeRoundClient.getRoundAtTime(round3.timestamp_ms)).hash, round3.hash);
  } catch (error) {
    if (!(error instanceof ForkError)) throw error;
    violation = error.message;
  }
  expectFailure(context, "KP11", violation);
});
