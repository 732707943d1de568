import { numberToBytesBE } from "@noble/curves/utils.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { keccak_256 } from "@noble/hashes/sha3.js";
import { concatBytes, utf8ToBytes } from "@noble/hashes/utils.js";

export const ZERO_HASH = "00".repeat(32);

export const encodeU8 = (value: number) => numberToBytesBE(value, 1);
export const encodeU16 = (value: number) => numberToBytesBE(value, 2);
export const encodeU32 = (value: number) => numberToBytesBE(value, 4);
/** Also encodes the i64 fields, which the schemas restrict to non-negative values. */
export const encodeU64 = (value: number | bigint) => numberToBytesBE(value, 8);
export const encodeBytes = (bytes: Uint8Array) => concatBytes(encodeU16(bytes.length), bytes);
export const encodeText = (text: string) => encodeBytes(utf8ToBytes(text));
export const encodeList = (items: Uint8Array[]) => concatBytes(encodeU16(items.length), ...items);
export const encodeTag = (version: number, domain: string) => encodeText(`pico-oracle/v${version}/${domain}`);
export const hashBytes = (...parts: Uint8Array[]): Uint8Array => sha256(concatBytes(...parts));
export const hashKeccak = (...parts: Uint8Array[]): Uint8Array => keccak_256(concatBytes(...parts));
