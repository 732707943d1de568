import assert from "node:assert/strict";
import { test } from "node:test";
import { verifyCertificate } from "../src/chain/header.js";
import { Committee } from "../src/chain/committee.js";
import { ForkError, FutureError, StaleError } from "../src/index.js";
import type { CertifiedHeader, Round } from "../src/chain/schema.js";
import * as chain from "./support/chain.js";
import { collectUntil } from "./support/collect.js";
import { createCheckpoint, createClient, sendError, startMockNode } from "./support/mock-node.js";
import { getItem } from "./support/vectors.js";

const {
  extendChain,
  firstCommittee,
  secondCommittee,
  thirdCommittee,
  genesis,
  setClock,
  signRound,
  validChain,
  round1,
  round7,
  round8,
} = chain;
const DAY_MS = 86_400_000;
const commonRounds = validChain.slice(0, -1);

test("a round in the future of the local clock is no current price", async (context) => {
  const endpoints = [await startMockNode(context, validChain)];
  let nowMs = round8.timestamp_ms - 150;
  const { client } = createClient(endpoints, { now: () => nowMs });
  const snapshot = await client.getLatestRound();
  nowMs--;
  assert.throws(() => snapshot.getPrice("BTC-USD"), FutureError);
  nowMs -= 3_600_000;
  await assert.rejects(
    client.getPrice("BTC-USD"),
    (error) => error instanceof StaleError && error.code === "future" && error.ageMs < 0,
  );
  assert.equal((await client.getPriceAt("BTC-USD", 8)).value, "8");
});

test("a fresh timestamp does not make an old round fresh", async (context) => {
  const timestampMs = round8.timestamp_ms + 3_600_000;
  const rounds = [...commonRounds, signRound(round7, 8, thirdCommittee, { header: { timestamp_ms: timestampMs } })];
  const { client } = createClient([await startMockNode(context, rounds)], { now: () => timestampMs });
  await assert.rejects(client.getPrice("BTC-USD"), { code: "stale", ageMs: 3_600_000 });
  assert.equal((await client.getPriceAt("BTC-USD", 8)).timestampMs, round8.timestamp_ms);
});

test("the age limit covers the genesis file and the checkpoint in memory, unless it is lifted", async (context) => {
  const endpoints = [await startMockNode(context, validChain)];
  let nowMs = round8.timestamp_ms;
  const { client } = createClient(endpoints, { now: () => nowMs });
  await client.getLatestRound();
  nowMs += 14 * DAY_MS;
  await client.getRound(3);
  nowMs++;
  const expectedError = { code: "checkpoint_expired", message: /checkpoint of round 8 .* exportCheckpoint/ };
  await assert.rejects(client.getRound(3), expectedError);
  await assert.rejects(client.getPrice("BTC-USD"), expectedError);
  await assert.rejects(client.subscribe().next(), expectedError);
  await assert.rejects(client.openView().waitForRound(), expectedError);
  assert.throws(() => createClient(endpoints, { now: () => nowMs }), { code: "checkpoint_expired", message: /genesis file/ });
  const trusting = createClient(endpoints, { now: () => nowMs, trustExpiredCheckpoint: true });
  assert.equal((await trusting.client.getPriceAt("BTC-USD", 8)).value, "8");
});

test("a read of history leaves the latest round in the checkpoint", async (context) => {
  const { client } = createClient([await startMockNode(context, validChain)]);
  await client.getRound(1);
  assert.ok(client.exportCheckpoint().includes(round8.certificate.signature));
});

test("a checkpoint of format 1 loads, and gains its certificate", async (context) => {
  const checkpoint = await createCheckpoint(context, validChain);
  const oldCheckpoint = JSON.stringify({ ...(JSON.parse(checkpoint) as object), format_version: 1, certificate: undefined });
  const { client } = createClient([await startMockNode(context, validChain)], { checkpoint: oldCheckpoint });
  await client.getLatestRound();
  assert.equal(client.exportCheckpoint(), checkpoint);
});

test("in format 1, a verified pending handover ends the old committee's term", async (context) => {
  const header = { format_version: 1 } as const;
  const first = signRound(genesis.header, 1, firstCommittee, { header });
  const pending = signRound(first, 2, firstCommittee, {
    header: { ...header, pending_committee_hash: secondCommittee.hash, activation_round: 5 },
  });
  const checkpoint = await createCheckpoint(context, [first, pending]);
  const readLatest = async (lastRounds: [number][]) => {
    const rounds = [
      first,
      pending,
      ...extendChain(
        pending,
        firstCommittee,
        lastRounds.map(([round]) => [round, { header }]),
      ),
    ];
    return createClient([await startMockNode(context, rounds)], { checkpoint, ...setClock(5) }).client.getLatestRound();
  };
  assert.equal((await readLatest([[3], [4]])).round, 4);
  await assert.rejects(readLatest([[4], [5]]), { code: "unverifiable", message: /outside the term/ });
});

const trustedChain = [...commonRounds, ...extendChain(round7, thirdCommittee, [[8], [9], [10]])];
const createBranch = (...rounds: number[]) => [
  ...commonRounds,
  ...extendChain(
    round7,
    thirdCommittee,
    rounds.map((round) => [round, { price: "666" }]),
  ),
];
const branches: [string, Round[]][] = [
  ["the same round", createBranch(8, 9, 10)],
  ["a later round at a lower height", createBranch(12)],
  ["a child of another parent", createBranch(8, 9, 10, 11)],
  ["a longer branch", createBranch(8, 9, 10, 11, 12, 13)],
  ["an older round of another branch", createBranch(8, 9)],
];

for (const [name, branch] of branches) {
  test(`a fork fails every read with both certificates: ${name}`, async (context) => {
    const checkpoint = await createCheckpoint(context, trustedChain);
    const endpoints = [await startMockNode(context, branch), await startMockNode(context, trustedChain)];
    const { client } = createClient(endpoints, { checkpoint, ...setClock(12) });
    const fork = await client.getPrice("BTC-USD").catch((error: unknown) => error);
    assert.ok(fork instanceof ForkError);
    assert.equal(fork.trusted.hash, getItem(trustedChain, -1).hash);
    assert.ok(branch.some(({ hash }) => hash === fork.conflicting.hash));
    for (const header of [fork.trusted, fork.conflicting])
      verifyCertificate(header as CertifiedHeader, new Committee(thirdCommittee.document));
    assert.equal(client.exportCheckpoint(), checkpoint);
    await assert.rejects(client.getRound(1), fork);
    await assert.rejects(client.subscribe().next(), fork);
  });
}

test("a fork in a range, or across a subscription's failover, also ends held snapshots and views", async (context) => {
  const branchEndpoint = await startMockNode(context, createBranch(8, 9, 10, 11));
  const checkpoint = await createCheckpoint(context, trustedChain);
  await assert.rejects(createClient([branchEndpoint], { checkpoint, ...setClock(10) }).client.getRounds(7, 10), ForkError);

  const endpoints = [await startMockNode(context, trustedChain), branchEndpoint];
  const { client } = createClient(endpoints, { checkpoint, ...setClock(10) });
  const view = client.openView();
  context.after(view.close.bind(view));
  const snapshot = await view.waitForRound();
  await assert.rejects(
    collectUntil(client.subscribe({ from: 10 }), () => false),
    ForkError,
  );
  assert.throws(() => snapshot.getPrice("BTC-USD"), ForkError);
  assert.throws(() => view.getLatestRound(), ForkError);
});

test("a node's report of a fork counts only with two valid certificates", async (context) => {
  const conflicting = getItem(createBranch(8), -1);
  const readWithReport = async (reportedHeader: Round) => {
    const reporter = await startMockNode(context, validChain, {
      intercept: ({ pathname }, response) => {
        if (pathname === "/v1/forks") response.end(JSON.stringify({ forks: [{ stored: round8, conflicting: reportedHeader }] }));
        return pathname === "/v1/forks" || (pathname.startsWith("/v1/prices") && sendError(response, 503, "fork"));
      },
    });
    return createClient([reporter, await startMockNode(context, validChain)]).client.getPrice("BTC-USD");
  };
  await assert.rejects(readWithReport(conflicting), ForkError);
  assert.equal((await readWithReport({ ...conflicting, certificate: round8.certificate })).value, "8");
});

for (const trustExpiredCheckpoint of [false, true]) {
  const variant = `trustExpiredCheckpoint ${String(trustExpiredCheckpoint)}`;

  test(`keys that retired before the age limit cannot stop a client (${variant})`, async (context) => {
    const forgedRound = signRound(genesis.header, 1, firstCommittee, { price: "666" });
    const rounds = [...validChain];
    const { client } = createClient([await startMockNode(context, rounds)], {
      checkpoint: await createCheckpoint(context, validChain),
      maxCheckpointAgeMs: 400,
      trustExpiredCheckpoint,
    });
    await client.getPriceAt("OLD-USD", 1);
    rounds[0] = forgedRound;
    const message = /round 1 contradicts verified round 8/;
    await assert.rejects(client.getPriceAt("OLD-USD", 1), { code: "unverifiable", message });
    assert.equal((await client.getPrice("BTC-USD")).value, "8");
  });

  test(`keys that retired before the age limit cannot block honest history (${variant})`, async (context) => {
    const laterRounds = extendChain(round8, thirdCommittee, [[9], [10]]);
    const honestRounds = [...validChain, ...laterRounds];
    const rounds = [signRound(genesis.header, 1, firstCommittee, { header: { height: round8.height } })];
    const { client } = createClient([await startMockNode(context, rounds)], {
      checkpoint: await createCheckpoint(context, honestRounds),
      maxCheckpointAgeMs: 500,
      trustExpiredCheckpoint,
      ...setClock(10),
    });
    const forgedRead = client.getPriceAt("OLD-USD", 1);
    await assert.rejects(forgedRead, { code: "unavailable" });
    rounds.splice(0, 1, ...honestRounds);
    assert.equal((await client.getRounds(7, 3)).length, 3);
    assert.equal((await client.getPriceAt("BTC-USD", 7)).value, "7");
  });
}

test("a node's proof of a fork at a handover stops a client on either branch, until those keys have retired", async (context) => {
  const lateHandover = signRound(round1, 3, firstCommittee, { next: secondCommittee });
  const forks = [{ stored: chain.round2, conflicting: lateHandover }];
  const alarmed = await startMockNode(context, validChain, {
    intercept: ({ pathname }, response) => {
      if (pathname === "/v1/forks") return Boolean(response.end(JSON.stringify({ forks })));
      return /prices|latest/.test(pathname) && sendError(response, 503, "fork");
    },
  });
  const branch = [round1, lateHandover, ...extendChain(lateHandover, secondCommittee, [[7], [8]])];
  for (const rounds of [validChain, branch]) {
    const urls = [alarmed, await startMockNode(context, rounds)];
    const atHandover = createClient(urls, { checkpoint: await createCheckpoint(context, rounds.slice(0, 2)) });
    await assert.rejects(atHandover.client.getPrice("BTC-USD"), ForkError);
    const afterHandover = createClient(urls, { checkpoint: await createCheckpoint(context, rounds) });
    assert.equal((await afterHandover.client.getPrice("BTC-USD")).round, 8);
  }
});
