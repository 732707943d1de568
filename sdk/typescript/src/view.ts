import { sleep } from "./util/cancellation.js";
import { UnavailableError } from "./util/errors.js";
import type { Failure } from "./failover/pool.js";
import { Notifier } from "./util/notifier.js";
import type { Pairs } from "./chain/schema.js";
import type { Rate } from "./chain/rate.js";
import type { BoundedPrice, Price, Result } from "./chain/values.js";
import { type Snapshot, StaleError } from "./trust/snapshot.js";
import { Subscription } from "./failover/subscription.js";
import type { Verifier } from "./failover/verifier.js";
import type { Reader } from "./failover/reader.js";

const MAX_HALT_REPORT_INTERVAL_MS = 5000;
/** Bounds the delay of a held round by an endpoint that begins to send the next one and stalls, or by a reconnection. */
const MAX_BACKLOG_WAIT_MS = 1000;

/** Keeps the newest verified round in memory, through one subscription. Its reads are synchronous and send no request. */
export class LocalView {
  readonly #verifier: Verifier;
  readonly #controller = new AbortController();
  #snapshot: Snapshot | undefined;
  #lastFailure: Failure | undefined;
  /** Why the view has ended. */
  #error: Error | undefined;
  readonly #updates = new Notifier();
  readonly #subscription: Subscription;

  constructor(reader: Reader, pairs: Pairs) {
    this.#verifier = reader.verifier;
    const onFailure = (failure: Failure) => {
      this.#lastFailure = failure;
      // A view that is opened during a halt reports the halt, not a lack of endpoints.
      if (failure.error instanceof StaleError) reader.views.storeSnapshot(failure.error.snapshot);
    };
    this.#subscription = new Subscription(reader, { pairs, skipsBacklog: true, onFailure });
    void this.#followRounds(reader, pairs);
  }

  /** Returns the newest round. Throws StaleError, ForkError, or UnavailableError before the first round and after `close`. */
  getLatestRound(): Snapshot {
    const snapshot = this.#getHeldSnapshot();
    snapshot.checkAge();
    return snapshot;
  }

  /** Throws as `getLatestRound` and `Snapshot.getPrice` do. */
  getPrice(pair: string): Price {
    return this.#getHeldSnapshot().getPrice(pair);
  }

  /** Throws as `getLatestRound` and `Snapshot.getResult` do. */
  getResult(pair: string): Result {
    return this.#getHeldSnapshot().getResult(pair);
  }

  /** Throws as `getLatestRound` and `Snapshot.getPriceWithin` do. */
  getPriceWithin(pair: string, toleranceBps: number, maxEvidenceAgeMs: number): BoundedPrice {
    return this.#getHeldSnapshot().getPriceWithin(pair, toleranceBps, maxEvidenceAgeMs);
  }

  /** Throws as `getLatestRound` and `Snapshot.getRate` do. */
  getRate(pair: string): Rate {
    return this.#getHeldSnapshot().getRate(pair);
  }

  /**
   * Returns the newest round once it is fresh and later than round `after`. It never blocks through a halt: it throws
   * StaleError when the held round becomes stale, and from then on after one period, or at most 5 s. It throws UnavailableError
   * likewise while the view lacks a round that the client had verified before the call.
   */
  async waitForRound(after = 0, { signal }: { signal?: AbortSignal } = {}): Promise<Snapshot> {
    const { periodMs, maxAgeMs } = this.#verifier.genesis;
    const { requestTimeoutMs } = this.#verifier.endpointSet;
    const startTimeMs = performance.now();
    const minRound = this.#verifier.trust.newestRound;
    let wasFresh = false;
    for (;;) {
      signal?.throwIfAborted();
      if ((this.#snapshot?.round ?? 0) > after) await sleep(MAX_BACKLOG_WAIT_MS, signal, this.#subscription.waitForBacklog());
      this.#checkOpen();
      const snapshot = this.#snapshot;
      const reportIntervalMs = snapshot ? Math.min(periodMs, MAX_HALT_REPORT_INTERVAL_MS) : requestTimeoutMs;
      let waitMs = wasFresh ? 0 : startTimeMs + reportIntervalMs - performance.now();
      if (snapshot?.isStale === false && snapshot.round > after && snapshot.round < minRound) {
        if (waitMs <= 0)
          throw new UnavailableError(`the view has round ${snapshot.round}, and the client has verified round ${minRound}`);
      } else if (snapshot?.isStale === false) {
        if (snapshot.round > after) return snapshot;
        // The interval also covers a step of the wall clock.
        waitMs = Math.min(reportIntervalMs, maxAgeMs - snapshot.ageMs + 1);
        wasFresh = true;
      } else if (waitMs <= 0) this.getLatestRound();
      await sleep(Math.max(waitMs, 0), signal, this.#updates.waitForChange());
    }
  }

  /** Ends the subscription, which otherwise keeps a Node.js process running. */
  close(): void {
    this.#error = new UnavailableError("the view is closed");
    this.#controller.abort();
    this.#updates.notifyWaiters();
  }

  #checkOpen(): void {
    if (this.#error !== undefined) throw this.#error;
    this.#verifier.trust.checkNotForked();
  }

  #getHeldSnapshot(): Snapshot {
    this.#checkOpen();
    if (this.#snapshot !== undefined) return this.#snapshot;
    const failure = this.#lastFailure;
    const detail = failure === undefined ? "" : `: ${failure.endpoint.name}: ${failure.error.message}`;
    throw new UnavailableError(`the view has no round yet${detail}`, { cause: failure?.error });
  }

  async #followRounds({ views }: Reader, pairs: Pairs): Promise<void> {
    const storeSnapshot = (snapshot: Snapshot) => {
      if (snapshot.round <= (this.#snapshot?.round ?? 0)) return;
      this.#snapshot = pairs === undefined ? snapshot : snapshot.selectPairs(pairs);
      this.#updates.notifyWaiters();
    };
    const entry = { pairs, storeSnapshot };
    views.entries.add(entry);
    try {
      for await (const snapshot of this.#subscription.readSnapshots(this.#controller.signal)) views.storeSnapshot(snapshot);
    } catch (error) {
      views.entries.delete(entry);
      this.#error ??= error as Error;
      this.#updates.notifyWaiters();
    }
  }
}
