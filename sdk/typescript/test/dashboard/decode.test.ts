import assert from "node:assert/strict";
import { test } from "node:test";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { decodeQuote, formatPriceCode } from "../../../../internal/api/dashboard/assets/codes.js";
import { decodeFrames } from "../../../../internal/api/dashboard/assets/decode.js";
import { encodeU32, encodeU8 } from "../../src/chain/encoding.js";
import { parsePriceCode } from "../../src/chain/price.js";
import { decodeBounds } from "../support/bounds.js";
import { convertVectorRound, format2Vectors, vectors } from "../support/vectors.js";

const encodeFrame = (kind: number, hex: string) => concatBytes(encodeU8(kind), encodeU32(hex.length / 2), hexToBytes(hex));

test("the dashboard formats each price code as its output text", () => {
  for (const { code, output } of vectors.prices) assert.equal(formatPriceCode(code), output);
});

const omitUndefined = (value: unknown): unknown => JSON.parse(JSON.stringify(value));

test("the dashboard decodes every code of a bound and of an age, up to the limits of prices", () => {
  for (const estimate of ["0.000000000000000001", "0.10000001", "1", "9.999", "9.9999999", "104321.57", "1000000000000000000"]) {
    for (let code = 0; code <= 255; code++) {
      const quote = decodeQuote(parsePriceCode(estimate), code, 255 - code, code);
      assert.deepEqual(omitUndefined(quote), decodeBounds(estimate, [code, 255 - code, code]));
    }
  }
});

for (const [format, formatVectors] of Object.entries({ 1: vectors, 2: format2Vectors })) {
  test(`the dashboard decodes each round and transcript, and rejects every truncation: format ${format}`, () => {
    for (const vector of formatVectors.rounds) {
      const { encoding, transcript, transcript_encoding } = vector;
      const { prices, ...header } = convertVectorRound(vector, formatVectors);
      const { buffer } = Uint8Array.from(concatBytes(encodeFrame(1, encoding), encodeFrame(2, transcript_encoding)));
      const { reveals, ...round } = decodeFrames(buffer, true);
      assert.deepEqual(omitUndefined(round), {
        round: header.round,
        previousRound: header.previous_round,
        lastUnknownRound: Math.max(0, header.incarnation - 1),
        isCertified: true,
        timestampMs: header.timestamp_ms,
        committeeHash: header.committee_hash,
        activationRound: header.activation_round,
        sealed: header.sealed,
        counted: header.counted,
        results: omitUndefined(prices.map((result) => ({ ...result, pair: undefined, status: undefined }))),
      });
      assert.deepEqual(
        [...(reveals ?? [])].map(([index, { codes, closed }]) => [
          index,
          Array.from(codes, (code) => (code === 0 ? null : formatPriceCode(code))),
          closed,
        ]),
        transcript.reveals.map(({ member_index, prices, closed = "" }) => [member_index, prices, closed]),
      );
      for (let length = 0; length < buffer.byteLength; length++)
        assert.throws(() => decodeFrames(buffer.slice(0, length), true), RangeError);
    }
  });
}
