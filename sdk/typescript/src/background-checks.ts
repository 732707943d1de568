import { raceSignal, runWithTimeout, sleep } from "./cancellation.js";
import type { Endpoint, Source } from "./endpoint.js";

/**
 * Runs at most one search per endpoint, under one deadline. A search records what it proves, such as a fork, so no
 * read needs to wait for its end.
 */
export class BackgroundChecks {
  readonly #checks = new Map<Endpoint, Promise<unknown>>();

  /** `maxWaitMs` lets a prompt endpoint prove a fork before the read returns a price of either branch. */
  constructor(private readonly maxWaitMs: number) {}

  /** Starts `check` unless one is running on that endpoint, and waits until it ends or has run for `maxWaitMs`. Returns its error, if any. */
  async runCheck({ endpoint, signal }: Source, check: (source: Source) => Promise<void>): Promise<unknown> {
    let promptError = this.#checks.get(endpoint);
    if (promptError === undefined) {
      let checkError: unknown;
      const outcome = runWithTimeout(undefined, endpoint.requestTimeoutMs, (checkSignal) =>
        check({ endpoint, signal: checkSignal }),
      )
        .catch((error: unknown) => (checkError = error))
        .finally(() => this.#checks.delete(endpoint));
      promptError = sleep(this.maxWaitMs, undefined, outcome).then(() => checkError);
      this.#checks.set(endpoint, promptError);
    }
    return raceSignal(promptError, signal);
  }
}
