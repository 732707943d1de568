import { addJitter, RequestScope, runWithTimeout, type Signal, sleep } from "../util/cancellation.js";
import { type Endpoint, hasApiCode, type Source } from "../transport/endpoint.js";
import {
  EndpointError,
  NotPublishedError,
  PrunedError,
  UnsupportedFormatError,
  UnavailableError,
  UnverifiableError,
} from "../util/errors.js";
import { StaleError } from "../trust/snapshot.js";
import { readLatestRound } from "./reads.js";
import type { Verifier } from "./verifier.js";

const MIN_BACKOFF_MS = 25;
const MAX_BACKOFF_MS = 1000;

/** A lookup reads a few past rounds, and a range any number of them. */
export type ReadKind = "latest" | "lookup" | "range";
export type Read<Value> = (source: Source) => Promise<Value>;
export type EndpointErrorHandler = (endpoint: string, error: EndpointError | StaleError) => void;

export interface Failure {
  endpoint: Endpoint;
  error: EndpointError | StaleError;
}

interface Success<Value> {
  endpoint: Endpoint;
  value: Value;
}

/** The attempts of one read that have not ended. */
type Attempts<Value> = Map<Endpoint, Promise<Failure | Success<Value>>>;

interface Backoff {
  durationMs: number;
  /** On the monotonic clock. */
  endTimeMs: number;
}

/** Reports whether an honest, current endpoint can fail in this way, in which case no other has a better answer. */
const mayBeFinal = ({ error }: Failure) => error instanceof StaleError || error instanceof NotPublishedError;

/** Returns the newest stale value if there is one, and otherwise the most specific class among `failures`. */
export function combineFailures(failures: Failure[]): EndpointError | StaleError {
  const errors = failures.map((failure) => failure.error);
  const staleErrors = errors.filter((error) => error instanceof StaleError);
  const [newestStaleError] = staleErrors.sort((left, right) => right.snapshot.round - left.snapshot.round);
  if (newestStaleError !== undefined) return newestStaleError;
  const ErrorClass = [UnsupportedFormatError, UnverifiableError, NotPublishedError, PrunedError].find((type) =>
    errors.some((error) => error instanceof type),
  );
  const details = failures.map(({ endpoint, error }) => `${endpoint.name}: ${error.message}`).join("; ");
  return new (ErrorClass ?? UnavailableError)(`every endpoint failed: ${details}`, { cause: new AggregateError(errors) });
}

/** Chooses among the endpoints: those that work in the configured order, and then those that have failed. */
export class EndpointPool {
  /** Has an entry for each failing endpoint. */
  readonly #backoffs = new Map<Endpoint, Backoff>();
  readonly #probedEndpoints = new Set<Endpoint>();
  #hasLatestReadFailed = false;
  readonly endpoints: readonly Endpoint[];

  constructor(
    private readonly verifier: Verifier,
    private readonly onEndpointError: EndpointErrorHandler | undefined,
  ) {
    this.endpoints = verifier.endpointSet.endpoints;
  }

  /** Also starts the probes that are due. Only use of the client does, so an idle one holds no timer. */
  listEndpoints(): Endpoint[] {
    const workingEndpoints = this.endpoints.filter((endpoint) => !this.#backoffs.has(endpoint));
    for (const [endpoint, { endTimeMs }] of this.#backoffs) {
      const isDue = workingEndpoints.length > 0 && performance.now() >= endTimeMs;
      if (isDue && !this.#probedEndpoints.has(endpoint)) void this.#runProbe(endpoint);
    }
    // A map is in insertion order, so the endpoint that failed last is tried last.
    return [...workingEndpoints, ...this.#backoffs.keys()];
  }

  /** Reports whether a working endpoint precedes `endpoint` in the configured order. */
  hasPreferredEndpoint(endpoint: Endpoint): boolean {
    const [first = endpoint] = this.listEndpoints();
    return this.endpoints.indexOf(first) < this.endpoints.indexOf(endpoint);
  }

  recordSuccess(endpoint: Endpoint): void {
    this.#backoffs.delete(endpoint);
  }

  /** Reports a failure that permits a failover, and rethrows an abort, a fork or any other error. */
  async recordFailure(source: Source, error: unknown, isLatestRead: boolean): Promise<Failure> {
    const { endpoint, signal } = source;
    if (hasApiCode(error, "fork")) await this.verifier.checkForkReport(endpoint);
    signal?.throwIfAborted();
    if (!(error instanceof EndpointError || error instanceof StaleError)) throw error;
    // A working endpoint can lack a round.
    if (isLatestRead || error instanceof UnavailableError || error instanceof UnverifiableError) this.#extendBackoff(endpoint);
    this.onEndpointError?.(endpoint.name, error);
    return { endpoint, error };
  }

  /**
   * Returns the first successful attempt. Only a read of the latest or an unpublished round asks a failed endpoint again.
   * An attempt has one deadline for all its requests, after which the next endpoint is asked. It keeps running then,
   * because a long read can be honest, but for at most one more timeout once another endpoint has given a stale or missing round.
   */
  async readWithFailover<Value>(kind: ReadKind, signal: Signal, read: Read<Value>): Promise<Value> {
    // Failed reads of history must not delay the latest price.
    if (kind !== "latest" || this.#hasLatestReadFailed) await this.#waitForBackoff(signal);
    const attempts: Attempts<Value> = new Map();
    const scope = new RequestScope(signal);
    try {
      const value = await this.#runAttempts(kind, scope.signal, attempts, read);
      if (kind === "latest") this.#hasLatestReadFailed = false;
      return value;
    } catch (error) {
      if (kind === "latest") this.#hasLatestReadFailed = true;
      if (signal?.aborted !== true) throw error;
      // With a caller's timeout below the request timeout, the next read must not wait for the same hung endpoints.
      for (const endpoint of attempts.keys()) this.#extendBackoff(endpoint);
      throw signal.reason;
    } finally {
      scope.close();
    }
  }

  async #runAttempts<Value>(kind: ReadKind, signal: AbortSignal, attempts: Attempts<Value>, read: Read<Value>): Promise<Value> {
    const { hedgeDelayMs, requestTimeoutMs } = this.verifier.endpointSet;
    // A range can be large, so it is hedged later.
    const delayMs = kind === "range" ? Math.max(hedgeDelayMs, requestTimeoutMs / 2) : hedgeDelayMs;
    const remainingEndpoints = this.listEndpoints();
    const failures: Failure[] = [];
    const polls: Promise<Success<Value>>[] = [];
    while (failures.length < this.endpoints.length) {
      const endpoint = remainingEndpoints.shift();
      if (endpoint !== undefined) {
        const source = { endpoint, signal };
        const attempt = read(source).then(
          (value) => ({ endpoint, value }),
          (error: unknown) => this.recordFailure(source, error, kind === "latest"),
        );
        attempts.set(endpoint, attempt);
      }

      const timers: Promise<"hedge" | "deadline">[] = [];
      if (remainingEndpoints.length > 0) timers.push(sleep(delayMs, signal).then(() => "hedge"));
      else if (kind !== "range" && failures.some(mayBeFinal)) timers.push(this.#waitForDeadline(signal));
      const outcome = await Promise.race([...attempts.values(), ...polls, ...timers]);
      if (outcome === "hedge") continue;
      if (outcome === "deadline") {
        this.#recordSlowEndpoints([...attempts.keys()]);
        break;
      }

      if ("value" in outcome) {
        // An endpoint that was polled has overtaken all running attempts.
        const activeEndpoints = [...attempts.keys(), outcome.endpoint];
        this.recordSuccess(outcome.endpoint);
        this.#recordSlowEndpoints(activeEndpoints.slice(0, activeEndpoints.indexOf(outcome.endpoint)));
        return outcome.value;
      }
      attempts.delete(outcome.endpoint);
      failures.push(outcome);
      const isPolled = kind === "latest" || (kind === "lookup" && outcome.error instanceof NotPublishedError);
      if (isPolled && failures.length < this.endpoints.length) polls.push(this.#pollEndpoint(outcome, signal, read));
    }
    throw combineFailures(failures);
  }

  /**
   * Repeats a failed attempt after each hedge delay, until it succeeds or `signal` aborts. Later callers join the read,
   * and a hung endpoint would otherwise hide a new round from them until its timeout.
   */
  async #pollEndpoint<Value>(failure: Failure, signal: AbortSignal, read: Read<Value>): Promise<Success<Value>> {
    const { endpoint } = failure;
    for (;;) {
      await sleep(this.verifier.endpointSet.hedgeDelayMs, signal);
      try {
        return { endpoint, value: await read({ endpoint, signal }) };
      } catch (error) {
        // The read reports the newest stale round.
        if (error instanceof StaleError) failure.error = error;
        else if (!(error instanceof EndpointError)) throw error;
      }
    }
  }

  /** Waits for a request timeout without progress, so that an honest endpoint can finish many handovers. */
  async #waitForDeadline(signal: AbortSignal): Promise<"deadline"> {
    const { certificates, endpointSet } = this.verifier;
    for (;;) {
      const { verifiedCount } = certificates;
      await sleep(endpointSet.requestTimeoutMs, signal);
      if (certificates.verifiedCount === verifiedCount) return "deadline";
    }
  }

  #recordSlowEndpoints(endpoints: Endpoint[]): void {
    for (const endpoint of endpoints) {
      this.#extendBackoff(endpoint);
      this.onEndpointError?.(endpoint.name, new UnavailableError("no answer before that of another endpoint"));
    }
  }

  #extendBackoff(endpoint: Endpoint): void {
    const durationMs = Math.min(2 * (this.#backoffs.get(endpoint)?.durationMs ?? MIN_BACKOFF_MS / 2), MAX_BACKOFF_MS);
    this.#backoffs.delete(endpoint);
    this.#backoffs.set(endpoint, { durationMs, endTimeMs: performance.now() + addJitter(durationMs) });
  }

  /** Bounds the rate of retries while every endpoint is failing. */
  async #waitForBackoff(signal: Signal): Promise<void> {
    const endTimeMs = Math.min(...this.endpoints.map((endpoint) => this.#backoffs.get(endpoint)?.endTimeMs ?? 0));
    if (endTimeMs > performance.now()) await sleep(endTimeMs - performance.now(), signal);
  }

  async #runProbe(endpoint: Endpoint): Promise<void> {
    const { endpointSet, probePairs } = this.verifier;
    this.#probedEndpoints.add(endpoint);
    try {
      await runWithTimeout(undefined, endpointSet.hedgeDelayMs, (signal) =>
        readLatestRound(this.verifier, { endpoint, signal }, probePairs),
      );
      this.recordSuccess(endpoint);
    } catch {
      this.#extendBackoff(endpoint);
    } finally {
      this.#probedEndpoints.delete(endpoint);
    }
  }
}
