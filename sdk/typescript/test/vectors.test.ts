import assert from "node:assert/strict";
import { test } from "node:test";
import { bytesToHex } from "@noble/hashes/utils.js";
import { Committee } from "../src/chain/committee.js";
import { Genesis } from "../src/chain/genesis.js";
import { encodeVoteMessage, hashHeader, verifyCertificate } from "../src/chain/header.js";
import { expandWindow, matchLeaf, verifyHistoryProof } from "../src/chain/history.js";
import { UnsupportedFormatError, UnverifiableError } from "../src/index.js";
import { parsePriceCode } from "../src/chain/price.js";
import { verifyResults } from "../src/chain/results.js";
import { parseResponse } from "../src/chain/json.js";
import { committeeSchema, roundSchema } from "../src/chain/schema.js";
import { createClient, startMockNode } from "./support/mock-node.js";
import { convertVectorRound, format2Vectors, getItem, vectors as format1Vectors } from "./support/vectors.js";

test("price text has the expected code, and only output text is accepted", () => {
  for (const { output, code } of format2Vectors.prices) assert.equal(parsePriceCode(output), code, output);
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
  for (const text of [...format2Vectors.invalid_prices, ...nonCanonical])
    assert.throws(() => parsePriceCode(text), UnverifiableError, text);
});

test("an expiry_round above 2^53 is not rounded", () => {
  const text = JSON.stringify({ ...format2Vectors.genesis.committee, expiry_round: 7 }).replace(
    '"expiry_round":7',
    '"expiry_round":18446744073709551615',
  );
  assert.equal(parseResponse(committeeSchema, text, "committee").expiry_round, 2n ** 64n - 1n);
});

// The other messages contain the text of the Go implementation.
const expectedMessages: Record<string, string> = { "its parent names": "outside the term" };
// These have a valid certificate of the active committee, and contradict their parent.
const forkNames = ["other parent", "repeated round", "skipped height", "incarnation of no later restart"];

function getExpectedError({ name, error, header }: (typeof format1Vectors.invalid_rounds)[number]) {
  if (forkNames.includes(name)) return { code: "fork" };
  if (name === "other format version" && header.format_version === 2) return { code: "unverifiable" };
  if (name === "other format version") return { code: "unsupported_format" };
  // Its previous_round is past the activation of the parent's pending committee.
  if (name === "other previous round")
    return header.format_version === 1 ? { code: "unverifiable", message: /outside the term/ } : { code: "fork" };
  return { code: "unverifiable", message: new RegExp(expectedMessages[error] ?? error) };
}

for (const [format, vectors] of Object.entries({ "format 1": format1Vectors, "format 2": format2Vectors })) {
  const genesisText = JSON.stringify(vectors.genesis);
  const mock = { committees: vectors.committees, omitsProofs: true };
  const validRounds = vectors.rounds.map((vector) => convertVectorRound(vector, vectors));
  const committees = new Map(vectors.committees.map(({ hash, document }) => [hash, new Committee(document)]));

  test(`${format}: hashes and vote messages match`, () => {
    const genesis = new Genesis(genesisText);
    assert.equal(genesis.networkId, vectors.network_id);
    assert.equal(hashHeader(genesis.header), vectors.genesis_header_hash);
    for (const [hash, committee] of committees) assert.equal(committee.hash, hash);
    for (const [index, { certificate, hash, vote_message }] of vectors.rounds.entries()) {
      const header = getItem(validRounds, index);
      assert.equal(header.hash, hash);
      assert.equal(bytesToHex(encodeVoteMessage(header, certificate)), vote_message);
    }
  });
  test(`${format}: each Merkle path verifies, but not truncated, extended or for another pair`, () => {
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
        assert.throws(verifyPath.bind(null, path.slice(0, -1), result.pair), /too short/);
        assert.throws(verifyPath.bind(null, [...path, round.hash], result.pair), /too long/);
        // Two pairs of one group share their path, and can have the same result without an estimate.
        if (round.format_version === 1 || result.estimate !== undefined)
          assert.throws(verifyPath.bind(null, path, getItem(committee.pairs, index - 1)), UnverifiableError);
      }
    }
  });

  test(`${format}: the valid chain verifies through a subscription`, async (context) => {
    const { client } = createClient([await startMockNode(context, validRounds, mock)], { genesis: genesisText });
    const subscription = client.subscribe({ from: 1 });
    for (const { hash } of vectors.rounds) assert.equal((await subscription.next()).value.hash, hash);
    await subscription.return(undefined as never);
  });

  // The SDK neither reads nor returns the frontier of a round.
  for (const vector of vectors.invalid_rounds.filter(({ name }) => name !== "changed frontier")) {
    test(`${format}: invalid round is rejected: ${vector.name}`, async (context) => {
      const rounds = [...validRounds.slice(0, vector.index), convertVectorRound(vector, vectors)];
      const events = rounds.map((round) => `data: ${JSON.stringify(round)}\n\n`).join("");
      const endpoint = await startMockNode(context, rounds, { ...mock, sendEvents: (_, response) => response.write(events) });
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

  test(`${format}: seeded mutations of a round's JSON give an UnverifiableError or the same results`, () => {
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
        if (!(error instanceof UnverifiableError || error instanceof UnsupportedFormatError)) throw error;
        rejectedCount++;
      }
    }
    assert.ok(rejectedCount > 2500, `rejectedCount is ${rejectedCount}`);
  });
}

test("each history proof verifies, but not for another index or header", () => {
  const rounds = format2Vectors.rounds.map((vector) => convertVectorRound(vector, format2Vectors));
  const last = getItem(rounds, -1);
  assert.equal(format2Vectors.history_proofs.length, rounds.length - 1);
  for (const [index, proof] of format2Vectors.history_proofs.entries()) {
    const leaf = verifyHistoryProof(last, index, proof);
    assert.deepEqual(matchLeaf(getItem(rounds, index), leaf), { isRestartBase: index === rounds.length - 2 });
    assert.equal(matchLeaf(getItem(rounds, index + 1), leaf), undefined);
    assert.throws(() => verifyHistoryProof(last, index + 1, proof), UnverifiableError);
  }
  const leaves = format2Vectors.history_proofs.map(({ leaf }) => leaf);
  assert.equal(expandWindow({ frontier: [], leaves }, leaves.length).root, last.history_root);
});

test("the certificate of a restart verifies only for its base and incarnation", () => {
  const { rounds, committees, restart_certificate: certificate } = format2Vectors;
  const verifyRestart = (index: number, incarnation = certificate.incarnation) => {
    const header = convertVectorRound(getItem(rounds, index), format2Vectors);
    verifyCertificate(
      { ...header, certificate: { ...certificate, incarnation } },
      new Committee(getItem(committees, -1).document),
    );
  };
  verifyRestart(-2);
  assert.throws(verifyRestart.bind(null, -3), /invalid signature/);
  assert.throws(verifyRestart.bind(null, -2, 100), /invalid signature/);
});
