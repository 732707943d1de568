import assert from "node:assert/strict";
import { test } from "node:test";
import { deflateRawSync } from "node:zlib";
import { Committee } from "../src/chain/committee.js";
import { CompactDecoder, RESULT_LENGTH } from "../src/chain/compact.js";
import { verifyPackedResults } from "../src/chain/packed-results.js";
import { formatPriceCode } from "../src/chain/price.js";
import { encodeGroups, locateResult } from "../src/chain/results.js";
import type { PackedResults, Round } from "../src/chain/schema.js";
import { UnverifiableError } from "../src/index.js";
import { createdCommittees, forgePrices, round7, round8, validChain } from "./support/chain.js";
import { createClient, startMockNode } from "./support/mock-node.js";
import { convertVectorRound, format2Vectors, getItem, vectors } from "./support/vectors.js";

const deflateColumns = (prefix: number[], columns: Iterable<number>) =>
  Buffer.concat([Uint8Array.from(prefix), deflateRawSync(Uint8Array.from(columns))]);

function findCommittee({ committee_hash }: Round): Committee {
  const committees = [...createdCommittees, ...format2Vectors.committees];
  return new Committee(committees.find(({ hash }) => hash === committee_hash)?.document ?? assert.fail("unknown committee"));
}

function encodeResults(round: Round): Buffer[] {
  const committee = findCommittee(round);
  const groups = encodeGroups(round.prices, committee);
  return committee.pairs.map((pair) => {
    const pairId = committee.findPairId(pair) ?? 0;
    return Buffer.concat(locateResult(pairId).map((range) => getItem(groups, pairId >> 2).subarray(...range)));
  });
}

function encodeNumber(value: number): number[] {
  const bytes: number[] = [];
  for (let code = (((value << 1) ^ (value >> 31)) >>> 0) * 4; ; code = Math.floor(code / 128)) {
    if (code < 128) return [...bytes, code];
    bytes.push(128 + (code % 128));
  }
}

/** Returns an event with every field of every result of `round`, against the results of `base` or against none. */
function formatCompactEvent(round: Round, base?: Round): string {
  const results = encodeResults(round);
  const getBase = (index: number) => (base ? getItem(encodeResults(base), index) : Buffer.alloc(RESULT_LENGTH));
  const getPrice = (result: Buffer) => (result[7] === 128 ? result.readUint32BE(0) : 0);
  const fieldEncoders: ((result: Buffer, previous: Buffer) => number[])[] = [
    () => [0xff],
    (result, previous) => encodeNumber(result.readUint32BE(0) - previous.readUint32BE(0)),
    (result) => encodeNumber(getPrice(result) - result.readUint32BE(8)),
    (result) => encodeNumber(result.readUint32BE(12) - getPrice(result)),
    ...[4, 5].map((offset) => (result: Buffer, previous: Buffer) => [result.readUint8(offset) - previous.readUint8(offset)]),
    ...[6, 7].map((offset) => (result: Buffer) => [result.readUint8(offset)]),
    (result) => [...result.subarray(16)],
  ];
  const columns = fieldEncoders.flatMap((encodeField) => results.flatMap((result, index) => encodeField(result, getBase(index))));
  const data = deflateColumns([base ? 1 : 0, 0, results.length, 0], columns).toString("base64");
  return `event: compact\ndata: ${data}\ndata: ${JSON.stringify({ ...round, prices: [] })}\n\n`;
}

test("price codes give their output text", () => {
  for (const { code, output } of vectors.prices) assert.equal(formatPriceCode(code), output);
});

test("compact results match the manual's example", async () => {
  const decoder = new CompactDecoder();
  const firstColumns = [0xf9, 0x8b, 0xbc, 0x76, 5, 6, 1, 0x80, 0, 0, 0, 0, 0, 0, 0, 7];
  await decoder.decodeResults(deflateColumns([0, 0, 1, 0], firstColumns), undefined);
  const results = await decoder.decodeResults(deflateColumns([1, 0, 1, 1], [0x0b, 0x16, 0x09, 0xff]), undefined);
  const [price, low] = [242_624_700, 242_624_690].map((code) => code.toString(16).padStart(8, "0"));
  assert.equal(Buffer.from(results).toString("hex"), [price, "04060280", low, price, "0000000000000007"].join(""));
});

test("malformed compact results are rejected, and never inflate beyond their count", async () => {
  const cases = {
    "no prefix": Uint8Array.of(0, 0, 1),
    "no base": deflateColumns([1, 0, 1, 0], [0]),
    "unknown base flag": deflateColumns([2, 0, 1, 0], [0]),
    "no results": deflateColumns([0, 0, 0, 0], []),
    "too many results": deflateColumns([0, 0x40, 1, 0], new Uint8Array(16_385)),
    "missing flags": deflateColumns([0, 0, 2, 0], [0]),
    "missing detail": deflateColumns([0, 0, 1, 0], [0x80, 1, 2, 3]),
    "long number": deflateColumns([0, 0, 1, 0], [1, 0x80, 0x80, 0x80, 0x80, 0x80, 0]),
    "unused byte": deflateColumns([0, 0, 1, 0], [0, 0]),
    "invalid DEFLATE": Uint8Array.of(0, 0, 1, 0, 0xff, 0xff),
  };
  for (const [name, data] of Object.entries(cases))
    await assert.rejects(new CompactDecoder().decodeResults(data, undefined), UnverifiableError, name);
  const large = Buffer.concat([Uint8Array.of(0, 0x40, 0, 0), deflateRawSync(Buffer.alloc(64 << 20))]);
  await assert.rejects(new CompactDecoder().decodeResults(large, undefined), /at most 458752 bytes/);
});

test("packed results equal those of JSON, and no byte of them can change", () => {
  for (const vector of format2Vectors.rounds.filter(({ header }) => header.format_version === 2)) {
    const round = convertVectorRound(vector, format2Vectors);
    const committee = findCommittee(round);
    const checkPacked = ({ kind, bytes }: PackedResults, pairs: string[] | undefined) => {
      const verifyBytes = (changed: Uint8Array) => verifyPackedResults(round, { kind, bytes: changed }, committee, pairs);
      const expected = round.prices.filter(({ pair }) => pairs?.includes(pair) ?? true);
      assert.deepEqual(verifyBytes(bytes), JSON.parse(JSON.stringify(expected)));
      const forgeries = [...bytes.entries()].map(([index, byte]) => bytes.with(index, byte ^ 1));
      for (const forged of [...forgeries, bytes.subarray(0, -1), Buffer.concat([bytes, Buffer.alloc(64)])])
        assert.throws(() => verifyBytes(forged), UnverifiableError);
    };
    checkPacked({ kind: "compact", bytes: Buffer.concat(encodeResults(round)) }, undefined);
    for (const [index, pair] of committee.pairs.entries())
      checkPacked({ kind: "multiproof", bytes: Buffer.from(getItem(vector.paths, index).join(""), "hex") }, [pair, "NONE-USD"]);
  }
});

test("a view applies the differences of the events that it skips", async (context) => {
  const events = formatCompactEvent(round7) + formatCompactEvent(round8, round7);
  const url = await startMockNode(context, validChain, { sendEvents: (_, response) => response.write(events) });
  const { client, errors } = createClient([url]);
  const view = client.openView();
  context.after(() => {
    view.close();
  });
  const snapshot = await view.waitForRound(7);
  assert.equal(snapshot.getPrice("BTC-USD").value, round8.prices.find(({ pair }) => pair === "BTC-USD")?.price);
  assert.deepEqual(errors, []);
});

test("a subscription leaves an endpoint that forges compact results", async (context) => {
  const startNode = (events: string) =>
    startMockNode(context, validChain, { sendEvents: (_, response) => response.write(events) });
  const forging = await startNode(formatCompactEvent(round7) + formatCompactEvent(forgePrices(round8), round7));
  const { client, errors } = createClient([forging, await startNode(formatCompactEvent(round8))]);
  const prices: (string | undefined)[] = [];
  for await (const snapshot of client.subscribe({ from: 7, pairs: ["BTC-USD"] }))
    if (prices.push(snapshot.getHistoricalPrice("BTC-USD").value) === 2) break;
  assert.deepEqual(
    prices,
    [round7, round8].map((round) => round.prices.find(({ pair }) => pair === "BTC-USD")?.price),
  );
  assert.match(String(errors), /do not match its results_root/);
});
