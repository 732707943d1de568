import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { UnverifiableError } from "../util/errors.js";
import { ZERO_HASH } from "./encoding.js";
import { followsRestart } from "./header.js";
import type { Header, HistoryProof, HistoryWindow, TrustedHeader } from "./schema.js";
import { followPath, hashLeaf, hashNode } from "./tree.js";

export interface HistoryLeaf {
  hash: string;
  /** The root over all earlier leaves. A hash link does not give it. */
  prefixRoot?: string;
}

/** Also the size of the tree under the header's `history_root`. */
export const getLeafIndex = (header: Header) => header.height / 2 - 1;

const hashHistoryLeaf = (headerHash: string, isRestartBase: boolean) =>
  bytesToHex(hashLeaf(hexToBytes(isRestartBase ? `${headerHash}01` : headerHash)));

export const getParentLeaf = (header: Header): HistoryLeaf => ({
  hash: hashHistoryLeaf(header.previous_hash, followsRestart(header)),
});

/** Reports whether `leaf` is that of the parent of `header`, with or without the mark of a restart. */
export const isParentLeaf = (header: Header, { hash }: HistoryLeaf) =>
  [false, true].some((isBase) => hash === hashHistoryLeaf(header.previous_hash, isBase));

const computeFrontierRoot = (frontier: Uint8Array[]) =>
  frontier.length === 0 ? ZERO_HASH : bytesToHex(frontier.reduceRight((right, left) => hashNode(left, right)));

/** Returns undefined unless `leaf` is that of `header`, after the history that `header` commits to. */
export function matchLeaf(header: TrustedHeader, { hash, prefixRoot }: HistoryLeaf): { isRestartBase: boolean } | undefined {
  if (header.format_version > 1 && prefixRoot !== undefined && prefixRoot !== header.history_root) return undefined;
  const isRestartBase = [false, true].find((isBase) => hash === hashHistoryLeaf(header.hash, isBase));
  return isRestartBase === undefined ? undefined : { isRestartBase };
}

/** Returns leaf `index` of the history of `header`, if `proof` leads to its `history_root`. */
export function verifyHistoryProof(header: Header, index: number, { leaf, path }: HistoryProof): HistoryLeaf {
  const { root, leftSiblings } = followPath(hexToBytes(leaf), index, getLeafIndex(header), path.map(hexToBytes), hashNode);
  if (bytesToHex(root) !== header.history_root)
    throw new UnverifiableError(`the proof of leaf ${index} does not match the history_root of round ${header.round}`);
  return { hash: leaf, prefixRoot: computeFrontierRoot(leftSiblings) };
}

/** Returns the leaves of a `window` that ends before index `end`, and the root of the tree up to there. */
export function expandWindow(window: HistoryWindow, end: number): { leaves: HistoryLeaf[]; root: string } {
  const start = end - window.leaves.length;
  const frontier: Uint8Array[] = window.frontier.map(hexToBytes);
  if (start < 0 || !Number.isInteger(start) || frontier.length !== start.toString(2).replaceAll("0", "").length)
    throw new UnverifiableError(`a frontier of ${frontier.length} hashes does not fit a tree of ${start} leaves`);
  const leaves = window.leaves.map((hash, offset) => {
    const prefixRoot = computeFrontierRoot(frontier);
    let node: Uint8Array = hexToBytes(hash);
    for (let index = start + offset; index % 2 === 1; index = (index - 1) / 2)
      node = hashNode(frontier.pop() as Uint8Array, node);
    frontier.push(node);
    return { hash, prefixRoot };
  });
  return { leaves, root: computeFrontierRoot(frontier) };
}
