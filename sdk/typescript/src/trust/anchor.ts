import { expandWindow, getLeafIndex, getParentLeaf, type HistoryLeaf, verifyHistoryProof } from "../chain/history.js";
import type { HistoryProof, HistoryWindow, TrustedHeader } from "../chain/schema.js";
import { setBounded } from "../util/bounded-map.js";
import { UnverifiableError } from "../util/errors.js";

const MAX_CACHED_LEAF_COUNT = 4096;

/** A header, and the leaves of its history that have been proven. */
export class Anchor {
  readonly #leaves: Map<number, HistoryLeaf>;

  /** `relative` must be an ancestor or a descendant of `header`. Both then share their leaves. */
  constructor(
    readonly header: TrustedHeader,
    relative?: Anchor,
  ) {
    this.#leaves = relative === undefined ? new Map<number, HistoryLeaf>() : relative.#leaves;
    if (this.treeSize > 0 && !this.#leaves.has(this.treeSize - 1)) this.#addLeaf(this.treeSize - 1, getParentLeaf(header));
  }

  /** The number of headers before `header`. */
  get treeSize(): number {
    return getLeafIndex(this.header);
  }

  /** A header of format 1 has no history root, and proves only its parent. */
  get hasHistoryRoot(): boolean {
    return this.header.format_version > 1;
  }

  findLeaf(index: number): HistoryLeaf | undefined {
    return this.#leaves.get(index);
  }

  /** Verifies the untrusted `proof` of leaf `index`, and returns that leaf. */
  addProof(index: number, proof: HistoryProof): HistoryLeaf {
    const leaf = verifyHistoryProof(this.header, index, proof);
    this.#addLeaf(index, leaf);
    return leaf;
  }

  /** Verifies the untrusted `window` of the leaves before index `end`, which is `treeSize` or was passed to `addProof`. */
  addWindow(window: HistoryWindow, end = this.treeSize): void {
    const { leaves, root } = expandWindow(window, end);
    if (root !== (end === this.treeSize ? this.header.history_root : this.findLeaf(end)?.prefixRoot))
      throw new UnverifiableError(`the leaves before index ${end} do not match the history_root of round ${this.header.round}`);
    for (const [offset, leaf] of leaves.entries()) this.#addLeaf(end - leaves.length + offset, leaf);
  }

  /** Returns an anchor for the header of `descendant`, with the leaves of both. */
  extendTo(descendant: Anchor): Anchor {
    for (const [index, leaf] of descendant.#leaves) this.#addLeaf(index, leaf);
    return new Anchor(descendant.header, this);
  }

  #addLeaf(index: number, leaf: HistoryLeaf): void {
    setBounded(this.#leaves, index, leaf, MAX_CACHED_LEAF_COUNT);
  }
}
