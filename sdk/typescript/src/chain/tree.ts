// Trees with the shape of RFC 6962: each level hashes adjacent pairs, and an unpaired last node moves up unchanged.
import { UnverifiableError } from "../util/errors.js";
import { hashBytes } from "./encoding.js";

type NodeHasher = (left: Uint8Array, right: Uint8Array) => Uint8Array;

const LEAF_PREFIX = Uint8Array.of(0);
const NODE_PREFIX = Uint8Array.of(1);

export const hashLeaf = (...parts: Uint8Array[]) => hashBytes(LEAF_PREFIX, ...parts);
export const hashNode: NodeHasher = (left, right) => hashBytes(NODE_PREFIX, left, right);

/** The root of no leaves is zero. */
export function computeRoot(leaves: Uint8Array[], hashPair: NodeHasher): Uint8Array {
  if (leaves.length <= 1) return leaves[0] ?? new Uint8Array(32);
  const parents: Uint8Array[] = [];
  for (const [index, left] of leaves.entries()) {
    const right = leaves[index + 1];
    if (index % 2 === 0) parents.push(right === undefined ? left : hashPair(left, right));
  }
  return computeRoot(parents, hashPair);
}

/** Returns the root to which `path` leads from leaf `leafIndex` of `leafCount`, and the path's left siblings, largest subtree first. */
export function followPath(leaf: Uint8Array, leafIndex: number, leafCount: number, path: Uint8Array[], hashPair: NodeHasher) {
  if (!Number.isInteger(leafIndex) || leafIndex < 0 || leafIndex >= leafCount)
    throw new UnverifiableError(`leaf index ${leafIndex} is outside a tree of ${leafCount} leaves`);
  const siblings = [...path];
  const leftSiblings: Uint8Array[] = [];
  let root = leaf;
  for (let index = leafIndex, width = leafCount; width > 1; index = Math.floor(index / 2), width = Math.ceil(width / 2)) {
    const isLeft = index % 2 === 0;
    if (isLeft && index + 1 === width) continue;
    const sibling = siblings.shift();
    if (sibling === undefined) throw new UnverifiableError(`Merkle path of leaf ${leafIndex} is too short`);
    root = isLeft ? hashPair(root, sibling) : hashPair(sibling, root);
    if (!isLeft) leftSiblings.unshift(sibling);
  }
  if (siblings.length > 0) throw new UnverifiableError(`Merkle path of leaf ${leafIndex} is too long`);
  return { root, leftSiblings };
}
