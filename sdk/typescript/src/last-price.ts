import { hasApiCode, type Source } from "./endpoint.js";
import { UnavailableError, UnverifiableError } from "./errors.js";
import { readRounds } from "./ranges.js";
import { fetchPair } from "./reads.js";
import { MAX_RANGE_ROUNDS } from "./schema.js";
import { SharedRequests } from "./shared-requests.js";
import type { Snapshot } from "./snapshot.js";
import type { Verifier } from "./verifier.js";

/** Finds the newest round that prices a pair, and proves that no later one does. */
export class LastPriceFinder {
  /** By pair. No round strictly between `pricedRound` and `endRound` prices it. */
  readonly #unpricedRanges = new Map<string, { pricedRound: number; endRound: number }>();
  readonly #pages = new SharedRequests<Snapshot[]>();

  constructor(private readonly verifier: Verifier) {}

  /**
   * Returns the newest round that prices `pair`, given that `latest` does not, or undefined if no fresh round does and the
   * endpoint knows no older one. The caller checks the age.
   * `minPricedRound` is the newest priced round that was verified before `latest` was requested, or 0.
   */
  async readLastPricedRound(
    source: Source,
    pair: string,
    latest: Snapshot,
    minPricedRound: number,
  ): Promise<Snapshot | undefined> {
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
    await this.#proveUnpriced(source, pair, snapshot.round, Math.min(from, latest.previousRound + 1));
    return snapshot;
  }

  /** Throws unless the rounds strictly between `pricedRound` and `endRound` have no price of `pair`. Keeps its progress. */
  async #proveUnpriced(source: Source, pair: string, pricedRound: number, endRound: number): Promise<void> {
    const proven = this.#unpricedRanges.get(pair);
    let from = proven?.pricedRound === pricedRound ? proven.endRound : pricedRound + 1;
    while (from < endRound) {
      const to = Math.min(endRound, from + MAX_RANGE_ROUNDS) - 1;
      const page = await this.#pages.join([source.endpoint.url, pair, from, to].join(" "), source.signal, (signal) =>
        this.#readRange({ ...source, signal }, pair, from, to),
      );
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
      if (from > (this.#unpricedRanges.get(pair)?.endRound ?? 0)) this.#unpricedRanges.set(pair, { pricedRound, endRound: from });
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
