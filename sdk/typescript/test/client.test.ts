import assert from "node:assert/strict";
import type { RequestListener } from "node:http";
import { test } from "node:test";
import { CheckpointExpiredError, DelistedError, ForkError, StaleError } from "../src/index.js";
import { MAX_JSON_LENGTH } from "../src/chain/json.js";
import type { Round } from "../src/chain/schema.js";
import * as chain from "./support/chain.js";
import { createClient, sendError, startMockNode, startServer } from "./support/mock-node.js";
import { getItem } from "./support/vectors.js";

const {
  firstCommittee,
  secondCommittee,
  thirdCommittee,
  genesis,
  genesisText,
  signRound,
  validChain,
  round1,
  round2,
  round7,
  round8,
} = chain;

test("reads verify from genesis across two pages of handovers", async (context) => {
  const selectBackend = ({ search }: URL) => (search.includes(firstCommittee.hash) ? [round2] : validChain);
  const { client, errors } = createClient([await startMockNode(context, validChain, { selectBackend })]);
  const expectedPrice = {
    pair: "BTC-USD",
    value: "8",
    low: "8",
    high: "8",
    countedWeight: 4,
    estimate: "8",
    lowerBound: "8",
    upperBound: "8",
    evidenceAgeMs: 0,
    round: 8,
    timestampMs: round8.timestamp_ms,
  };
  assert.deepEqual(await client.getPrice("btc/usd"), expectedPrice);
  assert.deepEqual((await client.getLatestRound()).getPrice("BTC-USD"), expectedPrice);
  assert.equal((await client.getPriceAt("OLD-USD", 1)).value, "1");
  assert.deepEqual((await client.getRound(3, { pairs: ["BTC-USD", "ZZZ-USD"] })).pairs, ["BTC-USD"]);
  assert.deepEqual(errors, []);
});

test("certified outcomes have typed errors and cause no failover", async (context) => {
  const { client, errors } = createClient([await startMockNode(context, validChain)]);
  await assert.rejects(client.getPrice("NIL-USD"), {
    code: "no_price",
    pair: "NIL-USD",
    round: 8,
    timestampMs: round8.timestamp_ms,
    reason: "no_sources",
  });
  await assert.rejects(client.getPrice("OLD-USD"), DelistedError);
  await assert.rejects(client.getPrice("ZZZ-USD"), { code: "unknown_pair", round: 8 });
  await assert.rejects(client.getPriceAt("BTC-USD", 1), { code: "unknown_pair", round: 1 });
  await assert.rejects(client.getRound(4), { code: "skipped", round: 4, nextRound: 6 });
  await assert.rejects(client.getPriceAt("BTC-USD", 5), { code: "skipped", nextRound: 6 });
  assert.deepEqual(errors, []);
  await assert.rejects(client.getRound(9), { code: "not_published" });
});

test("a price is stale after two periods plus the skew, and the error holds the newest round", async (context) => {
  let nowMs = round8.timestamp_ms + 250;
  const endpoints = [await startMockNode(context, validChain.slice(0, 5)), await startMockNode(context, validChain)];
  const { client, errors } = createClient(endpoints, { now: () => nowMs });
  const snapshot = await client.getLatestRound();
  assert.equal(snapshot.round, 8);
  assert.equal(getItem(errors, 0).code, "stale");
  nowMs++;
  assert.throws(() => snapshot.getPrice("BTC-USD"), StaleError);
  await assert.rejects(
    createClient(endpoints, { now: () => nowMs }).client.getPrice("BTC-USD"),
    (error) => error instanceof StaleError && error.ageMs === 251 && error.snapshot.getHistoricalPrice("BTC-USD").value === "8",
  );
});

const foreignCommittee = chain.createCommittee(31, ["NIL-USD", "BTC-USD"], firstCommittee.hash);
const replaceLatest = (round: Round) => [...validChain.slice(0, -1), round];
const replaceResult = (fields: object) =>
  replaceLatest({ ...round8, prices: [getItem(round8.prices, 0), { ...getItem(round8.prices, 1), ...fields }] });
const forgedChains: [string, Round[], RegExp][] = [
  ["changed price", replaceLatest(chain.forgePrices(round8)), /results_root/],
  [
    "price text that rounds to the certified code",
    replaceResult({ price: "8.00000001", estimate: "8.00000001" }),
    /not a canonical/,
  ],
  ["no_price status on a priced result", replaceResult({ status: "no_price" }), /contradicts/],
  ["delisted status on a listed pair", replaceResult({ status: "delisted" }), /contradicts/],
  ["signature of another round", replaceLatest({ ...round8, certificate: round7.certificate }), /invalid signature/],
  [
    "signature outside the curve",
    replaceLatest({ ...round8, certificate: { ...round8.certificate, signature: "ff".repeat(48) } }),
    /invalid signature/,
  ],
  ["changed hash field", replaceLatest({ ...round8, hash: round7.hash }), /has hash/],
  ["committee without a handover", [signRound(round7, 8, foreignCommittee)], /no handover leads/],
  [
    "self-signed handover",
    [{ ...round2, next_committee_hash: foreignCommittee.hash }, signRound(round7, 8, foreignCommittee)],
    /invalid signature/,
  ],
];

for (const [name, rounds, message] of forgedChains) {
  test(`forged answer is rejected and the next endpoint is used: ${name}`, async (context) => {
    // It fails each probe, because the mock cannot derive a Merkle path from a malformed sibling.
    const forgedEndpoint = await startMockNode(context, rounds, {
      intercept: ({ pathname }, response) => pathname === "/v1/prices/NIL-USD" && sendError(response, 503, "unavailable"),
    });
    await assert.rejects(createClient([forgedEndpoint]).client.getLatestRound(), { code: "unverifiable", message });
    const { client, errors } = createClient([forgedEndpoint, await startMockNode(context, validChain)]);
    assert.equal((await client.getPrice("BTC-USD")).value, "8");
    await client.getPrice("BTC-USD");
    assert.equal(errors.length, 1, "the second read starts at the last good endpoint");
    assert.match(getItem(errors, 0).message, message);
  });
}

test("a substituted committee document is rejected", async (context) => {
  const committees = [{ hash: secondCommittee.hash, document: foreignCommittee.document }];
  const { client } = createClient([await startMockNode(context, validChain, { committees })]);
  await assert.rejects(client.getLatestRound(), { code: "unverifiable", message: /committee document has hash/ });
});

test("a valid answer to another request is rejected", async (context) => {
  const body = JSON.stringify({ ...round1, ...getItem(round1.prices, 1) });
  const { client } = createClient([await startServer(context, (_, response) => response.end(body))]);
  await assert.rejects(client.getRound(2), { code: "unverifiable", message: /not the first from round 2/ });
  await assert.rejects(client.getPriceAt("NIL-USD", 1), { code: "unverifiable", message: /expected NIL-USD/ });
});

test("unsigned skipped and delisted errors are not trusted", async (context) => {
  const endpoint = await startMockNode(context, validChain, {
    intercept: ({ pathname }, response) =>
      (pathname === "/v1/rounds/7" && sendError(response, 410, "skipped")) ||
      (pathname === "/v1/prices/BTC-USD" && sendError(response, 410, "delisted")),
  });
  const { client } = createClient([endpoint]);
  assert.equal((await client.getRound(7)).round, 7);
  assert.equal((await client.getPrice("BTC-USD")).value, "8");
});

test("a checkpoint rejects replays, forks and retired keys", async (context) => {
  const endpoints = [await startMockNode(context, validChain)];
  const { client } = createClient(endpoints);
  await client.getLatestRound();
  const checkpoint = client.exportCheckpoint();
  const resumeClient = async (...rounds: Round[]) => createClient([await startMockNode(context, rounds)], { checkpoint }).client;

  assert.equal((await (await resumeClient(round8)).getLatestRound()).round, 8);
  await assert.rejects((await resumeClient(round7)).getLatestRound(), /latest round 7 is behind/);
  await assert.rejects((await resumeClient(signRound(round7, 8, thirdCommittee, { price: "9" }))).getLatestRound(), ForkError);
  await assert.rejects((await resumeClient(round8, signRound(round8, 9, firstCommittee))).getLatestRound(), /outside the term/);
  const forging = [
    await startMockNode(context, [signRound(round1, 2, firstCommittee, { next: foreignCommittee }), ...validChain.slice(2)]),
  ];
  await assert.rejects(createClient(forging, { checkpoint }).client.getRound(2), { code: "unverifiable" });
  await assert.rejects(
    createClient(forging, { checkpoint, ...chain.setClock(3) }).client.getRound(2),
    /round 2 contradicts verified round 8/,
  );

  assert.throws(
    () => createClient(endpoints, { checkpoint, now: () => round8.timestamp_ms + 15 * 86_400_000 }),
    CheckpointExpiredError,
  );
  assert.throws(() => createClient(endpoints, { checkpoint, genesis: genesisText.replace('"test"', '"other"') }), /network_id/);
  assert.throws(() => createClient(endpoints, { checkpoint: checkpoint.replace('"first_round":7', '"first_round":2') }), /terms/);
});

test("concurrent first reads verify each handover once", async (context) => {
  const { client, errors } = createClient([await startMockNode(context, validChain)]);
  const snapshots = await Promise.all([client.getLatestRound(), client.getRound(3), client.getRound(7), client.getRound(2)]);
  assert.deepEqual(
    snapshots.map(({ round }) => round),
    [8, 3, 7, 2],
  );
  assert.deepEqual(errors, []);
  assert.equal(client.exportCheckpoint().match(/first_round/g)?.length, 3);
  assert.equal(client.exportCheckpoint().match(/"total_weight":[1-9]/g)?.length, 2);
});

const faultyListeners: [string, RequestListener, string][] = [
  ["connection reset", (request) => request.socket.destroy(), "unavailable"],
  ["incomplete body", (_, response) => response.write("{"), "unavailable"],
  ["proxy error page", (_, response) => response.writeHead(502).end("<html>"), "unavailable"],
  ["redirect", (_, response) => response.writeHead(302, { location: "/other" }).end(), "unavailable"],
  ["pruned history", (_, response) => sendError(response, 410, "pruned"), "pruned"],
  ["invalid JSON", (_, response) => response.end("[".repeat(100_000)), "unverifiable"],
  ["oversized body", (_, response) => response.write(" ".repeat(MAX_JSON_LENGTH + 1)), "unverifiable"],
];

for (const [name, listener, code] of faultyListeners) {
  test(`endpoint failure has code ${code}: ${name}`, async (context) => {
    const requestTimeoutMs = name === "incomplete body" ? 100 : 30_000;
    await assert.rejects(createClient([await startServer(context, listener)], { requestTimeoutMs }).client.getRound(1), { code });
  });
}

test("an abort ends a read with the signal's reason", async (context) => {
  const controller = new AbortController();
  const reason = new Error("aborted by the test");
  const endpoint = await startServer(context, () => {
    controller.abort(reason);
  });
  const { client, errors } = createClient([endpoint]);
  await assert.rejects(client.getLatestRound({ signal: controller.signal }), reason);
  assert.deepEqual(errors, []);
});

test("invalid arguments and genesis files are rejected with the field name", async (context) => {
  const endpoints = [await startMockNode(context, validChain)];
  const { client } = createClient(endpoints, { genesis: `\uFEFF${genesisText.replace("OLD-USD", "old/usd")}\r\n` });
  assert.equal(client.networkId, genesis.networkId);
  await assert.rejects(client.getPrice("../status"), /pair "..\/status"/);
  await assert.rejects(client.getRound(1.5), /round is 1.5/);
  assert.throws(() => client.subscribe({ pairs: [] }), /pairs.length is 0/);
  assert.equal(createClient(endpoints, { networkId: genesis.networkId }).client.networkId, genesis.networkId);
  assert.throws(() => createClient(endpoints, { networkId: round1.hash }), /expected networkId/);
  assert.throws(() => createClient([]), /endpoints is empty/);
  assert.throws(() => createClient(["localhost:80"]), /endpoints\[0\] is not/);

  const [first, second] = firstCommittee.document.members;
  assert.ok(first && second);
  const replacements: [string, string, RegExp][] = [
    ['"period_ms"', '"period":1,"period_ms"', /period/],
    [first.proof_of_possession, second.proof_of_possession, /invalid proof_of_possession/],
    [first.bls_public_key, "c0".padEnd(192, "0"), /invalid proof_of_possession|not a point/],
    [first.bls_public_key, second.bls_public_key, /duplicate bls_public_key/],
    [first.public_key, "00".repeat(32), /small order/],
    [first.public_key, "01".padEnd(64, "0"), /small order/],
    [first.public_key, "26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05", /small order/],
    [first.public_key, "02".padEnd(64, "0"), /not a canonical/], // Off the curve.
    [first.public_key, `f0${"ff".repeat(30)}7f`, /not a canonical/], // y = p + 3.
    ['"weight":1', '"weight":2', /a third or more/],
  ];
  for (const [original, replacement, message] of replacements) {
    assert.throws(() => createClient(endpoints, { genesis: genesisText.replace(original, replacement) }), {
      code: "unverifiable",
      message,
    });
  }
});
