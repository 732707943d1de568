import { MAX_PAIR_COUNT, type Pairs } from "../chain/schema.js";
import type { Snapshot } from "../trust/snapshot.js";

export interface ViewEntry {
  pairs: Pairs;
  storeSnapshot: (snapshot: Snapshot) => void;
}

/** The open views of a client, so that none stays behind a latest round that the client has returned. */
export class ViewSet {
  readonly entries = new Set<ViewEntry>();

  /** Returns what a read of `pairs` must request to advance every view too. Undefined is all pairs. */
  addViewPairs(pairs: Pairs): Pairs {
    const selections = [pairs, ...[...this.entries].map((entry) => entry.pairs)];
    if (!selections.every((selection) => selection !== undefined)) return undefined;
    const union = [...new Set(selections.flat())];
    return union.length <= MAX_PAIR_COUNT ? union : undefined;
  }

  /** Takes a round that an endpoint has served as its latest. */
  storeSnapshot(snapshot: Snapshot): void {
    for (const { pairs, storeSnapshot } of this.entries) if (snapshot.hasResults(pairs)) storeSnapshot(snapshot);
  }
}
