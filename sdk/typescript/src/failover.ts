import type { Endpoint } from "./endpoint.js";
import { EndpointError, NotPublishedError, PrunedError, StaleError, UnavailableError, UnverifiableError } from "./errors.js";
import type { Source } from "./verifier.js";

export type EndpointErrorHandler = (endpoint: string, error: EndpointError | StaleError) => void;

export interface Failure {
  endpoint: Endpoint;
  error: EndpointError | StaleError;
}

export const hasApiCode = (error: unknown, ...codes: string[]) =>
  error instanceof UnavailableError && error.apiCode !== undefined && codes.includes(error.apiCode);

/** Returns the newest stale value if there is one, and otherwise the most specific class among `failures`. */
export function combineFailures(failures: Failure[]): EndpointError | StaleError {
  const errors = failures.map((failure) => failure.error);
  const staleErrors = errors.filter((error) => error instanceof StaleError);
  const [newestStaleError] = staleErrors.sort((left, right) => right.snapshot.round - left.snapshot.round);
  if (newestStaleError !== undefined) return newestStaleError;
  const ErrorClass = [UnverifiableError, NotPublishedError, PrunedError].find((type) =>
    errors.some((error) => error instanceof type),
  );
  const details = failures.map(({ endpoint, error }) => `${endpoint.url}: ${error.message}`).join("; ");
  return new (ErrorClass ?? UnavailableError)(`every endpoint failed: ${details}`, { cause: new AggregateError(errors) });
}

/** The endpoints, in the order in which to try them. */
export class EndpointPool {
  #preferredIndex = 0;

  constructor(
    private readonly endpoints: Endpoint[],
    private readonly onEndpointError: EndpointErrorHandler | undefined,
  ) {}

  /** Returns every endpoint once, from the last good one on. */
  listEndpoints(): Endpoint[] {
    return [...this.endpoints.slice(this.#preferredIndex), ...this.endpoints.slice(0, this.#preferredIndex)];
  }

  /** Reports a failure that permits a failover, and rethrows an abort or any other error. */
  recordFailure({ endpoint, signal }: Source, error: unknown): Failure {
    signal?.throwIfAborted();
    if (!(error instanceof EndpointError || error instanceof StaleError)) throw error;
    this.onEndpointError?.(endpoint.url, error);
    return { endpoint, error };
  }

  async readWithFailover<Value>(signal: AbortSignal | undefined, read: (source: Source) => Promise<Value>): Promise<Value> {
    const failures: Failure[] = [];
    for (const endpoint of this.listEndpoints()) {
      try {
        const value = await read({ endpoint, signal });
        this.#preferredIndex = this.endpoints.indexOf(endpoint);
        return value;
      } catch (error) {
        failures.push(this.recordFailure({ endpoint, signal }, error));
      }
    }
    throw combineFailures(failures);
  }
}
