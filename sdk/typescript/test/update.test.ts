import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import * as v from "valibot";
import { Committee } from "../src/chain/committee.js";
import { type CommitteeDocument, roundSchema } from "../src/chain/schema.js";
import { encodeUpdate } from "../src/chain/update.js";
import { forgePrices, genesis, removeLastSigner, round7, round8, thirdCommittee, validChain } from "./support/chain.js";
import { createClient, startMockNode } from "./support/mock-node.js";

interface UpdateVectors {
  committee: CommitteeDocument;
  round: unknown;
  updates: { pairs: string[]; include_keys: boolean; expected: Record<string, unknown> }[];
}

test("updates equal those of the Go package", () => {
  const vectors = JSON.parse(
    readFileSync(new URL("../../../evm/testdata/updates.json", import.meta.url), "utf8"),
  ) as UpdateVectors;
  const [round, committee] = [v.parse(roundSchema, vectors.round), new Committee(vectors.committee)];
  assert.equal(vectors.updates.length, 6);
  for (const { pairs, include_keys: includeKeys, expected } of vectors.updates) {
    assert.deepEqual(encodeUpdate(round, committee, pairs, includeKeys), {
      round: expected.round,
      timestampMs: expected.timestamp_ms,
      previousTimestampMs: expected.previous_timestamp_ms,
      pairIds: expected.pair_ids,
      update: expected.update,
      calldata: expected.calldata,
    });
  }
});

const committee = new Committee(thirdCommittee.document);

test("getUpdate proves the latest or a given round", async (context) => {
  const { client } = createClient([await startMockNode(context, validChain)]);
  assert.deepEqual(await client.getUpdate(["btc/usd"]), encodeUpdate(round8, committee, ["BTC-USD"], false));
  assert.deepEqual(
    await client.getUpdate(["BTC-USD"], { round: 7, includeKeys: true }),
    encodeUpdate(round7, committee, ["BTC-USD"], true),
  );
  await assert.rejects(client.getUpdate(["ZZZ-USD"]), { code: "unknown_pair" });
  await assert.rejects(client.getUpdate(["BTC-USD"], { round: 4 }), { code: "skipped" });
  await assert.rejects(client.getUpdate(["NIL-USD"], { round: 1 }), /precedes the first handover in format 2/);
  await assert.rejects(client.getUpdate([]), RangeError);
});

for (const [name, forged] of [
  ["certificate", { ...round7, certificate: round8.certificate }],
  ["price", forgePrices(round7)],
  ["round", round8],
] as const) {
  test(`getUpdate takes another endpoint's answer after a wrong ${name}`, async (context) => {
    let forgedCount = 0;
    const faulty = await startMockNode(context, validChain, {
      intercept: ({ pathname, search }, response) => {
        if (pathname + search !== "/v1/rounds/7") return false;
        forgedCount++;
        response.end(JSON.stringify(forged));
        return true;
      },
    });
    const { client } = createClient([faulty, await startMockNode(context, validChain)]);
    assert.deepEqual(await client.getUpdate(["BTC-USD"], { round: 7 }), encodeUpdate(round7, committee, ["BTC-USD"], false));
    assert.equal(forgedCount, 1);
  });
}

const bareRound7 = removeLastSigner(round7, thirdCommittee);
const forgedCertificate = { ...bareRound7.certificate, signers: "0f" };

for (const [name, answers, expected] of [
  ["adds the late votes beside a forged and a hung answer", [forgedCertificate, "hang", round7.certificate], round7],
  ["keeps the certificate after invalid answers", [forgedCertificate, round8.certificate, {}], bareRound7],
  ["keeps the certificate after a timeout", ["hang"], bareRound7],
] as const) {
  test(`getUpdate ${name}`, async (context) => {
    const nodes = answers.map((answer) =>
      startMockNode(context, validChain, {
        intercept: ({ pathname, search }, response) => {
          if (pathname + search === "/v1/rounds/7") response.end(JSON.stringify(bareRound7));
          else if (pathname !== "/v1/rounds/7/certificate") return false;
          else if (answer !== "hang") response.end(JSON.stringify(answer));
          return true;
        },
      }),
    );
    const { client } = createClient(await Promise.all(nodes));
    assert.deepEqual(await client.getUpdate(["BTC-USD"], { round: 7 }), encodeUpdate(expected, committee, ["BTC-USD"], false));
  });
}

test("an endpoint that withholds the late votes does not make the latest update stale", async (context) => {
  const bareRound8 = removeLastSigner(round8, thirdCommittee);
  let requestedAtMs = Infinity;
  const node = await startMockNode(context, validChain, {
    intercept: ({ pathname, search }, response) => {
      if (pathname + search === "/v1/rounds/8") response.end(JSON.stringify(bareRound8));
      else if (pathname === "/v1/rounds/8/certificate") requestedAtMs = Date.now();
      else return false;
      return true;
    },
  });
  // The client's clock advances only just before the unshortened timeout of 2 s, so a slow machine does not age the round.
  const now = () => genesis.getSampleTimeMs(8) + (Date.now() - requestedAtMs > 1800 ? 1800 : 0);
  const { client } = createClient([node], { now });
  assert.deepEqual(await client.getUpdate(["BTC-USD"]), encodeUpdate(bareRound8, committee, ["BTC-USD"], false));
});
