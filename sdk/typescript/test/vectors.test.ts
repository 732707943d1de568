import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import { Committee } from "../src/chain/committee.js";
import { Genesis } from "../src/chain/genesis.js";
import { encodeVoteMessage, hashHeader } from "../src/chain/header.js";
import { UnverifiableError } from "../src/index.js";
import { parsePriceCode } from "../src/chain/price.js";
import { verifyResults } from "../src/chain/results.js";
import { parseResponse } from "../src/chain/json.js";
import { committeeSchema, roundSchema } from "../src/chain/schema.js";
import { createClient, startMockNode } from "./support/mock-node.js";
import { convertVectorRound, getItem, vectors } from "./support/vectors.js";

const genesisText = JSON.stringify(vectors.genesis);
const validRounds = vectors.rounds.map((vector) => convertVectorRound(vector, vector.hash));
const committees = new Map(vectors.committees.map(({ hash, document }) => [hash, new Committee(document)]));

test("price text has the expected code, and only output text is accepted", () => {
  for (const { output, code } of vectors.prices) assert.equal(parsePriceCode(output), code, output);
  const nonCanonical = [
    "1.0",
    "01",
    "1e3",
    "1.",
    "104321.574",
    "123456789",
    "1000000100000000000",
    "0.0000000000000000009",
    "1\n",
  ];
  for (const text of [...vectors.invalid_prices, ...nonCanonical])
    assert.throws(() => parsePriceCode(text), UnverifiableError, text);
});

test("hashes and vote messages match", () => {
  const genesis = new Genesis(genesisText);
  assert.equal(genesis.networkId, vectors.network_id);
  assert.equal(hashHeader(genesis.header), vectors.genesis_header_hash);
  for (const [hash, committee] of committees) assert.equal(committee.hash, hash);
  for (const { header, certificate, hash, vote_message } of vectors.rounds) {
    assert.equal(hashHeader(header), hash);
    assert.equal(bytesToHex(encodeVoteMessage(header, certificate)), vote_message);
  }
});

test("an expiry_round above 2^53 is not rounded", () => {
  const text = JSON.stringify({ ...vectors.genesis.committee, expiry_round: 7 }).replace(
    '"expiry_round":7',
    '"expiry_round":18446744073709551615',
  );
  assert.equal(parseResponse(committeeSchema, text, "committee").expiry_round, 2n ** 64n - 1n);
});

test("each Merkle path verifies, but not truncated, extended or for another pair", () => {
  for (const [roundIndex, round] of validRounds.entries()) {
    const committee = committees.get(round.committee_hash);
    assert.ok(committee);
    const { paths } = getItem(vectors.rounds, roundIndex);
    for (const [index, result] of round.prices.entries()) {
      const path = getItem(paths, index);
      const verifyPath = (merkle_path: string[], pair = result.pair) => {
        verifyResults({ ...round, prices: [{ ...result, pair, merkle_path }] }, committee, [pair]);
      };
      verifyPath(path);
      assert.throws(verifyPath.bind(null, path.slice(1), result.pair), /too short/);
      assert.throws(verifyPath.bind(null, [...path, round.hash], result.pair), /too long/);
      assert.throws(verifyPath.bind(null, path, getItem(committee.pairs, index - 1)), UnverifiableError);
    }
  }
});

test("the valid chain verifies through a subscription", async (context) => {
  const { client } = createClient([await startMockNode(context, validRounds, vectors)], { genesis: genesisText });
  const subscription = client.subscribe({ from: 1 });
  for (const { hash } of vectors.rounds) assert.equal((await subscription.next()).value.hash, hash);
  await subscription.return(undefined as never);
});

// The other messages contain the text of the Go implementation.
const expectedMessages: Record<string, string> = { "format_version 2": "format_version", "its parent names": "outside the term" };
// These have a valid certificate of the active committee, and contradict their parent.
const forkNames = ["other parent", "repeated round", "skipped height"];

function getExpectedError({ name, error }: { name: string; error: string }) {
  if (forkNames.includes(name)) return { code: "fork" };
  // Its previous_round is past the activation of the parent's pending committee.
  if (name === "other previous round") return { code: "unverifiable", message: /outside the term/ };
  return { code: "unverifiable", message: new RegExp(expectedMessages[error] ?? error) };
}

for (const vector of vectors.invalid_rounds) {
  test(`invalid round is rejected: ${vector.name}`, async (context) => {
    const rounds = [...validRounds.slice(0, vector.index), convertVectorRound(vector, hashHeader(vector.header))];
    const events = rounds.map((round) => `data: ${JSON.stringify(round)}\n\n`).join("");
    const endpoint = await startMockNode(context, rounds, { ...vectors, sendEvents: (_, response) => response.write(events) });
    const controller = new AbortController();
    const onEndpointError = (_: string, error: Error) => {
      controller.abort(error);
    };
    const { client } = createClient([endpoint], { genesis: genesisText, onEndpointError });
    const hashes: string[] = [];
    await assert.rejects(async () => {
      for await (const snapshot of client.subscribe({ from: 1, signal: controller.signal })) hashes.push(snapshot.hash);
    }, getExpectedError(vector));
    assert.equal(hashes.length, vector.index);
  });
}

test("seeded mutations of a round's JSON give an UnverifiableError or the same results", () => {
  const round = getItem(validRounds, 0);
  const committee = new Committee(vectors.genesis.committee);
  const text = JSON.stringify(round);
  const alphabet = '019af-.e"{}[]:, \\';
  let state = 1;
  const nextRandom = (bound: number) => (state = (state * 48271) % 2147483647) % bound;
  let rejectedCount = 0;
  for (let iteration = 0; iteration < 5000; iteration++) {
    const offset = nextRandom(text.length);
    const mutatedText =
      text.slice(0, offset) + alphabet.charAt(nextRandom(alphabet.length + 1)) + text.slice(offset + nextRandom(3));
    try {
      const mutatedRound = parseResponse(roundSchema, mutatedText, "round");
      hashHeader(mutatedRound);
      verifyResults(mutatedRound, committee, undefined);
      assert.deepEqual(mutatedRound.prices, round.prices);
    } catch (error) {
      if (!(error instanceof UnverifiableError)) throw error;
      rejectedCount++;
    }
  }
  assert.ok(rejectedCount > 2500, `rejectedCount is ${rejectedCount}`);
});
