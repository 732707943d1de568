import type { Endpoint, Source } from "../transport/endpoint.js";
import { RequestScope, sleep } from "../util/cancellation.js";
import { EndpointError } from "../util/errors.js";

/** The endpoints of one client, in the configured order. */
export interface EndpointSet {
  endpoints: readonly Endpoint[];
  hedgeDelayMs: number;
  requestTimeoutMs: number;
}

/**
 * Runs `request` on the endpoint of `source`, and on one more after each failure or hedge delay. It suits data that is verified
 * independently of the answer that needs it. If all fail, it throws the failure of `source`, so no other's is attributed to it.
 */
export async function requestFromAny<Value>(
  { endpoints, hedgeDelayMs }: EndpointSet,
  source: Source,
  request: (source: Source) => Promise<Value>,
): Promise<Value> {
  const { signal, close } = new RequestScope(source.signal);
  const attempts = [request({ endpoint: source.endpoint, signal })];
  try {
    for (const endpoint of endpoints.filter((other) => other !== source.endpoint)) {
      const [outcome] = (await Promise.race([Promise.allSettled([Promise.any(attempts)]), sleep(hedgeDelayMs, signal)])) ?? [];
      if (outcome?.status === "fulfilled") return outcome.value;
      attempts.push(request({ endpoint, signal }));
    }
    return await Promise.any(attempts).catch((error: unknown) => {
      const errors = (error as AggregateError).errors as unknown[];
      throw errors.find((cause) => !(cause instanceof EndpointError)) ?? errors[0];
    });
  } finally {
    close();
  }
}
