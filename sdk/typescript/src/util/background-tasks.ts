import { raceTimeout, runWithTimeout } from "./cancellation.js";

/** Runs at most one task per key. No caller ends a task or the wait for it, so callers with short deadlines complete both together. */
export class BackgroundTasks<Key, Value> {
  readonly #promptValues = new Map<Key, Promise<Value | undefined>>();

  constructor(private readonly timeoutMs: number) {}

  /** Starts `task` unless one runs under `key`. Resolves to its value, or to undefined once it has failed or has run for `maxWaitMs`. */
  joinTask(key: Key, maxWaitMs: number, task: (signal: AbortSignal) => Promise<Value>): Promise<Value | undefined> {
    let promptValue = this.#promptValues.get(key);
    if (promptValue === undefined) {
      const value = runWithTimeout(undefined, this.timeoutMs, task)
        .catch(() => undefined)
        .finally(() => this.#promptValues.delete(key));
      promptValue = raceTimeout(value, maxWaitMs);
      this.#promptValues.set(key, promptValue);
    }
    return promptValue;
  }
}
