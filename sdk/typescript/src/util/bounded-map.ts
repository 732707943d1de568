/** Sets `key`, and evicts the oldest entry if `map` then has more than `maxSize`. */
export function setBounded<Key, Value>(map: Map<Key, Value>, key: Key, value: Value, maxSize: number): void {
  map.set(key, value);
  const oldestEntry = map.keys().next();
  if (map.size > maxSize && !oldestEntry.done) map.delete(oldestEntry.value);
}
