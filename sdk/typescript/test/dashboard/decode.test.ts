import assert from "node:assert/strict";
import { test } from "node:test";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { decodeFrames, formatPriceCode } from "../../../../internal/api/dashboard/assets/decode.js";
import { encodeU32, encodeU8 } from "../../src/chain/encoding.js";
import { vectors } from "../support/vectors.js";

const encodeFrame = (kind: number, hex: string) => concatBytes(encodeU8(kind), encodeU32(hex.length / 2), hexToBytes(hex));

test("the dashboard formats each price code as its output text", () => {
  for (const { code, output } of vectors.prices) assert.equal(formatPriceCode(code), output);
});

test("the dashboard decodes each round and transcript, and rejects every truncation", () => {
  for (const { header, results, encoding, transcript, transcript_encoding } of vectors.rounds) {
    const { buffer } = Uint8Array.from(concatBytes(encodeFrame(1, encoding), encodeFrame(2, transcript_encoding)));
    const { reveals, ...round } = decodeFrames(buffer, true);
    assert.deepEqual(round, {
      round: header.round,
      previousRound: header.previous_round,
      timestampMs: header.timestamp_ms,
      committeeHash: header.committee_hash,
      activationRound: header.activation_round,
      sealed: header.sealed,
      counted: header.counted,
      results: results.map(({ price, low, high, counted_weight }) =>
        price === null ? undefined : { price, low, high, countedWeight: counted_weight },
      ),
    });
    assert.deepEqual(
      [...(reveals ?? [])].map(([index, codes]) => [
        index,
        Array.from(codes, (code) => (code === 0 ? null : formatPriceCode(code))),
      ]),
      transcript.reveals.map(({ member_index, prices }) => [member_index, prices]),
    );
    for (let length = 0; length < buffer.byteLength; length++)
      assert.throws(() => decodeFrames(buffer.slice(0, length), true), RangeError);
  }
});
