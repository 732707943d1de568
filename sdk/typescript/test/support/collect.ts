import type { Snapshot } from "../../src/index.js";

/** Returns the snapshots of `subscription` up to the first one that satisfies `isLast`. */
export async function collectUntil(
  subscription: AsyncIterable<Snapshot>,
  isLast: (snapshot: Snapshot) => boolean,
): Promise<Snapshot[]> {
  const snapshots: Snapshot[] = [];
  for await (const snapshot of subscription) {
    snapshots.push(snapshot);
    if (isLast(snapshot)) break;
  }
  return snapshots;
}

export async function collectAll<Item>(items: AsyncIterable<Item>): Promise<Item[]> {
  const collected: Item[] = [];
  for await (const item of items) collected.push(item);
  return collected;
}
