import { formatDuration } from "./format.js";

const SLOW_REQUEST_MS = 3000;
const DEFAULT_RETRY_INTERVAL_MS = 2000;

/**
 * The data of one panel, with at most one request in flight. Each panel has its own, so that a request that
 * fails or hangs affects no other.
 * @template T
 */
export class Resource {
  /** @type {T | undefined} */
  value;
  #scope = "";
  /** @type {string | number | undefined} */
  #loadedVersion;
  /** @type {{controller: AbortController, startTimeMs: number} | undefined} */
  #request;
  #error = "";
  #nextRequestTimeMs = 0;
  #onChange;
  #retryIntervalMs;

  /** @param {() => void} onChange @param {number} retryIntervalMs */
  constructor(onChange, retryIntervalMs = DEFAULT_RETRY_INTERVAL_MS) {
    this.#onChange = onChange;
    this.#retryIntervalMs = retryIntervalMs;
  }

  /** Why `value` may be outdated, or an empty string. */
  get problem() {
    const waitMs = this.#request ? performance.now() - this.#request.startTimeMs : 0;
    return this.#error || (waitMs > SLOW_REQUEST_MS ? `the node has sent no answer for ${formatDuration(waitMs)}` : "");
  }

  /** `value`, unless its refresh has failed or hangs. */
  get currentValue() {
    return this.problem ? undefined : this.value;
  }

  reset() {
    this.#request?.controller.abort();
    this.#request = undefined;
    this.value = undefined;
    this.#loadedVersion = undefined;
    this.#error = "";
    this.#nextRequestTimeMs = 0;
  }

  /** @param {number} delayMs */
  delayNextRequest(delayMs) {
    this.#nextRequestTimeMs = performance.now() + delayMs;
  }

  /**
   * @param {string} scope What the user selected. A change discards the value and aborts its request.
   * @param {string | number} version A change refreshes the value, which stays until the new one arrives.
   * @param {(signal: AbortSignal) => Promise<T>} fetchValue
   */
  refresh(scope, version, fetchValue) {
    if (scope !== this.#scope) this.reset();
    this.#scope = scope;
    if (this.#request || version === this.#loadedVersion || performance.now() < this.#nextRequestTimeMs) return;
    void this.#loadVersion(version, fetchValue);
  }

  /** @param {string | number} version @param {(signal: AbortSignal) => Promise<T>} fetchValue */
  async #loadVersion(version, fetchValue) {
    const controller = new AbortController();
    this.#request = { controller, startTimeMs: performance.now() };
    const [outcome] = await Promise.allSettled([fetchValue(controller.signal)]);
    if (controller.signal.aborted) return;

    this.#request = undefined;
    if (outcome.status === "fulfilled") {
      this.value = outcome.value;
      this.#loadedVersion = version;
      this.#error = "";
    } else {
      this.#loadedVersion = undefined;
      this.#error = outcome.reason instanceof Error ? outcome.reason.message : String(outcome.reason);
      this.delayNextRequest(this.#retryIntervalMs);
    }
    this.#onChange();
  }
}
