import type { CertifiedHeader } from "./chain/schema.js";

/** A round whose hash a header of the current committee has authenticated. */
export type Ancestor = Pick<CertifiedHeader, "round" | "hash">;

/** Keeps the progress of the hash links, for later attempts and reads. */
export class AncestorIndex {
  /** The hashes of some headers of retired keys that hash links have authenticated. */
  readonly hashes = new Map<string, true>();
  /** The newest header was stale at the request for an anchor, whose committee may then have retired already. */
  isProvisional = false;
  /** About one for each page. */
  readonly #anchors = new Map<number, Ancestor>();

  /** Returns the first anchor from `round` on. */
  findAnchor(round: number): Ancestor | undefined {
    return [...this.#anchors.values()]
      .filter((anchor) => anchor.round >= round)
      .sort((left, right) => left.round - right.round)[0];
  }

  addAnchor(anchor: Ancestor): Ancestor {
    this.#anchors.set(anchor.round, anchor);
    return anchor;
  }
}
