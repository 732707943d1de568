import { RequestScope } from "./endpoint.js";
import { UnavailableError, UnverifiableError } from "./errors.js";
import { combineFailures, type EndpointPool, type Failure, hasApiCode } from "./failover.js";
import { checkExtends, checkFirstFrom } from "./header.js";
import { readLatestRound, verifyLatestRound } from "./reads.js";
import { type Header, parseDocument, roundSchema } from "./schema.js";
import type { Snapshot } from "./snapshot.js";
import type { Source, Verifier } from "./verifier.js";

const MIN_BACKOFF_MS = 100;
const MAX_BACKOFF_MS = 2000;
/** Keeps the timeout for a distant future round within the range of setTimeout. */
const MAX_WAIT_MS = 3_600_000;

async function sleep(durationMs: number, signal: AbortSignal | undefined): Promise<void> {
  const scope = new RequestScope(signal);
  scope.startTimeout(durationMs);
  await new Promise((resolve) => {
    scope.signal.addEventListener("abort", resolve);
  });
  scope.close();
}

/** The position of one subscriber in the chain, kept across connections. */
export class Subscription {
  #lastHeader: Header | undefined;

  constructor(
    private readonly verifier: Verifier,
    private readonly pool: EndpointPool,
    private readonly from: number | undefined,
    private readonly pairs: string[] | undefined,
  ) {}

  async *readSnapshots(signal: AbortSignal | undefined): AsyncGenerator<Snapshot, never> {
    for (let backoffMs = MIN_BACKOFF_MS; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      const startHeader = this.#lastHeader;
      const failures: Failure[] = [];
      for (const endpoint of this.pool.listEndpoints()) {
        try {
          yield* this.#readConnection({ endpoint, signal });
        } catch (error) {
          failures.push(this.pool.recordFailure({ endpoint, signal }, error));
        }
      }
      if (this.#lastHeader === undefined) await this.#checkConfiguration(failures, signal);
      if (this.#lastHeader !== startHeader) backoffMs = MIN_BACKOFF_MS;
      await sleep(backoffMs * (0.5 + Math.random() / 2), signal);
    }
  }

  /** Throws if `failures` before the first round show a wrong genesis file or pair, which no retry corrects. */
  async #checkConfiguration(failures: Failure[], signal: AbortSignal | undefined): Promise<void> {
    if (failures.every(({ error }) => error instanceof UnverifiableError)) throw combineFailures(failures);
    for (const { endpoint } of failures.filter(({ error }) => hasApiCode(error, "unknown_pair"))) {
      const snapshot = await readLatestRound(this.verifier, { endpoint, signal }, this.pairs).catch((error: unknown) => {
        this.pool.recordFailure({ endpoint, signal }, error);
      });
      // Throws the certified NotListedError.
      for (const pair of this.pairs ?? []) if (snapshot?.pairs.includes(pair) === false) snapshot.getHistoricalPrice(pair);
    }
  }

  get #nextRound(): number | undefined {
    return this.#lastHeader === undefined ? this.from : this.#lastHeader.round + 1;
  }

  /** Returns the time until the next round is overdue. A partitioned node sends heartbeats, so silence is no criterion. */
  #getRoundTimeoutMs(): number {
    const { genesis, now } = this.verifier;
    const untilSampleMs = genesis.getSampleTimeMs(this.#nextRound ?? 1) - now();
    const graceMs = Math.min(Math.max(genesis.periodMs / 2, 1000), 3000);
    return Math.min(Math.max(untilSampleMs, 0), MAX_WAIT_MS) + graceMs;
  }

  async *#readConnection(source: Source): AsyncGenerator<Snapshot, never> {
    const { verifier, pairs } = this;
    const minRound = Math.max(verifier.newestRound, 1);
    const start = this.#nextRound === undefined ? { min_round: minRound } : { from: this.#nextRound };
    const scope = new RequestScope(source.signal);
    const events = source.endpoint.readEvents({ ...start, pairs }, scope.signal);
    try {
      for (let isFirstEvent = true; ; isFirstEvent = false) {
        const waitStartMs = performance.now();
        scope.startTimeout(Math.max(this.#getRoundTimeoutMs(), isFirstEvent ? source.endpoint.requestTimeoutMs : 0));
        const { value: data } = await events.next();
        scope.stopTimeout();
        const waitMs = performance.now() - waitStartMs;

        const round = parseDocument(roundSchema, data, "stream event");
        if (this.#lastHeader !== undefined) checkExtends(round, this.#lastHeader);
        else if (this.from !== undefined) checkFirstFrom(round, this.from);
        const snapshot = await (this.#nextRound === undefined
          ? verifyLatestRound(verifier, source, round, pairs, minRound)
          : verifier.verifyRound(round, pairs, source));
        this.#lastHeader = round;
        const isTooSlow = snapshot.isStale && !isFirstEvent && waitMs > verifier.genesis.periodMs / 2;
        yield snapshot;
        source.signal?.throwIfAborted();
        if (isTooSlow)
          throw new UnavailableError(`stale round ${round.round} took ${Math.round(waitMs)} ms, too slow to catch up`);
      }
    } finally {
      scope.close();
    }
  }
}
