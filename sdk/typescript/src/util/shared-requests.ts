import { raceSignal, type Signal } from "./cancellation.js";

interface SharedRequest<Value> {
  promise: Promise<Value>;
  controller: AbortController;
  callerCount: number;
}

/** Runs one request for all concurrent callers with the same key, and aborts it when the last of them has aborted. */
export class SharedRequests<Value> {
  readonly #requests = new Map<string, SharedRequest<Value>>();

  has(key: string): boolean {
    return this.#requests.has(key);
  }

  async join(key: string, signal: Signal, start: (signal: AbortSignal) => Promise<Value>): Promise<Value> {
    signal?.throwIfAborted();
    let request = this.#requests.get(key);
    if (request === undefined) {
      const controller = new AbortController();
      const promise = start(controller.signal).finally(() => {
        if (!controller.signal.aborted) this.#requests.delete(key);
      });
      request = { promise, controller, callerCount: 0 };
      this.#requests.set(key, request);
    }
    request.callerCount++;
    try {
      return await raceSignal(request.promise, signal);
    } finally {
      request.callerCount--;
      if (request.callerCount === 0 && this.#requests.get(key) === request) {
        this.#requests.delete(key);
        request.controller.abort();
      }
    }
  }
}
