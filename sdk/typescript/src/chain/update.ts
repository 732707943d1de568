// Encodes the argument of a PriceVerifier's updatePrices, as docs/guides/contracts.md specifies it.
import { numberToBytesBE } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import { NotListedError } from "../util/errors.js";
import { decompressSignature, encodeKeyY } from "./bls.js";
import { type Committee, encodeWeightedKey } from "./committee.js";
import { encodeU16, encodeU32, encodeU64, encodeU8, hashKeccak } from "./encoding.js";
import { encodeSummary, VOTE_KINDS } from "./header.js";
import { encodeGroups, GROUP_LEAF_GETTERS, GROUP_SIZE, WORD_LENGTH } from "./results.js";
import type { Round } from "./schema.js";
import { computeRoot } from "./tree.js";

/** Proves the results of some pairs in one round to a PriceVerifier. */
export interface Update {
  round: number;
  /** `provePriceAfter` accepts a time above `previousTimestampMs`, up to this. */
  timestampMs: number;
  previousTimestampMs: number;
  /** The permanent ID of each requested pair, in the same order. */
  pairIds: number[];
  /** The argument of `updatePrices`, `provePrice` and `provePriceAfter`. */
  update: `0x${string}`;
  /** The whole input of a transaction that calls `updatePrices`. */
  calldata: `0x${string}`;
}

/** Returns a contract's multiproof for one or more increasing `positions`: a subtree without any follows the other's proof. */
function listSiblings(leaves: Uint8Array[], positions: number[]): Uint8Array[] {
  if (leaves.length === 1) return [];
  const leftCount = 2 ** Math.ceil(Math.log2(leaves.length) - 1);
  const [left, right] = [leaves.slice(0, leftCount), leaves.slice(leftCount)];
  const leftPositions = positions.filter((position) => position < leftCount);
  const rightPositions = positions.slice(leftPositions.length).map((position) => position - leftCount);
  if (rightPositions.length === 0) return [...listSiblings(left, leftPositions), computeRoot(right, hashKeccak)];
  if (leftPositions.length === 0) return [...listSiblings(right, rightPositions), computeRoot(left, hashKeccak)];
  return [...listSiblings(left, leftPositions), ...listSiblings(right, rightPositions)];
}

function encodeNonSigners({ members }: Committee, signers: Uint8Array): Uint8Array {
  const nonSigners = [...members.entries()].filter(([index]) => (((signers[index >> 3] ?? 0) >> (index % 8)) & 1) === 0);
  if (nonSigners.length === 0) return new Uint8Array();
  const leaves = members.map((member) => hashKeccak(encodeWeightedKey(member)));
  const indexes = nonSigners.map(([index]) => index);
  return concatBytes(
    ...nonSigners.flatMap(([, member]) => [encodeWeightedKey(member), encodeKeyY(member.bls_public_key)]),
    ...listSiblings(leaves, indexes),
  );
}

function encodeCertificate(round: Round, committee: Committee, includeKeys: boolean): Uint8Array {
  const { kind, view, signature, signers } = round.certificate;
  if (kind === "restart") throw new RangeError(`round ${round.round} has only the certificate of a restart`);
  return concatBytes(
    encodeU64(round.incarnation),
    encodeU64(round.height),
    encodeU8(VOTE_KINDS[kind]),
    encodeU32(view),
    decompressSignature(signature),
    hexToBytes(signers),
    includeKeys ? encodeNonSigners(committee, hexToBytes(signers)) : new Uint8Array(),
  );
}

function encodePriceProof(round: Round, committee: Committee, pairIds: number[]): Uint8Array {
  const groups = encodeGroups(round.prices, committee);
  const [words = [], detailLeaves = []] = GROUP_LEAF_GETTERS.map((getLeaf) => groups.map(getLeaf));
  const requested = new Set(pairIds.map((id) => Math.floor(id / GROUP_SIZE)));
  const entries = [...words.entries()].filter(([position]) => requested.has(position));
  const positions = entries.map(([position]) => position);
  // For over half of the groups, all other words are cheaper to hash than a multiproof.
  const isComplete = 2 * requested.size > words.length;
  return concatBytes(
    encodeU16(words.length),
    encodeU16(requested.size),
    computeRoot(detailLeaves, hashKeccak),
    ...entries.flatMap(([position, word]) => [encodeU16(position), word]),
    ...(isComplete ? words.filter((_, position) => !requested.has(position)) : listSiblings(words, positions)),
  );
}

function encodeCall(update: Uint8Array): Uint8Array {
  const selector = hashKeccak(utf8ToBytes("updatePrices(bytes)")).subarray(0, 4);
  const offsetAndLength = [WORD_LENGTH, update.length].map((value) => numberToBytesBE(value, WORD_LENGTH));
  return concatBytes(selector, ...offsetAndLength, update, new Uint8Array(-update.length & (WORD_LENGTH - 1)));
}

/** Takes a whole round of `committee`, and one or more canonical pair names. */
export function encodeUpdate(round: Round, committee: Committee, pairs: string[], includeKeys: boolean): Update {
  if (round.format_version === 1 || committee.version === 1)
    throw new RangeError(`round ${round.round} precedes the first handover in format 2, and contracts verify only later ones`);
  const pairIds = pairs.map((pair) => {
    const id = committee.findPairId(pair);
    if (id === undefined) throw new NotListedError(pair, round.round);
    return id;
  });
  const certificate = encodeCertificate(round, committee, includeKeys);
  const proof = encodePriceProof(round, committee, pairIds);
  const update = concatBytes(encodeSummary(round), encodeU32(certificate.length), certificate, proof);
  return {
    round: round.round,
    timestampMs: round.timestamp_ms,
    previousTimestampMs: round.previous_timestamp_ms,
    pairIds,
    update: `0x${bytesToHex(update)}`,
    calldata: `0x${bytesToHex(encodeCall(update))}`,
  };
}
