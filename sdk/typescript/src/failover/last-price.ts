import { hasApiCode, type Source } from "../transport/endpoint.js";
import { UnavailableError, UnverifiableError } from "../util/errors.js";
import { MIN_HEADER_PAGE_ROUNDS } from "../header-pages.js";
import { fetchLinkedHeaders, readRounds } from "./ranges.js";
import { fetchPair } from "./reads.js";
import { SharedRequests } from "../util/shared-requests.js";
import type { Snapshot } from "../trust/snapshot.js";
import type { Verifier } from "./verifier.js";

/** No round strictly between `pricedRound` and `endRound` has a price, by the certificates of the terms from `anchorRound` on. */
interface UnpricedRange {
  anchorRound: number;
  pricedRound: number;
  endRound: number;
}

/** Finds the newest round that prices a pair, and proves that no later one does. */
export class LastPriceFinder {
  /** By pair. */
  readonly #unpricedRanges = new Map<string, UnpricedRange>();
  readonly #pages = new SharedRequests<Snapshot[]>();

  constructor(private readonly verifier: Verifier) {}

  /**
   * Returns the newest round that prices `pair`, given that `latest` does not, or undefined if no fresh round does and the
   * endpoint knows no older one. The caller checks the age.
   * `minPricedRound` is the newest priced round that was verified before `latest` was requested, or 0.
   * If `isHedged`, the proof ends after one small page, because copies of the others would compete for the client's link.
   */
  async readLastPricedRound(
    source: Source,
    pair: string,
    latest: Snapshot,
    minPricedRound: number,
    isHedged: boolean,
  ): Promise<Snapshot | "unproven" | undefined> {
    const { verifier } = this;
    const { genesis, options } = verifier.trust;
    const from = Math.max(1, genesis.getRoundAt(options.now() - genesis.maxAgeMs));
    let snapshot: Snapshot | undefined;
    if (from <= latest.previousRound) {
      const recentRounds = await this.#readRange(source, pair, from, latest.previousRound);
      snapshot = recentRounds.findLast((candidate) => isPriced(candidate, pair));
    }
    try {
      snapshot ??= await verifier.verifyRound(
        await fetchPair(source, pair, { last_priced: "true", min_round: latest.round }),
        [pair],
        source,
      );
    } catch (error) {
      if (minPricedRound === 0 && hasApiCode(error, "never_priced", "unknown_pair", "delisted")) return undefined;
      throw error;
    }
    if (!isPriced(snapshot, pair))
      throw new UnverifiableError(`last_priced round ${snapshot.round} has no price for pair ${pair}`);
    if (snapshot.round < minPricedRound)
      throw new UnverifiableError(`last priced round ${snapshot.round} is older than verified priced round ${minPricedRound}`);
    const endRound = Math.min(from, latest.previousRound + 1);
    const partEnd = isHedged ? this.#getFirstUnprovenRound(pair, snapshot.round) + MIN_HEADER_PAGE_ROUNDS : endRound;
    await this.#proveUnpriced(source, pair, snapshot.round, Math.min(partEnd, endRound));
    return partEnd < endRound ? "unproven" : snapshot;
  }

  #getUnpricedRange(pair: string): UnpricedRange | undefined {
    const range = this.#unpricedRanges.get(pair);
    return range?.anchorRound === this.verifier.trust.anchorRound ? range : undefined;
  }

  #getFirstUnprovenRound(pair: string, pricedRound: number): number {
    const range = this.#getUnpricedRange(pair);
    return range?.pricedRound === pricedRound ? range.endRound : pricedRound + 1;
  }

  /** Throws unless the rounds strictly between `pricedRound` and `endRound` have no price of `pair`. Keeps its progress. */
  async #proveUnpriced(source: Source, pair: string, pricedRound: number, endRound: number): Promise<void> {
    const { verifier } = this;
    const { anchorRound } = verifier.trust;
    let from = 0;
    // Another endpoint's attempt can advance the range too.
    const getFrom = () => Math.max(from, this.#getFirstUnprovenRound(pair, pricedRound));
    const selectRange = (roundCount: number): [number, number] => [
      Math.min(getFrom(), endRound - 1),
      Math.min(getFrom() + roundCount, endRound) - 1,
    ];
    while (getFrom() < endRound) {
      const key = [source.endpoint.url, pair, pricedRound, getFrom()].join(" ");
      const page = await this.#pages.join(key, source.signal, async (signal) => {
        const sharedSource = { ...source, signal };
        // A short rest does not queue behind other pages.
        const rounds = await (getFrom() + MIN_HEADER_PAGE_ROUNDS >= endRound
          ? fetchLinkedHeaders(verifier, sharedSource, ...selectRange(MIN_HEADER_PAGE_ROUNDS), [pair])
          : verifier.headerPages.fetchPage(sharedSource, selectRange, [pair]));
        return verifier.verifyRange(rounds, [pair], sharedSource);
      });
      for (const snapshot of page) {
        if (snapshot.round < endRound && isPriced(snapshot, pair))
          throw new UnverifiableError(
            `round ${snapshot.round} has a newer price of ${pair} than last_priced round ${pricedRound}`,
          );
        const nextRound = snapshot.isListed(pair)
          ? snapshot.round + 1
          : this.verifier.trust.terms.find((term) => term.first_round > snapshot.round)?.first_round;
        from = Math.min(nextRound ?? Infinity, endRound);
      }
      // The range of an older price ends before the next price, so the newest range has the highest endRound.
      if (from > (this.#getUnpricedRange(pair)?.endRound ?? 0))
        this.#unpricedRanges.set(pair, { anchorRound, pricedRound, endRound: from });
    }
  }

  /** Returns at least the published rounds from round `from` to round `to`. */
  async #readRange(source: Source, pair: string, from: number, to: number): Promise<Snapshot[]> {
    const snapshots = await readRounds(this.verifier, source, from, to - from + 1, [pair]);
    if ((snapshots.at(-1)?.round ?? 0) < to) throw new UnavailableError(`range from round ${from} ends before round ${to}`);
    return snapshots;
  }
}

function isPriced(snapshot: Snapshot, pair: string): boolean {
  return snapshot.findHistoricalPrice(pair) !== undefined;
}
