import { raceSignal, runWithTimeout, sleep } from "../util/cancellation.js";
import type { Endpoint, Source } from "../transport/endpoint.js";

interface RunningCheck {
  /** Resolves at the end of the check. */
  outcome: Promise<unknown>;
  /** Resolves to its error, or to undefined after `maxWaitMs`. */
  promptError: Promise<unknown>;
}

/**
 * Runs at most one search per endpoint, under one deadline. A search records what it proves, such as a fork, so no
 * read needs to wait for its end.
 */
export class BackgroundChecks {
  readonly #checks = new Map<Endpoint, RunningCheck>();

  /** `maxWaitMs` lets a prompt endpoint prove a fork before the read returns a price of either branch. */
  constructor(private readonly maxWaitMs: number) {}

  /** Starts `check` unless one is running on that endpoint, and waits until it ends or has run for `maxWaitMs`. Returns its error, if any. */
  async runCheck({ endpoint, signal }: Source, check: (source: Source) => Promise<void>): Promise<unknown> {
    return raceSignal(this.#startCheck(endpoint, check).promptError, signal);
  }

  /** As `runCheck`, but waits until the check ends. */
  async completeCheck({ endpoint, signal }: Source, check: (source: Source) => Promise<void>): Promise<void> {
    await raceSignal(this.#startCheck(endpoint, check).outcome, signal);
  }

  #startCheck(endpoint: Endpoint, check: (source: Source) => Promise<void>): RunningCheck {
    let running = this.#checks.get(endpoint);
    if (running === undefined) {
      let checkError: unknown;
      const outcome = runWithTimeout(undefined, endpoint.requestTimeoutMs, (signal) => check({ endpoint, signal }))
        .catch((error: unknown) => (checkError = error))
        .finally(() => this.#checks.delete(endpoint));
      running = { outcome, promptError: sleep(this.maxWaitMs, undefined, outcome).then(() => checkError) };
      this.#checks.set(endpoint, running);
    }
    return running;
  }
}
