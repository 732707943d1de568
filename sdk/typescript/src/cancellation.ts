/** The lifetime of a request or a wait: it ends on the caller's signal, on a timeout or on `close`. */
export class RequestScope {
  readonly #controller = new AbortController();
  readonly #parentSignal: AbortSignal | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(parentSignal: AbortSignal | undefined) {
    parentSignal?.throwIfAborted();
    this.#parentSignal = parentSignal;
    parentSignal?.addEventListener("abort", this.close);
  }

  get signal(): AbortSignal {
    return this.#controller.signal;
  }

  startTimeout(timeoutMs: number): void {
    this.#timer = setTimeout(() => {
      this.#controller.abort(new Error(`timeout after ${Math.round(timeoutMs)} ms`));
    }, timeoutMs);
  }

  stopTimeout(): void {
    clearTimeout(this.#timer);
  }

  readonly close = (): void => {
    this.stopTimeout();
    this.#parentSignal?.removeEventListener("abort", this.close);
    this.#controller.abort();
  };
}

/** Settles as `promise` does, or rejects with the reason of `signal` as soon as it aborts. */
export function raceSignal<Value>(promise: Promise<Value>, signal: AbortSignal | undefined): Promise<Value> {
  if (signal === undefined) return promise;
  return new Promise((resolve, reject) => {
    const rejectWithReason = () => {
      reject(signal.reason as Error);
    };
    if (signal.aborted) rejectWithReason();
    signal.addEventListener("abort", rejectWithReason);
    void promise.then(resolve, reject).finally(() => {
      signal.removeEventListener("abort", rejectWithReason);
    });
  });
}

/** Waits for `durationMs`, or until `interruption` resolves. Throws the reason of `signal` if it aborts. */
export async function sleep(durationMs: number, signal: AbortSignal | undefined, interruption?: Promise<unknown>): Promise<void> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const elapsed = new Promise((resolve) => {
    timer = setTimeout(resolve, durationMs);
    void interruption?.then(resolve);
  });
  await raceSignal(elapsed, signal).finally(() => {
    clearTimeout(timer);
  });
}

/** Returns a random duration from half of `durationMs` up to it, so that clients do not retry in step. */
export const addJitter = (durationMs: number) => durationMs * (0.5 + Math.random() / 2);
