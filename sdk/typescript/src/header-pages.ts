import pLimit, { type LimitFunction } from "p-limit";
import { raceSignal } from "./util/cancellation.js";
import type { Endpoint, Source } from "./transport/endpoint.js";
import { UnavailableError } from "./util/errors.js";
import { fetchLinkedHeaders } from "./failover/ranges.js";
import { type CertifiedHeader, MAX_RANGE_ROUNDS, type Round } from "./chain/schema.js";
import type { Verifier } from "./failover/verifier.js";

/** About 55 KB. */
export const MIN_HEADER_PAGE_ROUNDS = 32;
const MAX_PAGE_GROWTH = 4;
/** Scales the page size after a cancellation, because the caller's deadline may be shorter than the request timeout. */
const CANCELED_PAGE_GROWTH = 0.5;
/** The fraction of the request timeout that a page should take. */
const PAGE_TIMEOUT_SHARE = 0.6;

export type HeaderPage = [CertifiedHeader, ...CertifiedHeader[]];
/** Returns a range of at most `roundCount` rounds. */
type RangeSelector = (roundCount: number) => [from: number, to: number];

interface EndpointState {
  runInSlot: LimitFunction;
  roundCount: number;
  /** The last timeout of a page of the smallest size. */
  timeoutError?: UnavailableError;
}

/** Requests one page at a time from each endpoint, and adapts its size to the throughput, because an incomplete one is discarded. */
export class HeaderPageFetcher {
  /** Counts the complete pages. */
  pageCount = 0;
  readonly #states = new Map<Endpoint, EndpointState>();

  constructor(private readonly verifier: Verifier) {}

  /** Calls `fetchLinkedHeaders` for the range that `selectRange` returns. */
  fetchPage(source: Source, selectRange: RangeSelector, pairs?: string[]): Promise<[Round, ...Round[]]> {
    const state = this.#states.get(source.endpoint) ?? { runInSlot: pLimit(1), roundCount: MIN_HEADER_PAGE_ROUNDS };
    this.#states.set(source.endpoint, state);
    const { timeoutError } = state;
    const page = state.runInSlot(() => {
      // Each queued page would otherwise wait for the timeouts of all earlier ones.
      if (state.timeoutError !== undefined && state.timeoutError !== timeoutError) throw state.timeoutError;
      return this.#fetchInSlot(source, selectRange, state, pairs);
    });
    return raceSignal(page, source.signal);
  }

  async #fetchInSlot(
    source: Source,
    selectRange: RangeSelector,
    state: EndpointState,
    pairs?: string[],
  ): Promise<[Round, ...Round[]]> {
    source.signal?.throwIfAborted();
    const { requestTimeoutMs } = source.endpoint;
    const [from, to] = selectRange(state.roundCount);
    const roundCount = to - from + 1;
    const startTimeMs = performance.now();
    const resizePage = (mayGrow: boolean) => {
      const maxGrowth = source.signal?.aborted === true ? CANCELED_PAGE_GROWTH : MAX_PAGE_GROWTH;
      const growth = Math.min((PAGE_TIMEOUT_SHARE * requestTimeoutMs) / (performance.now() - startTimeMs), maxGrowth);
      if (growth < 1 || mayGrow)
        state.roundCount = Math.min(Math.max(Math.floor(growth * roundCount), MIN_HEADER_PAGE_ROUNDS), MAX_RANGE_ROUNDS);
    };
    try {
      const page = await fetchLinkedHeaders(this.verifier, source, from, to, pairs);
      resizePage(roundCount === state.roundCount);
      this.pageCount++;
      return page;
    } catch (error) {
      resizePage(false);
      const wasSlow = performance.now() - startTimeMs > PAGE_TIMEOUT_SHARE * requestTimeoutMs;
      if (!(error instanceof UnavailableError) || !wasSlow) throw error;
      if (roundCount <= MIN_HEADER_PAGE_ROUNDS) {
        if (source.signal?.aborted !== true) state.timeoutError = error;
        throw error;
      }
      state.roundCount = MIN_HEADER_PAGE_ROUNDS;
      return this.#fetchInSlot(source, selectRange, state, pairs);
    }
  }
}
