import { raceSignal, runWithTimeout, sleep } from "./cancellation.js";
import type { Endpoint, Source } from "./endpoint.js";

/**
 * Runs at most one search per endpoint, under one deadline. A search records what it proves, such as a fork, and its
 * failures prove nothing, so no read depends on its outcome.
 */
export class BackgroundChecks {
  readonly #checks = new Map<Endpoint, Promise<void>>();

  /** `maxWaitMs` lets a prompt endpoint prove a fork before the read returns a price of either branch. */
  constructor(private readonly maxWaitMs: number) {}

  /** Starts `check` unless one is running on that endpoint, and waits until it ends or has run for `maxWaitMs`. */
  async runCheck({ endpoint, signal }: Source, check: (source: Source) => Promise<void>): Promise<void> {
    let promptOutcome = this.#checks.get(endpoint);
    if (promptOutcome === undefined) {
      const outcome = runWithTimeout(undefined, endpoint.requestTimeoutMs, (checkSignal) =>
        check({ endpoint, signal: checkSignal }),
      )
        .catch(() => undefined)
        .finally(() => this.#checks.delete(endpoint));
      promptOutcome = sleep(this.maxWaitMs, undefined, outcome);
      this.#checks.set(endpoint, promptOutcome);
    }
    await raceSignal(promptOutcome, signal);
  }
}
