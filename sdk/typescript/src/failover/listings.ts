import type { Committee } from "../chain/committee.js";
import { ZERO_HASH } from "../chain/encoding.js";
import { isHandover } from "../chain/header.js";
import type { Header, Pairs } from "../chain/schema.js";
import { type Endpoint, ignoreEndpointError } from "../transport/endpoint.js";
import type { Snapshot } from "../trust/snapshot.js";
import { raceSignal, type Signal, sleep } from "../util/cancellation.js";
import { SharedRequests } from "../util/shared-requests.js";
import { requestFromAny } from "./hedging.js";
import type { EndpointPool } from "./pool.js";
import type { Verifier } from "./verifier.js";

const PRELOAD_RETRY_INTERVAL_MS = 60_000;

export type PairListing =
  | { pair: string; status: "listed" }
  /** `effectiveRound` is the earliest round of the committee that lists or delists the pair. */
  | { pair: string; status: "pending_listing" | "pending_delisting"; effectiveRound: number }
  | { pair: string; status: "delisted"; lastListedRound: number };

/**
 * Derives listings from verified committees alone, so no endpoint can invent or omit one. A committee of version 2 names
 * its former pairs. Those that were delisted before the first such committee show only in the committees of version 1.
 */
export class Listings {
  readonly #requests = new SharedRequests<void>();
  #promptPreload: Promise<void> | undefined;
  /** On the monotonic clock. */
  #nextPreloadTimeMs = 0;

  constructor(
    private readonly verifier: Verifier,
    private readonly pool: EndpointPool,
  ) {}

  /**
   * Lets `snapshot` tell DelistedError from NotListedError for `pairs`, or else for any pair, since it makes no request itself.
   * It delays the reads of a client by one hedge delay in total.
   */
  async prepareSnapshot(snapshot: Snapshot, pairs: Pairs, signal: Signal): Promise<void> {
    if (pairs?.every((pair) => this.verifier.trust.wasListed(pair, snapshot.round))) return;
    const { hedgeDelayMs } = this.verifier.endpointSet;
    if (performance.now() >= this.#nextPreloadTimeMs) {
      this.#nextPreloadTimeMs = performance.now() + PRELOAD_RETRY_INTERVAL_MS;
      const preload = this.loadVersion1Committees(undefined).catch(() => undefined);
      this.#promptPreload ??= sleep(hedgeDelayMs, undefined, preload);
    }
    await raceSignal(this.#promptPreload ?? Promise.resolve(), signal);
  }

  /** Loads all committees of version 1 and their successor, once. */
  loadVersion1Committees(callerSignal: Signal): Promise<void> {
    return this.#requests.join("", callerSignal, async (signal) => {
      for (const term of this.verifier.trust.terms)
        if ((await this.#getCommittee(term.committee_hash, signal)).version > 1) return;
    });
  }

  /** Returns the last round of the newest listing of `pair` that ended before `round`, or undefined if there is none. */
  async findLastListedRound(round: number, pair: string, signal: Signal): Promise<number | undefined> {
    for (const term of this.verifier.trust.terms.filter(({ first_round }) => first_round <= round).reverse()) {
      const committee = await this.#getCommittee(term.committee_hash, signal);
      if (committee.pairIndexes.has(pair)) continue;
      if (!committee.formerPairs.has(pair)) await this.loadVersion1Committees(signal);
      return this.#listDelistings(term.first_round, committee).get(pair);
    }
    return undefined;
  }

  /** Takes a verified `header`. It lacks a pair whose only committees are of version 1, and that no endpoint supplies. */
  async listPairs(header: Header, signal: Signal): Promise<PairListing[]> {
    const hasPending = !isHandover(header) && header.pending_committee_hash !== ZERO_HASH;
    const effectiveRound = hasPending ? header.activation_round : header.round + 1;
    const committee = await this.#getCommittee(header.committee_hash, signal);
    const next = await this.#getCommittee(hasPending ? header.pending_committee_hash : header.next_committee_hash, signal);
    await this.loadVersion1Committees(signal).catch(ignoreEndpointError);

    const listings = new Map<string, PairListing>();
    for (const pair of committee.pairs)
      listings.set(
        pair,
        next.pairIndexes.has(pair) ? { pair, status: "listed" } : { pair, status: "pending_delisting", effectiveRound },
      );
    for (const pair of next.pairs)
      if (!listings.has(pair)) listings.set(pair, { pair, status: "pending_listing", effectiveRound });
    for (const [pair, lastListedRound] of this.#listDelistings(header.round, committee))
      if (!listings.has(pair)) listings.set(pair, { pair, status: "delisted", lastListedRound });
    return [...listings.values()];
  }

  /** Returns the last round before the term of `round` that lists each pair, as far as its `committee` and the loaded ones show. */
  #listDelistings(round: number, committee: Committee): Map<string, number> {
    const { terms, committees } = this.verifier.trust;
    const lastRoundsByCommittee = new Map<string, number>();
    const lastRoundsByPair = new Map<string, number>();
    for (const [index, { committee_hash: hash }] of terms.entries()) {
      const lastRound = (terms[index + 1]?.first_round ?? Infinity) - 1;
      if (lastRound >= round) break;
      lastRoundsByCommittee.set(hash, lastRound);
      for (const pair of committees.get(hash)?.pairs ?? []) lastRoundsByPair.set(pair, lastRound);
    }
    for (const [pair, { committee_hash: hash }] of committee.formerPairs) {
      const lastRound = lastRoundsByCommittee.get(hash);
      if (lastRound !== undefined) lastRoundsByPair.set(pair, lastRound);
    }
    return lastRoundsByPair;
  }

  /** An endpoint that lacks an old committee is not demoted for it. */
  async #getCommittee(hash: string, signal: Signal): Promise<Committee> {
    const { trust, endpointSet, certificates } = this.verifier;
    const committee = trust.committees.get(hash);
    if (committee !== undefined) return committee;
    const [endpoint] = this.pool.listEndpoints() as [Endpoint];
    return requestFromAny(endpointSet, { endpoint, signal }, (source) => certificates.getCommittee(hash, source));
  }
}
