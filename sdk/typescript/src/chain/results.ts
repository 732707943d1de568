import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Committee } from "./committee.js";
import { encodeText, encodeU32, encodeU64, hashBytes } from "./encoding.js";
import { UnverifiableError } from "../util/errors.js";
import { parsePriceCode } from "./price.js";
import type { Result, Round } from "./schema.js";

const LEAF_PREFIX = Uint8Array.of(0);
const NODE_PREFIX = Uint8Array.of(1);
const NO_PRICE_ENCODING = new Uint8Array(20);

/** Hashes a result, and rejects a `status` that contradicts its other fields. */
function hashLeaf({ pair, status, price, low, high, counted_weight }: Result): Uint8Array {
  if (status === "priced" && price !== undefined && low !== undefined && high !== undefined && counted_weight !== undefined) {
    const codes = [price, low, high].map((text) => encodeU32(parsePriceCode(text)));
    return hashBytes(LEAF_PREFIX, encodeText(pair), ...codes, encodeU64(counted_weight));
  }
  if (status === "no_price" && (price ?? low ?? high ?? counted_weight) === undefined) {
    return hashBytes(LEAF_PREFIX, encodeText(pair), NO_PRICE_ENCODING);
  }
  throw new UnverifiableError(`result of listed pair ${pair} has status ${status}, which contradicts its fields`);
}

/** Computes the RFC 6962 root of a non-empty list of results. */
export function computeResultsRoot(results: Result[]): string {
  let level = results.map(hashLeaf);
  while (level.length > 1) {
    level = level.flatMap((left, index, nodes) => {
      if (index % 2 === 1) return [];
      const right = nodes[index + 1];
      return right === undefined ? left : hashBytes(NODE_PREFIX, left, right);
    });
  }
  return level.map(bytesToHex).join("");
}

function computePathRoot(result: Result, pairIndex: number, pairCount: number): string {
  const siblings = (result.merkle_path ?? []).map(hexToBytes);
  let hash = hashLeaf(result);
  for (let index = pairIndex, width = pairCount; width > 1; index >>= 1, width = Math.ceil(width / 2)) {
    if ((index ^ 1) >= width) continue;
    const sibling = siblings.shift();
    if (sibling === undefined) throw new UnverifiableError(`merkle_path of pair ${result.pair} is too short`);
    hash = index % 2 === 0 ? hashBytes(NODE_PREFIX, hash, sibling) : hashBytes(NODE_PREFIX, sibling, hash);
  }
  if (siblings.length > 0) throw new UnverifiableError(`merkle_path of pair ${result.pair} is too long`);
  return bytesToHex(hash);
}

/** Verifies `round.prices` against `results_root`: the whole tree, or one path for each of `requestedPairs`. */
export function verifyResults(round: Round, committee: Committee, requestedPairs: string[] | undefined): void {
  const expectedPairs = requestedPairs ?? committee.pairs;
  if (round.prices.length !== expectedPairs.length) {
    throw new UnverifiableError(`round ${round.round} has ${round.prices.length} results, expected ${expectedPairs.length}`);
  }
  const checkRoot = (root: string) => {
    if (root !== round.results_root) throw new UnverifiableError(`results of round ${round.round} do not match its results_root`);
  };
  for (const [index, result] of round.prices.entries()) {
    if (result.pair !== expectedPairs[index]) {
      throw new UnverifiableError(`result ${index} is for pair ${result.pair}, expected ${String(expectedPairs[index])}`);
    }
    if (requestedPairs === undefined) continue;
    const pairIndex = committee.pairIndexes.get(result.pair);
    if (pairIndex !== undefined) {
      checkRoot(computePathRoot(result, pairIndex, committee.pairs.length));
    } else if (result.status !== "delisted" && result.status !== "unknown_pair") {
      throw new UnverifiableError(`round ${round.round} has a result for unlisted pair ${result.pair}`);
    }
  }
  if (requestedPairs === undefined) checkRoot(computeResultsRoot(round.prices));
}
