import { raceSignal, runWithTimeout, sleep } from "../util/cancellation.js";
import type { Endpoint } from "../transport/endpoint.js";
import { EndpointError } from "../util/errors.js";
import { type PairListing, readPairs } from "./pairs.js";
import type { Reader } from "./reader.js";
import { parsePair } from "../chain/schema.js";
import type { Snapshot } from "../trust/snapshot.js";
import type { Verifier } from "./verifier.js";

type Delisting = Extract<PairListing, { status: "delisted" }>;

interface Search {
  committeeHash: string;
  answers: Delisting[][];
  /** When each endpoint may be asked again, on the monotonic clock. */
  retryTimesMs: Map<Endpoint, number>;
  /** Resolves when the last requests have ended or are late. */
  promptAnswers: Promise<void>;
  /** Resolves when one of the first requests has an answer, or they have failed or are late. */
  firstAnswer?: Promise<void>;
}

/** Asks every endpoint for its delistings, until it has answered in this term, because an omission is unverifiable. */
export class DelistingSearch {
  #newestSearch: Search | undefined;

  constructor(
    private readonly verifier: Verifier,
    private readonly endpoints: Endpoint[],
    private readonly reader: Reader,
    private readonly hedgeDelayMs: number,
  ) {}

  /** Lets `snapshot` tell DelistedError from NotListedError for `pairText`, if an endpoint can prove it. */
  async findDelisting(snapshot: Snapshot, pairText: string, signal: AbortSignal | undefined): Promise<void> {
    if (snapshot.isListed(pairText)) return;
    const { verifier } = this;
    const pair = parsePair(pairText);
    if (verifier.wasListed(pair, snapshot.round)) return;
    await raceSignal(this.#getDelistings(), signal);

    // An endpoint reports only a pair's last listing, so an earlier one needs a search of the committees.
    const isListedLater = verifier.committees.some((committee) => committee.pairIndexes.has(pair));
    if (!isListedLater || verifier.wasListed(pair, snapshot.round)) return;
    try {
      await this.reader.runRead("lookup", signal, (source) => verifier.loadEarlierListings([pair], snapshot.round, source));
    } catch (error) {
      if (!(error instanceof EndpointError)) throw error;
    }
  }

  /** Precedes the return of a whole round, which makes no request itself. It waits up to a hedge delay, once per committee. */
  async waitForDelistings(signal: AbortSignal | undefined): Promise<void> {
    const { terms, committees, newestHeader } = this.verifier.trust;
    if (terms.every((term) => term.first_round > newestHeader.round || committees.has(term.committee_hash))) return;
    if (this.#newestSearch?.committeeHash !== newestHeader.committee_hash) void this.#getDelistings();
    await raceSignal(this.#newestSearch?.firstAnswer ?? Promise.resolve(), signal);
    this.verifier.trust.checkNotForked();
  }

  /** Returns one endpoint's `listings` with the last delisting of each pair that they omit. */
  async addDelistings(listings: PairListing[], signal: AbortSignal | undefined): Promise<PairListing[]> {
    const listingsByPair = new Map(listings.map((listing) => [listing.pair, listing]));
    for (const delisting of await raceSignal(this.#getDelistings(), signal)) {
      const known = listingsByPair.get(delisting.pair);
      if (known === undefined || (known.status === "delisted" && known.lastListedRound < delisting.lastListedRound))
        listingsByPair.set(delisting.pair, delisting);
    }
    return [...listingsByPair.values()];
  }

  /** Waits for one answer, and then for a hedge delay. Later answers serve later calls. */
  async #getDelistings(): Promise<Delisting[]> {
    const { trust, genesis } = this.verifier;
    const committeeHash = trust.newestHeader.committee_hash;
    if (committeeHash === genesis.committee.hash) return [];
    if (this.#newestSearch?.committeeHash !== committeeHash)
      this.#newestSearch = { committeeHash, answers: [], retryTimesMs: new Map(), promptAnswers: Promise.resolve() };
    const search = this.#newestSearch;

    const dueEndpoints = this.endpoints.filter((endpoint) => performance.now() >= (search.retryTimesMs.get(endpoint) ?? 0));
    if (dueEndpoints.length > 0) search.promptAnswers = this.#askEndpoints(search, dueEndpoints);
    await search.promptAnswers;
    return search.answers.flat();
  }

  async #askEndpoints(search: Search, endpoints: Endpoint[]): Promise<void> {
    const attempts = endpoints.map(async (endpoint) => {
      search.retryTimesMs.set(endpoint, performance.now() + 2 * endpoint.requestTimeoutMs);
      const { listings } = await runWithTimeout(undefined, endpoint.requestTimeoutMs, (signal) =>
        readPairs(this.verifier, { endpoint, signal }),
      );
      search.answers.push(listings.filter((listing) => listing.status === "delisted"));
      search.retryTimesMs.set(endpoint, Infinity);
    });
    const allAttempts = Promise.allSettled(attempts);
    const anyAnswer = Promise.any(attempts).catch(() => undefined);
    search.firstAnswer ??= sleep(this.hedgeDelayMs, undefined, anyAnswer);
    if (search.answers.length === 0) await anyAnswer;
    await sleep(this.hedgeDelayMs, undefined, allAttempts);
    if (search.answers.length === 0) search.retryTimesMs.clear();
  }
}
