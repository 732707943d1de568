import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import * as v from "valibot";
import { Committee } from "../src/chain/committee.js";
import { type CommitteeDocument, roundSchema } from "../src/chain/schema.js";
import { encodeUpdate } from "../src/chain/update.js";
import { forgePrices, round7, round8, thirdCommittee, validChain } from "./support/chain.js";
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
    const liar = await startMockNode(context, validChain, {
      intercept: ({ pathname, search }, response) => {
        if (pathname + search !== "/v1/rounds/7") return false;
        forgedCount++;
        response.end(JSON.stringify(forged));
        return true;
      },
    });
    const { client } = createClient([liar, await startMockNode(context, validChain)]);
    assert.deepEqual(await client.getUpdate(["BTC-USD"], { round: 7 }), encodeUpdate(round7, committee, ["BTC-USD"], false));
    assert.equal(forgedCount, 1);
  });
}
