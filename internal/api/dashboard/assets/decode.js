// Decodes the API's binary frames, which are a sixth of the size of JSON and cost the node no formatting.

import { decodeQuote, formatPriceCode } from "./codes.js";

/**
 * @typedef {"price" | "low" | "high" | "estimate" | "lower_bound" | "upper_bound"} PriceField
 * @typedef {"counted_weight" | "evidence_age_ms" | "last_priced_round"} IntegerField
 * @typedef {{[Field in PriceField]?: string | undefined} & {[Field in IntegerField]?: number | undefined}} Amounts
 * @typedef {Amounts & {reason?: (typeof REASONS)[number] | undefined}} Result It has the fields of the JSON API.
 * @typedef {object} Round
 * @property {number} round
 * @property {number} previousRound
 * @property {number} lastUnknownRound A gap before this round is unknown up to that number, and skipped after it.
 * @property {boolean} isCertified False for a restart's base without its own certificate, whose results prove nothing.
 * @property {number} timestampMs
 * @property {string} committeeHash
 * @property {number} activationRound
 * @property {string} sealed Hex bitmap.
 * @property {string} counted Hex bitmap.
 * @property {Result[]} results
 * @typedef {{codes: Uint32Array, closed: string}} Report The code of each pair's estimate, and a hex bitmap of the closed markets.
 * @typedef {Map<number, Report>} Reveals The report of each counted member, by member index.
 */

const HASH_SIZE = 32;
const COMMIT_SIZE = 106;
const SIGNATURE_SIZE = 48;
const FRAME_ROUND = 1;
const FRAME_TRANSCRIPT = 2;
const BOUNDS_SIZE = 3;
const CERTIFICATE_RESTART = 4;
const STATUS_PRICED = 128;
/** In the order of their status codes, from 1. */
const REASONS = /** @type {const} */ (["market_closed", "no_sources", "too_uncertain", "too_few_reveals"]);

class Reader {
  #view;
  #offset = 0;

  /** @param {ArrayBuffer} buffer */
  constructor(buffer) {
    this.#view = new DataView(buffer);
  }

  /** @param {number} byteCount @returns {number} The offset before the skip. */
  skipBytes(byteCount) {
    this.#offset += byteCount;
    return this.#offset - byteCount;
  }

  readU8 = () => this.#view.getUint8(this.skipBytes(1));
  readU16 = () => this.#view.getUint16(this.skipBytes(2));
  readU32 = () => this.#view.getUint32(this.skipBytes(4));
  readU64 = () => Number(this.#view.getBigUint64(this.skipBytes(8)));

  /** @param {number} byteCount */
  readHex(byteCount) {
    return Array.from({ length: byteCount }, () => this.readU8().toString(16).padStart(2, "0")).join("");
  }

  /** @param {number} expectedKind @returns {number} The format version of the payload, or 0 if it is empty. */
  readFrameHeader(expectedKind) {
    const kind = this.readU8();
    if (kind !== expectedKind) throw new Error(`frame kind is ${kind}, expected ${expectedKind}`);
    if (this.readU32() === 0) return 0;
    const version = this.readU16();
    if (version !== 1 && version !== 2) throw new Error(`format version is ${version}, expected 1 or 2`);
    return version;
  }
}

/** @param {string} bitmap Hex. @param {number} index */
export function hasIndex(bitmap, index) {
  const offset = 2 * (index >> 3);
  return ((parseInt(bitmap.slice(offset, offset + 2), 16) >> (index % 8)) & 1) === 1;
}

/** @param {Reader} reader @returns {Result} */
function readDetails(reader) {
  return { low: formatPriceCode(reader.readU32()), high: formatPriceCode(reader.readU32()), counted_weight: reader.readU64() };
}

/** @param {Reader} reader @returns {Result} */
function readFormat1Result(reader) {
  const code = reader.readU32();
  const details = readDetails(reader);
  return code === 0 ? {} : { price: formatPriceCode(code), ...details };
}

/** @param {Reader} reader @returns {Result} */
function readResult(reader) {
  const code = reader.readU32();
  const boundsCodes = /** @type {const} */ ([reader.readU8(), reader.readU8(), reader.readU8()]);
  const quote = code === 0 ? undefined : decodeQuote(code, ...boundsCodes);
  const status = reader.readU8();
  if (status === STATUS_PRICED) return { ...quote, price: quote?.estimate, ...readDetails(reader) };
  reader.skipBytes(8); // low, high
  return { ...quote, reason: REASONS[status - 1], last_priced_round: reader.readU64() || undefined };
}

/** @param {Reader} reader @returns {Round} */
function readRound(reader) {
  const isFormat1 = reader.readFrameHeader(FRAME_ROUND) === 1;
  reader.skipBytes(HASH_SIZE + 8); // network_id, height
  const round = reader.readU64();
  const previousRound = reader.readU64();
  reader.skipBytes(HASH_SIZE); // previous_hash
  const timestampMs = reader.readU64();
  const committeeHash = reader.readHex(HASH_SIZE);
  reader.skipBytes(2 * HASH_SIZE); // next_committee_hash, pending_committee_hash
  const activationRound = reader.readU64();
  reader.skipBytes(HASH_SIZE); // seal_hash
  const sealed = reader.readHex(reader.readU16());
  const counted = reader.readHex(reader.readU16());
  reader.skipBytes(reader.readU16()); // suspected
  reader.skipBytes(HASH_SIZE); // results_root
  const lastUnknownRound = isFormat1 ? 0 : Math.max(0, reader.readU64() - 1); // incarnation
  reader.skipBytes(isFormat1 ? 0 : 8 + HASH_SIZE); // previous_timestamp_ms, history_root

  const isCertified = reader.readU8() !== CERTIFICATE_RESTART;
  reader.skipBytes(4 + SIGNATURE_SIZE); // view, signature
  reader.skipBytes(reader.readU16() + (isCertified ? 0 : 8)); // signers, incarnation

  const results = Array.from({ length: reader.readU16() }, () => (isFormat1 ? readFormat1Result : readResult)(reader));
  if (!isFormat1) reader.skipBytes(reader.readU16() * HASH_SIZE); // history_frontier
  return {
    round,
    previousRound,
    lastUnknownRound,
    isCertified,
    timestampMs,
    committeeHash,
    activationRound,
    sealed,
    counted,
    results,
  };
}

/** @param {Reader} reader @returns {Reveals | undefined} Undefined if the node lacks the transcript. */
function readReveals(reader) {
  const version = reader.readFrameHeader(FRAME_TRANSCRIPT);
  if (version === 0) return undefined;
  reader.skipBytes(8 + (version === 1 ? HASH_SIZE : 8) + 8); // The seal's height, parent_hash or incarnation, and round
  reader.skipBytes(reader.readU16() * COMMIT_SIZE);
  /** @type {Reveals} */
  const reveals = new Map();
  for (let count = reader.readU16(); count > 0; count--) {
    const memberIndex = reader.readU16();
    reader.skipBytes(HASH_SIZE + 8); // salt, sampled_at_ms
    reader.skipBytes(reader.readU16() * HASH_SIZE); // approvals
    const codes = Uint32Array.from({ length: reader.readU16() }, reader.readU32);
    reader.skipBytes(version === 1 ? 0 : codes.length * BOUNDS_SIZE);
    reveals.set(memberIndex, { codes, closed: reader.readHex(version === 1 ? 0 : Math.ceil(codes.length / 8)) });
  }
  return reveals;
}

/** @param {ArrayBuffer} buffer A round frame, and a transcript frame if `hasTranscript`. @param {boolean} hasTranscript */
export function decodeFrames(buffer, hasTranscript) {
  const reader = new Reader(buffer);
  return { ...readRound(reader), reveals: hasTranscript ? readReveals(reader) : undefined };
}
