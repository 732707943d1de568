// Decodes the API's binary frames, which are a sixth of the size of JSON and cost the node no formatting.

/**
 * @typedef {{price: string, low: string, high: string, countedWeight: number} | undefined} Result Undefined for no_price.
 * @typedef {object} Round
 * @property {number} round
 * @property {number} previousRound
 * @property {number} timestampMs
 * @property {string} committeeHash
 * @property {number} activationRound
 * @property {string} sealed Hex bitmap.
 * @property {string} counted Hex bitmap.
 * @property {Result[]} results
 * @typedef {Map<number, Uint32Array>} Reveals The price codes of each counted member, by member index.
 */

const HASH_SIZE = 32;
const COMMIT_SIZE = 106;
const SIGNATURE_SIZE = 48;
const FRAME_ROUND = 1;
const FRAME_TRANSCRIPT = 2;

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

  /** @param {number} expectedKind @returns {boolean} Whether the frame has a payload. */
  readFrameHeader(expectedKind) {
    const kind = this.readU8();
    if (kind !== expectedKind) throw new Error(`frame kind is ${kind}, expected ${expectedKind}`);
    if (this.readU32() === 0) return false;
    const version = this.readU16();
    if (version !== 1) throw new Error(`format version is ${version}, expected 1`);
    return true;
  }
}

/** @param {number} code A non-zero price code. @returns {string} Its exact decimal text. */
export function formatPriceCode(code) {
  const digits = String(10_000_000 + ((code - 1) % 90_000_000));
  const integerLength = Math.floor((code - 1) / 90_000_000) - 17;
  const integer = integerLength > 0 ? digits.slice(0, integerLength).padEnd(integerLength, "0") : "0";
  const fraction = ("0".repeat(Math.max(0, -integerLength)) + digits.slice(Math.max(0, integerLength))).replace(/0+$/, "");
  return fraction === "" ? integer : `${integer}.${fraction}`;
}

/** @param {string} bitmap Hex. @param {number} index */
export function hasMember(bitmap, index) {
  const offset = 2 * (index >> 3);
  return ((parseInt(bitmap.slice(offset, offset + 2), 16) >> (index % 8)) & 1) === 1;
}

/** @param {Reader} reader @returns {Round} */
function readRound(reader) {
  reader.readFrameHeader(FRAME_ROUND);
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
  reader.skipBytes(HASH_SIZE + 1 + 4 + SIGNATURE_SIZE); // results_root, and the certificate up to its signers
  reader.skipBytes(reader.readU16());

  const results = Array.from({ length: reader.readU16() }, () => {
    const price = reader.readU32();
    const low = reader.readU32();
    const high = reader.readU32();
    const countedWeight = reader.readU64();
    if (price === 0) return undefined;
    return { price: formatPriceCode(price), low: formatPriceCode(low), high: formatPriceCode(high), countedWeight };
  });
  return { round, previousRound, timestampMs, committeeHash, activationRound, sealed, counted, results };
}

/** @param {Reader} reader @returns {Reveals | undefined} Undefined if the node lacks the transcript. */
function readReveals(reader) {
  if (!reader.readFrameHeader(FRAME_TRANSCRIPT)) return undefined;
  reader.skipBytes(8 + HASH_SIZE + 8); // The seal's height, parent_hash and round
  reader.skipBytes(reader.readU16() * COMMIT_SIZE);
  /** @type {Reveals} */
  const reveals = new Map();
  for (let count = reader.readU16(); count > 0; count--) {
    const memberIndex = reader.readU16();
    reader.skipBytes(HASH_SIZE + 8); // salt, sampled_at_ms
    reader.skipBytes(reader.readU16() * HASH_SIZE); // approvals
    reveals.set(memberIndex, Uint32Array.from({ length: reader.readU16() }, reader.readU32));
  }
  return reveals;
}

/** @param {ArrayBuffer} buffer A round frame, and a transcript frame if `hasTranscript`. @param {boolean} hasTranscript */
export function decodeFrames(buffer, hasTranscript) {
  const reader = new Reader(buffer);
  return { ...readRound(reader), reveals: hasTranscript ? readReveals(reader) : undefined };
}
