// The proofs of the mock node, by the recursive definitions of RFC 6962.
import assert from "node:assert/strict";
import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import type { Committee } from "../../src/chain/committee.js";
import { hashKeccak } from "../../src/chain/encoding.js";
import { hashHeader } from "../../src/chain/header.js";
import { getParentLeaf } from "../../src/chain/history.js";
import {
  computeResultsRoot,
  encodeCountWord,
  encodeGroups,
  GROUP_LEAF_GETTERS,
  hashFormat1Leaf,
} from "../../src/chain/results.js";
import type { Header, HistoryProof, HistoryWindow, PairResult } from "../../src/chain/schema.js";
import { computeRoot, hashNode } from "../../src/chain/tree.js";

/** The headers of all branches, by hash. */
const headers = new Map<string, Header>();
/** The signed results, by their committee's hash and their root. */
const resultSets = new Map<string, { results: PairResult[]; committee: Committee }>();

export const addHeader = (header: Header) => headers.set(hashHeader(header), header);

/** Returns the root of `results`. */
export function addResults(results: PairResult[], committee: Committee, formatVersion: number): string {
  const root = computeResultsRoot(results, committee, formatVersion);
  resultSets.set(committee.hash + root, { results, committee });
  return root;
}

export const findResult = (header: Header, pair: string) =>
  resultSets.get(header.committee_hash + header.results_root)?.results.find((result) => result.pair === pair);

function computePath(leaves: Uint8Array[], index: number, hashPair = hashNode): string[] {
  if (leaves.length <= 1) return [];
  const split = 2 ** Math.floor(Math.log2(leaves.length - 1));
  const [left, right] = [leaves.slice(0, split), leaves.slice(split)];
  const [own, other] = index < split ? [left, right] : [right, left];
  return [...computePath(own, index % split, hashPair), bytesToHex(computeRoot(other, hashPair))];
}

export function proveResult(header: Header, pair: string): Partial<PairResult> {
  const { results, committee } =
    resultSets.get(header.committee_hash + header.results_root) ?? assert.fail("results_root is unknown");
  const id = committee.findPairId(pair) ?? assert.fail(`pair ${pair} has no ID`);
  if (header.format_version === 1)
    return { merkle_path: computePath(results.map(hashFormat1Leaf), id), pair_index: id, pair_count: results.length };
  const groups = encodeGroups(results, committee);
  const [pricePath = [], detailPath = []] = GROUP_LEAF_GETTERS.map((getLeaf) =>
    computePath(groups.map(getLeaf), id >> 2, hashKeccak),
  );
  const words =
    [encodeCountWord(groups.length), ...groups.slice(id >> 2, (id >> 2) + 1)].map(bytesToHex).join("").match(/.{64}/g) ?? [];
  return { merkle_path: [...words, ...pricePath.flatMap((word, level) => [word, detailPath[level] ?? ""])] };
}

/** Returns the leaves of all ancestors of `header`. */
export function listLeaves(header: Header | undefined): Uint8Array[] {
  const leaves: Uint8Array[] = [];
  for (let child = header; child !== undefined && child.previous_round > 0; child = headers.get(child.previous_hash))
    leaves.push(hexToBytes(getParentLeaf(child).hash));
  return leaves.reverse();
}

export const computeHistoryRoot = (header: Header) => bytesToHex(computeRoot(listLeaves(header), hashNode));

export const proveLeaf = (leaves: Uint8Array[], index: number): HistoryProof => ({
  leaf: bytesToHex(leaves[index] ?? new Uint8Array(32)),
  path: computePath(leaves, index),
});

export function getHistoryWindow(leaves: Uint8Array[], leafCount: number): HistoryWindow {
  const prefix = leaves.slice(0, -leafCount);
  const frontier: string[] = [];
  while (prefix.length > 0)
    frontier.push(bytesToHex(computeRoot(prefix.splice(0, 2 ** Math.floor(Math.log2(prefix.length))), hashNode)));
  return { frontier, leaves: leaves.slice(-leafCount).map(bytesToHex) };
}
