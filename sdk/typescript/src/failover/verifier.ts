import * as v from "valibot";
import { AncestryChecker } from "../ancestry.js";
import { BackgroundChecks } from "./background-checks.js";
import { preloadPublicKeys } from "../chain/bls.js";
import { BranchChecker } from "../branches.js";
import { yieldToEventLoop } from "../util/cancellation.js";
import { Committee } from "../chain/committee.js";
import type { Endpoint, Source } from "../transport/endpoint.js";
import { UnverifiableError } from "../util/errors.js";
import type { Genesis } from "../chain/genesis.js";
import { checkExtends, checkHandoverSequence, checkHash, isHandover, verifyCertificate } from "../chain/header.js";
import { HeaderPageFetcher } from "../header-pages.js";
import { computeMaxLength } from "../chain/json.js";
import { verifyResults } from "../chain/results.js";
import {
  type CertifiedHeader,
  committeeSchema,
  forksSchema,
  handoversSchema,
  type Header,
  headerSchema,
  MAX_HANDOVER_PAGE_LENGTH,
  type Result,
  type Round,
  type TrustedHeader,
} from "../chain/schema.js";
import { Snapshot } from "../trust/snapshot.js";
import type { TrustState } from "../trust/state.js";

/** An answer has another network ID than the genesis file. */
export class WrongNetworkError extends UnverifiableError {}

/** Verifies answers against the trusted state, and fetches the handovers and committees that they depend on. */
export class Verifier {
  readonly genesis: Genesis;
  readonly branches: BranchChecker;
  readonly headerPages = new HeaderPageFetcher(this);
  readonly #ancestry = new AncestryChecker(this);
  readonly #newestPricedRounds = new Map<string, number>();
  readonly #forkReportChecks: BackgroundChecks;
  readonly #delistingChecks: BackgroundChecks;

  /** A read waits at most `maxCheckWaitMs` for a search for a fork, or for the proof of a delisting. */
  constructor(
    readonly trust: TrustState,
    maxCheckWaitMs: number,
    /** The endpoints that can supply the hash links for a round of another one. */
    readonly linkSources: readonly Endpoint[] = [],
  ) {
    this.branches = new BranchChecker(this, maxCheckWaitMs);
    this.#forkReportChecks = new BackgroundChecks(maxCheckWaitMs);
    this.#delistingChecks = new BackgroundChecks(maxCheckWaitMs);
    this.genesis = trust.genesis;
  }

  get newestRound(): number {
    return this.trust.newestHeader.round;
  }

  /** The committees whose documents are loaded. */
  get committees(): Committee[] {
    return [...this.trust.committees.values()];
  }

  /** Any one pair, which keeps an answer small if only its header matters. */
  get probePairs(): string[] {
    return this.genesis.committee.pairs.slice(0, 1);
  }

  /** Returns the newest verified round that prices `pair`, or 0. */
  getNewestPricedRound(pair: string): number {
    return this.#newestPricedRounds.get(pair) ?? 0;
  }

  /** Returns the committee of the header. */
  async verifyHeader(header: CertifiedHeader, source: Source): Promise<Committee> {
    this.#checkNetwork(header);
    await this.branches.checkBranch(header, source);
    return this.#verifyAcrossHandovers(header, source);
  }

  async verifyRound(round: Round, requestedPairs: string[] | undefined, source: Source): Promise<Snapshot> {
    this.#checkNetwork(round);
    await this.#ancestry.checkAncestry(round, source);
    const snapshot = this.#verifyResults(round, await this.verifyHeader(round, source), requestedPairs);
    await this.#checkDelistings(round, source);
    return snapshot;
  }

  /** Verifies consecutive rounds with one certificate per term: the hash links prove the rounds before it. */
  async verifyRange(rounds: Round[], requestedPairs: string[] | undefined, source: Source): Promise<Snapshot[]> {
    const last = rounds.at(-1);
    if (last !== undefined) {
      await this.branches.checkPastBranch(last, source);
      if (source.isHistoryRead === true) await this.branches.checkUnconfirmedRounds(last, source);
    }
    for (const [index, round] of rounds.entries()) {
      await yieldToEventLoop(source.signal);
      checkHash(round);
      const parent = rounds[index - 1];
      if (parent === undefined) {
        this.#checkNetwork(round);
        await this.branches.checkBranch(round, source);
      } else checkExtends(round, parent);
      await this.#ancestry.checkAncestry(round, source);
      const isLastOfTerm = isHandover(round) || index === rounds.length - 1;
      // The certificate of a conflicting round is the proof of a fork.
      if (isLastOfTerm || this.trust.findConflict(round) !== undefined) await this.#verifyAcrossHandovers(round, source);
    }

    const snapshots: Snapshot[] = [];
    for (const round of rounds) {
      await yieldToEventLoop(source.signal);
      // The certified last header of a term does not bound the timestamps of those that it links to.
      const committee = await this.#getActiveCommittee(round, source);
      snapshots.push(this.#verifyResults(round, committee, requestedPairs));
    }
    // The later rounds can claim only delistings whose committees this range has loaded.
    if (rounds[0] !== undefined) await this.#checkDelistings(rounds[0], source);
    return snapshots;
  }

  /** Checks an endpoint's report of a fork in the background. Throws ForkError if it is proven promptly. */
  async checkForkReport(source: Source): Promise<void> {
    await this.#forkReportChecks.runCheck(source, (checkSource) => this.#verifyForks(checkSource));
    this.trust.checkNotForked();
  }

  /** Throws ForkError if the first fork that the endpoint lists is real. */
  async #verifyForks(source: Source): Promise<void> {
    const [fork] = (await source.endpoint.getJson(forksSchema, "forks", {}, source.signal)).forks;
    if (fork === undefined) return;
    const { stored, conflicting } = fork;
    if (
      stored.height === conflicting.height &&
      stored.committee_hash === conflicting.committee_hash &&
      stored.hash !== conflicting.hash
    )
      await this.#verifyEquivocation(stored, conflicting, source);
    for (const header of [stored, conflicting]) await this.#verifyAcrossHandovers(header, source);
  }

  /**
   * Throws ForkError if one committee has certified both headers of one height. Its term need hold only the earlier
   * round: a branch that skips the round of a handover keeps the old committee for a later one.
   */
  async #verifyEquivocation(stored: CertifiedHeader, conflicting: CertifiedHeader, source: Source): Promise<void> {
    const [first, second] = stored.round <= conflicting.round ? [stored, conflicting] : [conflicting, stored];
    await this.#followHandovers(first, source);
    const committee = await this.#getActiveCommittee(first, source);
    for (const header of [first, second]) await this.checkCertificate(header, committee, source);
    this.trust.raiseFork(stored, conflicting, `their hashes are ${stored.hash} and ${conflicting.hash}`);
  }

  /** Verifies `header` under `committee`, whatever its term, and does not record it. */
  async checkCertificate(header: CertifiedHeader, committee: Committee, source: Source): Promise<void> {
    this.#checkNetwork(header);
    await this.#prepareVerification(header, committee, source);
    verifyCertificate(header, committee);
    checkHash(header);
  }

  /** Returns consecutive unverified handovers, from the one that committee `hash` signed. */
  async fetchHandovers(hash: string, { endpoint, signal }: Source): Promise<CertifiedHeader[]> {
    const maxLength = computeMaxLength(MAX_HANDOVER_PAGE_LENGTH, []);
    const { handovers } = await endpoint.getJson(handoversSchema, "handovers", { committee: hash }, signal, maxLength);
    checkHandoverSequence(handovers, hash);
    return handovers;
  }

  /** `TrustState.raiseFork` needs the committee of a header from the checkpoint, and reports its absence. */
  async preloadCommittee(trusted: TrustedHeader, source: Source): Promise<void> {
    await this.getCommittee(trusted.committee_hash, source).catch(() => undefined);
  }

  /** `hash` must come from a verified header. */
  async getCommittee(hash: string, { endpoint, signal }: Source): Promise<Committee> {
    let committee = this.trust.committees.get(hash);
    if (committee === undefined) {
      committee = new Committee(await endpoint.getJson(committeeSchema, `committees/${hash}`, {}, signal));
      if (committee.hash !== hash) throw new UnverifiableError(`committee document has hash ${committee.hash}, expected ${hash}`);
      this.trust.committees.set(hash, committee);
    }
    return committee;
  }

  /** Reports whether a loaded committee lists `pair` in `round` or earlier. */
  wasListed(pair: string, round: number): boolean {
    return this.trust.terms.some(
      (term) => term.first_round <= round && this.trust.committees.get(term.committee_hash)?.pairIndexes.has(pair),
    );
  }

  /** Loads the committees from that of `round` backwards, until each of `pairs` is in one. */
  async loadEarlierListings(pairs: string[], round: number, source: Source): Promise<void> {
    for (const term of this.trust.terms.filter((candidate) => candidate.first_round <= round).reverse()) {
      if (this.trust.committees.has(term.committee_hash)) continue;
      if (pairs.every((pair) => this.wasListed(pair, round))) return;
      await this.getCommittee(term.committee_hash, source);
    }
  }

  /** The status `delisted` is unsigned, so it only starts the search for a committee that proves it. */
  async #checkDelistings({ round, prices }: Round, source: Source): Promise<void> {
    const pairs = prices
      .filter(({ pair, status }) => status === "delisted" && !this.wasListed(pair, round))
      .map(({ pair }) => pair);
    if (pairs.length > 0)
      await this.#delistingChecks.runCheck(source, (checkSource) => this.loadEarlierListings(pairs, round, checkSource));
  }

  /** Takes a verified header and verified results. */
  createSnapshot(header: CertifiedHeader, committee: Committee, results: Result[] = []): Snapshot {
    // The certificate is dropped, because that of a known or linked header was not verified.
    return new Snapshot({ ...v.parse(headerSchema, header), hash: header.hash }, results, {
      committee,
      trust: this.trust,
      wasListed: (pair) => this.wasListed(pair, header.round),
    });
  }

  #verifyResults(round: Round, committee: Committee, requestedPairs: string[] | undefined): Snapshot {
    verifyResults(round, committee, requestedPairs);
    for (const { pair, status } of round.prices)
      if (status === "priced" && round.round > this.getNewestPricedRound(pair)) this.#newestPricedRounds.set(pair, round.round);
    return this.createSnapshot(round, committee, round.prices);
  }

  async #verifyAcrossHandovers(header: CertifiedHeader, source: Source): Promise<Committee> {
    await this.#followHandovers(header, source);
    return this.verifyInTerm(header, source);
  }

  /** Verifies handovers until a term has the committee that `header` names. */
  async #followHandovers(header: Header, source: Source): Promise<void> {
    const { trust } = this;
    while (header.round > this.newestRound && !trust.hasTerm(header.committee_hash)) {
      const termCount = trust.terms.length;
      for (const handover of await this.fetchHandovers(trust.newestHeader.next_committee_hash, source)) {
        // A concurrent attempt may have added this term.
        if (!trust.hasTerm(handover.next_committee_hash)) await this.verifyInTerm(handover, source);
      }
      if (trust.terms.length === termCount) {
        throw new UnverifiableError(`no handover leads to committee ${header.committee_hash} of round ${header.round}`);
      }
    }
  }

  async #getActiveCommittee(header: Header, source: Source): Promise<Committee> {
    this.#checkNetwork(header);
    this.trust.checkTerm(header);
    return this.getCommittee(header.committee_hash, source);
  }

  /** Keeps the synchronous part of `verifyCertificate` to one pairing check, in a task of its own. */
  async #prepareVerification(header: CertifiedHeader, committee: Committee, { signal }: Source): Promise<void> {
    await preloadPublicKeys(committee.selectQuorumKeys(header.certificate.signers), signal);
    await yieldToEventLoop(signal);
  }

  /** Verifies and records a header of a known term, without a check of its branch. */
  async verifyInTerm(header: CertifiedHeader, source: Source): Promise<Committee> {
    const { trust } = this;
    const committee = await this.#getActiveCommittee(header, source);
    if (!trust.hasVerified(header.hash)) {
      const conflict = trust.findConflict(header);
      if (conflict !== undefined) await this.preloadCommittee(conflict.trusted, source);
      await this.#prepareVerification(header, committee, source);
    }

    // A concurrent read may have added a term or found a fork during the awaits. The rest of this method is atomic.
    trust.checkUsable();
    trust.checkTerm(header);
    const isVerified = trust.hasVerified(header.hash);
    if (!isVerified) verifyCertificate(header, committee);
    checkHash(header);
    this.branches.postponeSkippedCheck(header, source.endpoint);
    if (!isVerified) trust.addHeader(header);
    if (header.hash === trust.newestHeader.hash) trust.postponedChecks.recordShown(source.endpoint, header.height);
    return committee;
  }

  #checkNetwork(header: Header): void {
    if (header.network_id !== this.genesis.networkId) {
      throw new WrongNetworkError(
        `round ${header.round} has network_id ${header.network_id}, expected ${this.genesis.networkId}`,
      );
    }
  }
}
