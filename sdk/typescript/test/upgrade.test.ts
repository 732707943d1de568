import assert from "node:assert/strict";
import { test } from "node:test";
import type { Checkpoint, Round } from "../src/chain/schema.js";
import { ForkError } from "../src/index.js";
import * as chain from "./support/chain.js";
import { collectUntil } from "./support/collect.js";
import {
  createCheckpoint,
  createClient,
  type MockOptions,
  recordRequests,
  refuseRequests,
  startMockNode,
} from "./support/mock-node.js";
import { latestReads, resumeClient } from "./support/reads.js";
import { getItem } from "./support/vectors.js";

const { createCommittee, extendChain, firstCommittee, genesis, listRounds, round8, setClock, validChain } = chain;
const timeout = 50_000;
const format1 = { header: { format_version: 1 } } as const;

// MID-USD is listed in rounds 3 to 20, and has its last price in round 4. Format 2 begins with round 31.
const middleCommittee = createCommittee(31, ["NIL-USD", "MID-USD"], firstCommittee.hash, 1);
const lastCommittee = createCommittee(41, ["NIL-USD", "BTC-USD"], middleCommittee.hash, 1);
const oldChain = extendChain(genesis.header, firstCommittee, [
  [1, format1],
  [2, { ...format1, next: middleCommittee }],
]);
const appendRounds = (committee: chain.TestCommittee, entries: [number, chain.RoundOverrides?][]) =>
  oldChain.push(...extendChain(getItem(oldChain, -1), committee, entries));
appendRounds(middleCommittee, [...listRounds(3, 4, format1), ...listRounds(5, 19, { ...format1, price: null })]);
appendRounds(middleCommittee, [[20, { ...format1, price: null, next: lastCommittee }]]);
appendRounds(lastCommittee, listRounds(21, 30, format1));
const upgradedChain = [...oldChain, ...extendChain(getItem(oldChain, -1), lastCommittee, listRounds(31, 34))];
const oldNode = (): MockOptions => refuseRequests(/proof=|tree_size=|history/, 400, "bad_request");

for (const [name, read] of Object.entries(latestReads)) {
  test(`a ${name} is readable before and after the switch to format 2`, async (context) => {
    const [rounds, mock] = [[...oldChain], oldNode()];
    const checkpoint = await createCheckpoint(context, oldChain.slice(0, 1));
    const now = () => getItem(rounds, -1).timestamp_ms;
    const { client, errors } = createClient([await startMockNode(context, rounds, mock)], { checkpoint, now });
    assert.equal((await read(client))?.round, 30);
    rounds.splice(0, Infinity, ...upgradedChain);
    delete mock.intercept;
    assert.equal((await read(client))?.round, 34);
    assert.deepEqual(errors, []);
  });

  test(`a ${name} of a newer format has its own error, unless another endpoint answers`, async (context) => {
    const urls = [await startMockNode(context, [], { intercept: sendNewerFormat })];
    await assert.rejects(read(createClient(urls).client), { code: "unsupported_format", message: /format_version 3/ });
    urls.push(await startMockNode(context, validChain));
    assert.equal((await read(createClient(urls).client))?.round, 8);
  });
}

function sendNewerFormat(...[{ pathname }, response]: Parameters<NonNullable<MockOptions["intercept"]>>): boolean {
  const text = JSON.stringify({ ...round8, format_version: 3, results_root: undefined });
  return Boolean(response.end(pathname === "/v1/stream" ? `data: ${text}\n\n` : text));
}

test("a subscription continues through the switch", { timeout }, async (context) => {
  const [rounds, mock] = [
    [...oldChain],
    { ...oldNode(), sendEvents: (events, response) => response.end(events.join("")) } as MockOptions,
  ];
  const { client } = createClient([await startMockNode(context, rounds, mock)], { now: () => getItem(rounds, -1).timestamp_ms });
  const values: string[] = [];
  for await (const snapshot of client.subscribe({ from: 27, pairs: ["BTC-USD"] })) {
    if (values.push(snapshot.getHistoricalPrice("BTC-USD").value) === 8) break;
    if (snapshot.round < 30) continue;
    rounds.splice(0, Infinity, ...upgradedChain);
    delete mock.intercept;
  }
  assert.equal(values.join(), "27,28,29,30,31,32,33,34");
});

test("before the switch, only the current committee's history is readable", async (context) => {
  const client = await resumeClient(context, oldChain, [await startMockNode(context, oldChain, oldNode())]);
  assert.equal((await client.getPriceAt("BTC-USD", 22)).value, "22");
  assert.equal((await client.getRecentAverage("BTC-USD", 300)).value, "28");
  await assert.rejects(client.getPriceAt("MID-USD", 3), { code: "unavailable", message: /until the network publishes format 2/ });
});

test("after the switch, a price of format 1 takes one request", async (context) => {
  const mock = recordRequests();
  const client = await resumeClient(context, upgradedChain, [await startMockNode(context, upgradedChain, mock)]);
  await client.getPrice("BTC-USD");
  mock.requests.length = 0;
  assert.equal((await client.getPriceAt("MID-USD", 3)).value, "3");
  assert.deepEqual(mock.requests, ["prices/MID-USD?round=3&tree_size=33"]);
});

test("a pair that was delisted in format 1 keeps its status and its last price", async (context) => {
  const connect = async () => resumeClient(context, upgradedChain, [await startMockNode(context, upgradedChain)]);
  await assert.rejects((await connect()).getPrice("MID-USD"), { code: "delisted" });
  await assert.rejects((await connect()).getLastPrice("MID-USD"), { code: "stale", message: /round 4 / });
  assert.deepEqual((await (await connect()).getPairs()).at(-1), { pair: "MID-USD", status: "delisted", lastListedRound: 20 });
  for (const name of ["latest round", "new subscription", "view"]) {
    const snapshot = await latestReads[name]?.(await connect());
    assert.throws(() => snapshot?.getPrice("MID-USD"), { code: "delisted" }, name);
  }
});

test("an old committee that hangs or is refused stops no latest read, and is requested again", { timeout }, async (context) => {
  const hanging: MockOptions = { intercept: ({ pathname }) => pathname.includes(middleCommittee.hash) };
  const first = await resumeClient(context, upgradedChain, [await startMockNode(context, upgradedChain, hanging)], {
    hedgeDelayMs: 100,
  });
  assert.equal((await first.getLatestRound()).round, 34);

  const refusing = refuseRequests(new RegExp(middleCommittee.hash));
  const second = await resumeClient(context, upgradedChain, [await startMockNode(context, upgradedChain, refusing)]);
  await assert.rejects(second.getPrice("MID-USD"), { code: "unknown_pair" });
  await assert.rejects(second.getLastPrice("MID-USD"), { code: "unavailable" });
  delete refusing.intercept;
  await assert.rejects(second.getPrice("MID-USD"), { code: "delisted" });
});

test("a checkpoint of format 1 detects a fork, before and after the switch", async (context) => {
  const oldBranch = extendChain(getItem(oldChain, 21), lastCommittee, listRounds(23, 30, { ...format1, price: "666" }));
  const newBranch = [...oldBranch, ...extendChain(getItem(oldBranch, -1), lastCommittee, [[31]])];
  for (const [branch, mock] of [
    [oldBranch, oldNode()],
    [newBranch, refuseRequests(/from=/)],
  ] satisfies [Round[], MockOptions][]) {
    const client = await resumeClient(context, oldChain.slice(0, 24), [await startMockNode(context, branch, mock)], setClock(31));
    await assert.rejects(client.getLatestRound(), ForkError);
  }
});

test("a checkpoint with the pending checks of an earlier release opens, and keeps its early round", async (context) => {
  const stored = JSON.parse(await createCheckpoint(context, oldChain)) as Checkpoint;
  const header = { ...stored.header, incarnation: undefined, previous_timestamp_ms: undefined, history_root: undefined };
  const pending = { headers: oldChain.slice(21, 23), early_round: { round: 30, verified_at_ms: genesis.getSampleTimeMs(1) } };
  const checkpoint = JSON.stringify({ ...stored, format_version: 2, header, pending });
  const rounds = [...oldChain];
  const { client } = createClient([await startMockNode(context, rounds)], { checkpoint, ...setClock(31) });
  await assert.rejects(client.getPrice("BTC-USD"), { code: "stale", ageMs: 3000 });
  rounds.push(getItem(upgradedChain, 30));
  assert.equal((await client.getPrice("BTC-USD")).round, 31);
  assert.doesNotMatch(client.exportCheckpoint(), /"pending"/);

  const newer = JSON.stringify({ ...stored, format_version: 4 });
  assert.throws(() => createClient(["http://127.0.0.1"], { checkpoint: newer }), { code: "unsupported_format" });
});

test("a subscription of format 1 resumes before an old handover", { timeout }, async (context) => {
  const rounds = oldChain.filter((round) => round.format_version === 1);
  const client = await resumeClient(context, rounds, [await startMockNode(context, rounds)]);
  const snapshots = await collectUntil(client.subscribe({ from: 1 }), ({ round }) => round === getItem(rounds, -1).round);
  assert.equal(snapshots.length, rounds.length);
});

test("a checkpoint of format 1 has only the keys of its release", { timeout }, async (context) => {
  const checkpoint = JSON.parse(await createCheckpoint(context, oldChain.slice(0, 25))) as Checkpoint;
  assert.deepEqual(Object.keys(checkpoint), ["format_version", "header", "certificate", "terms"]);
  assert.deepEqual(new Set(checkpoint.terms.flatMap(Object.keys)), new Set(["first_round", "committee_hash"]));
});
