import { UnavailableError } from "./errors.js";

const TIME_SLICE_MS = 10;

export type Signal = AbortSignal | undefined;

/** The reason with which the timeout of a RequestScope aborts its signal. */
export class TimeoutError extends UnavailableError {}

const abortCallbacks = new WeakMap<AbortSignal, Set<() => void>>();

function runAbortCallbacks(this: AbortSignal): void {
  for (const callback of abortCallbacks.get(this) ?? []) callback();
}

/**
 * Calls `callback` when `signal` aborts, and returns the function that removes it. All callbacks of a signal share one listener:
 * any number of concurrent requests can have the same signal, and Node.js reports more than 10 listeners as a leak.
 */
function addAbortCallback(signal: AbortSignal, callback: () => void): () => void {
  const callbacks = abortCallbacks.get(signal) ?? new Set();
  abortCallbacks.set(signal, callbacks.add(callback));
  if (callbacks.size === 1) signal.addEventListener("abort", runAbortCallbacks);
  return () => {
    if (callbacks.delete(callback) && callbacks.size === 0) signal.removeEventListener("abort", runAbortCallbacks);
  };
}

/** The lifetime of a request or a wait: it ends on the caller's signal, on a timeout or on `close`. */
export class RequestScope {
  readonly #controller = new AbortController();
  readonly #parentSignal: Signal;
  readonly #removeAbortCallback: (() => void) | undefined;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(parentSignal: Signal) {
    parentSignal?.throwIfAborted();
    this.#parentSignal = parentSignal;
    this.#removeAbortCallback = parentSignal && addAbortCallback(parentSignal, this.close);
  }

  get signal(): AbortSignal {
    return this.#controller.signal;
  }

  startTimeout(timeoutMs: number): void {
    this.#timer = setTimeout(() => {
      this.#controller.abort(new TimeoutError(`timeout after ${Math.round(timeoutMs)} ms`));
    }, timeoutMs);
  }

  stopTimeout(): void {
    clearTimeout(this.#timer);
  }

  readonly close = (): void => {
    this.stopTimeout();
    this.#removeAbortCallback?.();
    this.#controller.abort(this.#parentSignal?.reason);
  };
}

/** Runs `run` with a signal that aborts with `parentSignal`, after `timeoutMs`, or once `run` has ended. */
export async function runWithTimeout<Value>(
  parentSignal: Signal,
  timeoutMs: number,
  run: (signal: AbortSignal) => Promise<Value>,
): Promise<Value> {
  const scope = new RequestScope(parentSignal);
  scope.startTimeout(timeoutMs);
  try {
    return await run(scope.signal);
  } finally {
    scope.close();
  }
}

let timeSliceEndMs = 0;
/** Waiters resume in separate iterations of the event loop, or their time slices would add up. */
let lastWaiter = Promise.resolve();

/** Resolves in a later iteration of the event loop. */
export async function waitForNextTask(): Promise<void> {
  // Browsers have no setImmediate, and delay the setTimeout of a hidden tab by a second or more.
  const { port1, port2 } = new MessageChannel();
  await new Promise((resolve) => {
    port1.onmessage = resolve;
    port2.postMessage(undefined);
  });
  port1.close();
}

async function startTimeSlice(): Promise<void> {
  await waitForNextTask();
  timeSliceEndMs = performance.now() + TIME_SLICE_MS;
}

/**
 * Lets timers and I/O run once per time slice of a long computation; an `await` alone queues only a microtask.
 * Throws the reason of `signal` if it has aborted.
 */
export async function yieldToEventLoop(signal: Signal): Promise<void> {
  if (performance.now() >= timeSliceEndMs) {
    lastWaiter = lastWaiter.then(startTimeSlice);
    await lastWaiter;
  }
  signal?.throwIfAborted();
}

/** Settles as `promise` does, or rejects with the reason of `signal` as soon as it aborts. */
export function raceSignal<Value>(promise: Promise<Value>, signal: Signal): Promise<Value> {
  if (signal === undefined) return promise;
  return new Promise((resolve, reject) => {
    const rejectWithReason = () => {
      reject(signal.reason as Error);
    };
    if (signal.aborted) rejectWithReason();
    void promise.then(resolve, reject).finally(addAbortCallback(signal, rejectWithReason));
  });
}

/** Waits for `durationMs`, or until `interruption` resolves. Throws the reason of `signal` if it aborts. */
export async function sleep(durationMs: number, signal: Signal, interruption?: Promise<unknown>): Promise<void> {
  let timer: ReturnType<typeof setTimeout> | undefined;
  const elapsed = new Promise((resolve) => {
    timer = setTimeout(resolve, durationMs);
    void interruption?.then(resolve);
  });
  await raceSignal(elapsed, signal).finally(() => {
    clearTimeout(timer);
  });
}

/** Resolves as `promise`, which must not reject, or to undefined after `timeoutMs`. */
export const raceTimeout = <Value>(promise: Promise<Value>, timeoutMs: number) =>
  Promise.race([promise, sleep(timeoutMs, undefined, promise).then(() => undefined)]);

/** Returns a random duration from half of `durationMs` up to it, so that clients do not retry in step. */
export const addJitter = (durationMs: number) => durationMs * (0.5 + Math.random() / 2);
