import { raceSignal } from "./cancellation.js";
import { EndpointError } from "./errors.js";
import type { EndpointPool } from "./failover.js";
import { type PairListing, readPairs } from "./pairs.js";
import type { Reader } from "./reader.js";
import { parsePair } from "./schema.js";
import type { Snapshot } from "./snapshot.js";
import type { Verifier } from "./verifier.js";

type Delisting = Extract<PairListing, { status: "delisted" }>;

/** Asks every endpoint for its delistings, once per term, because an omission is unverifiable. */
export class DelistingSearch {
  #newestSearch: { committeeHash: string; delistings: Promise<Delisting[]> } | undefined;

  constructor(
    private readonly verifier: Verifier,
    private readonly pool: EndpointPool,
    private readonly reader: Reader,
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

  async #getDelistings(): Promise<Delisting[]> {
    const { trust, genesis } = this.verifier;
    const committeeHash = trust.newestHeader.committee_hash;
    if (committeeHash === genesis.committee.hash) return [];
    if (this.#newestSearch?.committeeHash !== committeeHash)
      this.#newestSearch = { committeeHash, delistings: this.#collectDelistings() };
    return this.#newestSearch.delistings;
  }

  async #collectDelistings(): Promise<Delisting[]> {
    const answers = await this.pool.askEveryEndpoint((source) => readPairs(this.verifier, source));
    if (answers.length === 0) this.#newestSearch = undefined;
    return answers.flatMap(({ listings }) => listings.filter((listing) => listing.status === "delisted"));
  }
}
