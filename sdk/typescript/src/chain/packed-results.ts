// Verifies and decodes the results that a compact stream sends as bytes.
import { bytesToHex, concatBytes, createView } from "@noble/hashes/utils.js";
import { UnverifiableError } from "../util/errors.js";
import { decodeBounds } from "./bounds.js";
import type { Committee } from "./committee.js";
import { OFFSETS, PRICED_STATUS, RESULT_LENGTH } from "./compact.js";
import { hashKeccak } from "./encoding.js";
import { formatPriceCode } from "./price.js";
import { computeGroupsRoot, GROUP_LEAF_GETTERS, GROUP_LENGTH, GROUP_SIZE, locateResult, WORD_LENGTH } from "./results.js";
import { type Header, type PackedResults, type PairResult, type Pairs, REASONS } from "./schema.js";

/** Takes a certified canonical encoding. */
function decodeResult(pair: string, encoding: Uint8Array): PairResult {
  const view = createView(encoding);
  const [estimateCode, status] = [view.getUint32(OFFSETS.estimate), view.getUint8(OFFSETS.status)];
  const detail = Number(view.getBigUint64(OFFSETS.detail));
  const result: PairResult = { pair, status: status === PRICED_STATUS ? "priced" : "no_price" };
  if (estimateCode !== 0) {
    result.estimate = formatPriceCode(estimateCode);
    Object.assign(result, decodeBounds(estimateCode, encoding.subarray(OFFSETS.lower)));
  }
  if (status === PRICED_STATUS && estimateCode !== 0) {
    result.price = result.estimate;
    result.low = formatPriceCode(view.getUint32(OFFSETS.low));
    result.high = formatPriceCode(view.getUint32(OFFSETS.high));
    result.counted_weight = detail;
    return result;
  }
  result.reason = REASONS[status - 1];
  if (result.reason === undefined) throw new UnverifiableError(`result of listed pair ${pair} has status byte ${status}`);
  if (detail !== 0) result.last_priced_round = detail;
  return result;
}

/** `root` is the results_root that the packed bytes give, and `getEncoding` returns their result of a listed pair. */
interface Unpacked {
  root: string;
  getEncoding: (pair: string) => Uint8Array;
}

function unpackAllResults(bytes: Uint8Array, committee: Committee): Unpacked {
  if (bytes.length !== committee.pairs.length * RESULT_LENGTH)
    throw new UnverifiableError(`event has ${bytes.length / RESULT_LENGTH} results, expected ${committee.pairs.length}`);
  const groups = Array.from({ length: Math.ceil(committee.pairIdCount / GROUP_SIZE) }, () => new Uint8Array(GROUP_LENGTH));
  let offset = 0;
  for (const pair of committee.pairs) {
    const pairId = committee.findPairId(pair) as number;
    const group = groups[Math.floor(pairId / GROUP_SIZE)] as Uint8Array;
    for (const [start, end] of locateResult(pairId))
      for (let index = start; index < end; index++) group[index] = bytes[offset++] ?? 0;
  }
  const getEncoding = (pair: string) => bytes.subarray((committee.pairIndexes.get(pair) as number) * RESULT_LENGTH);
  return { root: computeGroupsRoot(groups), getEncoding };
}

/** The nodes at one position of the price tree and the detail tree. */
type Level = Map<number, Uint8Array[]>;

function unpackMultiproof(proof: Uint8Array, committee: Committee, listedPairs: string[]): Unpacked {
  let offset = 0;
  const readBytes = (length: number) => {
    if (offset + length > proof.length) throw new UnverifiableError("the multiproof is too short");
    return proof.subarray(offset, (offset += length));
  };
  const getPosition = (pair: string) => Math.floor((committee.findPairId(pair) as number) / GROUP_SIZE);
  const countWord = readBytes(WORD_LENGTH);
  const groupCount = createView(countWord).getUint16(WORD_LENGTH - 2);
  const positions = [...new Set(listedPairs.map(getPosition))].sort((left, right) => left - right);
  if ((positions.at(-1) ?? Infinity) >= groupCount)
    throw new UnverifiableError(`the multiproof has ${groupCount} groups, which do not include every requested pair`);
  const groups = new Map(positions.map((position) => [position, readBytes(GROUP_LENGTH)]));

  let level: Level = new Map(
    [...groups].map(([position, group]) => [position, GROUP_LEAF_GETTERS.map((getLeaf) => getLeaf(group))]),
  );
  for (let width = groupCount; width > 1; width = Math.ceil(width / 2)) {
    const parents: Level = new Map();
    for (const [position, nodes] of level) {
      if (parents.has(position >> 1)) continue;
      const hashParent = (node: Uint8Array, treeIndex: number) => {
        const sibling = level.get(position ^ 1)?.[treeIndex] ?? readBytes(WORD_LENGTH);
        return position % 2 === 0 ? hashKeccak(node, sibling) : hashKeccak(sibling, node);
      };
      parents.set(position >> 1, (position ^ 1) < width ? nodes.map(hashParent) : nodes);
    }
    level = parents;
  }
  if (offset !== proof.length) throw new UnverifiableError("the multiproof is too long");
  const getEncoding = (pair: string) => {
    const group = groups.get(getPosition(pair)) as Uint8Array;
    return concatBytes(...locateResult(committee.findPairId(pair) as number).map(([start, end]) => group.subarray(start, end)));
  };
  return { root: bytesToHex(hashKeccak(countWord, ...(level.get(0) ?? []))), getEncoding };
}

/** Returns the results of the listed ones of `pairs`, or else of all pairs, if `packed` matches the results_root of `header`. */
export function verifyPackedResults(header: Header, packed: PackedResults, committee: Committee, pairs: Pairs): PairResult[] {
  const listedPairs = pairs?.filter((pair) => committee.pairIndexes.has(pair)) ?? committee.pairs;
  const { root, getEncoding } =
    packed.kind === "compact"
      ? unpackAllResults(packed.bytes, committee)
      : unpackMultiproof(packed.bytes, committee, listedPairs);
  if (header.format_version === 1 || root !== header.results_root)
    throw new UnverifiableError(`results of round ${header.round} do not match its results_root`);
  return listedPairs.map((pair) => decodeResult(pair, getEncoding(pair)));
}
