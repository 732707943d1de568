import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, createView, hexToBytes } from "@noble/hashes/utils.js";
import { UnverifiableError } from "../util/errors.js";
import { encodeBounds } from "./bounds.js";
import type { Committee } from "./committee.js";
import { PRICED_STATUS } from "./compact.js";
import { encodeText, encodeU16, hashKeccak } from "./encoding.js";
import { parsePriceCode } from "./price.js";
import { type PairResult, REASONS, type Round } from "./schema.js";
import { computeRoot, followPath, hashLeaf, hashNode } from "./tree.js";

export const GROUP_SIZE = 4;
export const WORD_LENGTH = 32;
/** A price word and two detail words. */
export const GROUP_LENGTH = 3 * WORD_LENGTH;
const QUOTE_LENGTH = 7;
const DETAILS_LENGTH = 16;

/** Rejects a result with a field that its hashed bytes do not determine. */
function checkFields(result: PairResult, formatVersion: number): void {
  const { status, price, low, high, counted_weight: weight, estimate, reason, last_priced_round: lastPricedRound } = result;
  const isPriced = status === "priced";
  const hasFirmFields = isPriced
    ? price !== undefined && low !== undefined && high !== undefined && weight !== undefined
    : status === "no_price" && (price ?? low ?? high ?? weight) === undefined;
  const hasEstimateFields =
    estimate !== undefined || (result.lower_bound ?? result.upper_bound ?? result.evidence_age_ms) === undefined;
  const hasReasonFields =
    isPriced || formatVersion === 1
      ? (reason ?? lastPricedRound) === undefined && estimate === (formatVersion === 1 ? undefined : price)
      : reason !== undefined && (reason === "too_uncertain") === (estimate !== undefined);
  if (!hasFirmFields || !hasEstimateFields || !hasReasonFields)
    throw new UnverifiableError(`result of listed pair ${result.pair} has status ${status}, which contradicts its fields`);
}

const encodePrice = (text: string | undefined) => (text === undefined ? 0 : parsePriceCode(text));

/** Both formats end a result with these 16 bytes. */
function writeDetails(view: DataView, offset: number, result: PairResult): void {
  view.setUint32(offset, encodePrice(result.low));
  view.setUint32(offset + 4, encodePrice(result.high));
  view.setBigUint64(offset + 8, BigInt(result.counted_weight ?? result.last_priced_round ?? 0));
}

export function hashFormat1Leaf(result: PairResult): Uint8Array {
  checkFields(result, 1);
  const bytes = new Uint8Array(4 + DETAILS_LENGTH);
  const view = createView(bytes);
  view.setUint32(0, encodePrice(result.price));
  writeDetails(view, 4, result);
  return hashLeaf(encodeText(result.pair), bytes);
}

type ByteRange = [start: number, end: number];

/** Returns where the group of `pairId` holds its quote, its status and its details. */
export function locateResult(pairId: number): [ByteRange, ByteRange, ByteRange] {
  const slot = pairId % GROUP_SIZE;
  const [statusOffset, detailsOffset] = [GROUP_SIZE * QUOTE_LENGTH + slot, WORD_LENGTH + slot * DETAILS_LENGTH];
  return [
    [slot * QUOTE_LENGTH, (slot + 1) * QUOTE_LENGTH],
    [statusOffset, statusOffset + 1],
    [detailsOffset, detailsOffset + DETAILS_LENGTH],
  ];
}

/** Writes `result` into the slot of `pairId`, in a `view` of consecutive groups. */
function writeResult(view: DataView, pairId: number, result: PairResult): void {
  const { estimate, reason } = result;
  checkFields(result, 2);
  const [[quoteStart], [statusStart], [detailsStart]] = locateResult(pairId);
  const groupOffset = Math.floor(pairId / GROUP_SIZE) * GROUP_LENGTH;
  const quoteOffset = groupOffset + quoteStart;
  view.setUint32(quoteOffset, encodePrice(estimate));
  const boundCodes = estimate === undefined ? [0, 0, 0] : encodeBounds(estimate, result);
  for (const [index, code] of boundCodes.entries()) view.setUint8(quoteOffset + 4 + index, code);
  const status = reason === undefined ? PRICED_STATUS : REASONS.indexOf(reason) + 1;
  view.setUint8(groupOffset + statusStart, status);
  writeDetails(view, groupOffset + detailsStart, result);
}

/** Returns the groups of all `results` of `committee`. */
export function encodeGroups(results: PairResult[], committee: Committee): Uint8Array[] {
  const groupCount = Math.ceil(committee.pairIdCount / GROUP_SIZE);
  const bytes = new Uint8Array(groupCount * GROUP_LENGTH);
  const view = createView(bytes);
  for (const result of results) writeResult(view, committee.findPairId(result.pair) as number, result);
  return Array.from({ length: groupCount }, (_, index) => bytes.subarray(index * GROUP_LENGTH, (index + 1) * GROUP_LENGTH));
}

export const encodeCountWord = (groupCount: number) => concatBytes(new Uint8Array(WORD_LENGTH - 2), encodeU16(groupCount));

/** They return the leaf of a group in the price tree and in the detail tree. */
export const GROUP_LEAF_GETTERS = [
  (group: Uint8Array) => group.subarray(0, WORD_LENGTH),
  (group: Uint8Array) => hashKeccak(group.subarray(WORD_LENGTH)),
];

/** Takes one result for each pair of `committee`, in its order. */
export function computeResultsRoot(results: PairResult[], committee: Committee, formatVersion: number): string {
  if (formatVersion === 1) return bytesToHex(computeRoot(results.map(hashFormat1Leaf), hashNode));
  return computeGroupsRoot(encodeGroups(results, committee));
}

/** Returns the results_root of format 2 over all `groups`. */
export function computeGroupsRoot(groups: Uint8Array[]): string {
  const roots = GROUP_LEAF_GETTERS.map((getLeaf) => computeRoot(groups.map(getLeaf), hashKeccak));
  return bytesToHex(hashKeccak(encodeCountWord(groups.length), ...roots));
}

/** Reports whether the `merkle_path` of a format 2 `result` leads to `root` from the slot of `pairId`. */
function hasPathById(result: PairResult, pairId: number, root: string): boolean {
  const [countWord, ...words] = (result.merkle_path ?? []).map(hexToBytes);
  const group = concatBytes(...words.splice(0, GROUP_LENGTH / WORD_LENGTH));
  if (countWord === undefined || group.length < GROUP_LENGTH)
    throw new UnverifiableError(`merkle_path of pair ${result.pair} is too short`);
  const claimedGroup = group.slice();
  writeResult(createView(claimedGroup), pairId % GROUP_SIZE, result);
  const groupCount = createView(countWord).getUint16(WORD_LENGTH - 2);
  const roots = GROUP_LEAF_GETTERS.map((getLeaf, treeIndex) => {
    const path = words.filter((_, index) => index % 2 === treeIndex);
    return followPath(getLeaf(group), Math.floor(pairId / GROUP_SIZE), groupCount, path, hashKeccak).root;
  });
  return equalBytes(claimedGroup, group) && bytesToHex(hashKeccak(countWord, ...roots)) === root;
}

/** Reports whether the `merkle_path` of a format 1 `result` leads to `root`. Its leaf names the pair, so the position needs no trust. */
function hasPathByIndex(result: PairResult, pairIndex: number, pairCount: number, root: string): boolean {
  const path = (result.merkle_path ?? []).map(hexToBytes);
  return bytesToHex(followPath(hashFormat1Leaf(result), pairIndex, pairCount, path, hashNode).root) === root;
}

export const claimsUnlisted = ({ status }: PairResult) => status === "delisted" || status === "unknown_pair";

function checkPairs({ round, prices }: Round, expectedPairs: string[]): void {
  if (prices.length !== expectedPairs.length)
    throw new UnverifiableError(`round ${round} has ${prices.length} results, expected ${expectedPairs.length}`);
  for (const [index, { pair }] of prices.entries())
    if (pair !== expectedPairs[index])
      throw new UnverifiableError(`result ${index} is for pair ${pair}, expected ${String(expectedPairs[index])}`);
}

/** Verifies `round.prices` against `results_root`: the whole tree, or one path for each of `requestedPairs`. */
export function verifyResults(round: Round, committee: Committee, requestedPairs: string[] | undefined): void {
  const { format_version: formatVersion, results_root: root, prices } = round;
  checkPairs(round, requestedPairs ?? committee.pairs);
  const isProven = (result: PairResult) => {
    const pairIndex = committee.pairIndexes.get(result.pair);
    if (pairIndex === undefined) return claimsUnlisted(result);
    if (formatVersion === 1) return hasPathByIndex(result, pairIndex, committee.pairs.length, root);
    return hasPathById(result, committee.findPairId(result.pair) as number, root);
  };
  if (requestedPairs === undefined ? computeResultsRoot(prices, committee, formatVersion) !== root : !prices.every(isProven))
    throw new UnverifiableError(`results of round ${round.round} do not match its results_root`);
}

/** Reports whether the paths prove each of `requestedPairs`, by the IDs of a `laterCommittee`. Only the round's own proves an unlisted pair. */
export function verifyResultsWithoutCommittee(round: Round, laterCommittee: Committee, requestedPairs: string[]): boolean {
  checkPairs(round, requestedPairs);
  return round.prices.every((result) => {
    if (claimsUnlisted(result)) return false;
    const { pair_index: pairIndex = 0, pair_count: pairCount } = result;
    if (round.format_version === 1)
      return pairCount !== undefined && hasPathByIndex(result, pairIndex, pairCount, round.results_root);
    const pairId = laterCommittee.findPairId(result.pair);
    return pairId !== undefined && hasPathById(result, pairId, round.results_root);
  });
}
