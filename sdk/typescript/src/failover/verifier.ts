import { ZERO_HASH } from "../chain/encoding.js";
import type { Genesis } from "../chain/genesis.js";
import {
  checkExtends,
  checkHash,
  findContradiction,
  hashHeader,
  isHandover,
  isUncertified,
  provesRetirement,
} from "../chain/header.js";
import { getLeafIndex, type HistoryLeaf, matchLeaf } from "../chain/history.js";
import { verifyPackedResults } from "../chain/packed-results.js";
import { verifyResults, verifyResultsWithoutCommittee } from "../chain/results.js";
import type { CertifiedHeader, Pairs, RangeAnswer, Round, TrustedHeader } from "../chain/schema.js";
import { extractHeader, MAX_RANGE_ROUNDS, MAX_WINDOW_LEAF_COUNT } from "../chain/schema.js";
import { type Endpoint, ignoreEndpointError, type Query, type Source } from "../transport/endpoint.js";
import * as routes from "../transport/routes.js";
import { Anchor } from "../trust/anchor.js";
import { Snapshot } from "../trust/snapshot.js";
import type { TrustState } from "../trust/state.js";
import { BackgroundTasks } from "../util/background-tasks.js";
import { runWithTimeout } from "../util/cancellation.js";
import { NotPublishedError, TruncatedError, UnavailableError, UnverifiableError } from "../util/errors.js";
import { CertificateVerifier } from "./certificates.js";
import { type EndpointSet, requestFromAny } from "./hedging.js";
import { RetirementCheck } from "./retirement.js";

/** Bounds the requests for one truncation. */
const MAX_FOLLOWED_RESTARTS = 4;
const MAX_CONCURRENT_PROOFS = 8;
const OTHER_LEAF_REASON = "the history of the higher one lacks the lower one";

/** An unverified header. That of a latest value can carry the last leaves of its history. */
type HeaderAnswer = CertifiedHeader & Pick<Round, "history">;

export interface RoundSelection {
  pairs: Pairs;
  /** The caller needs only the results of `pairs`, so the round's committee is not loaded if it lists them. */
  isResultOnly?: boolean;
}

export const selectResult = (pair: string): RoundSelection => ({ pairs: [pair], isResultOnly: true });

const createTermError = ({ round, committee_hash }: CertifiedHeader) =>
  new UnverifiableError(`round ${round} is outside the term of committee ${committee_hash}`);

/** The endpoint's latest round is older than one that the client has verified. */
export class BehindError extends UnavailableError {}

/** Refuses a round of a retired committee while the network publishes format 1. `linkFormat1Headers` can prove it. */
export class NoFormat1ProofError extends UnavailableError {}

/** Proves that headers are in the chain of the checkpoint, and fetches what those proofs need. */
export class Verifier {
  readonly genesis: Genesis;
  readonly certificates: CertificateVerifier;
  readonly retirement: RetirementCheck;
  readonly #forkReportChecks: BackgroundTasks<Endpoint, void>;
  readonly #linkedHashes = new Set<string>();
  #lastHandover: Anchor | undefined;

  constructor(
    readonly trust: TrustState,
    readonly endpointSet: EndpointSet,
  ) {
    this.genesis = trust.genesis;
    this.certificates = new CertificateVerifier(trust);
    this.retirement = new RetirementCheck(trust, this.certificates, endpointSet, (source) => this.#readLatestHeader(source));
    this.#forkReportChecks = new BackgroundTasks(endpointSet.requestTimeoutMs);
  }

  /** Any one pair, which keeps an answer small if only its header matters. */
  get probePairs(): string[] {
    const { committees, newestHeader } = this.trust;
    return (committees.get(newestHeader.committee_hash) ?? this.genesis.committee).pairs.slice(0, 1);
  }

  /** Asks for history proofs, but only once the network publishes format 2: a node of format 1 rejects the parameter. */
  get proofQuery(): Query {
    return this.trust.anchor.hasHistoryRoot ? { proof: "true" } : {};
  }

  /** Verifies that `header` is certified and in the chain, and advances the checkpoint to it if it is newer. */
  async verifyHeader(header: HeaderAnswer, source: Source): Promise<void> {
    const isMarkedBase = await this.#proveMembership(header, source);
    if (isMarkedBase || this.trust.isHandoverBase(header)) await this.certificates.verifyFinal(header, source);
  }

  /** As `verifyHeader`, for a header that need not be the latest. One with the certificate of a restart is only in the chain. */
  async verifyPastHeader(header: HeaderAnswer, source: Source): Promise<void> {
    const { trust } = this;
    this.certificates.checkNetwork(header);
    // Its committee may have retired since, and then only a later header proves it.
    if (header.round > trust.newestRound && (!trust.isFresh(header) || isUncertified(header)))
      await this.#refreshCheckpoint(source, header.round + Number(isUncertified(header)));
    if (!isUncertified(header)) return this.verifyHeader(header, source);
    if (header.round > trust.newestRound)
      throw new UnavailableError(`no certified round follows the restart from round ${header.round}`);
    await this.#proveMembership(header, source);
    // Otherwise an endpoint could hide any round.
    await this.certificates.verifyLink(header, source);
  }

  /** Verifies an answer for the latest round: it is fresh, and not older than `minRound`. */
  async verifyLatestRound(answer: routes.RoundAnswer, minRound: number, source: Source): Promise<Snapshot> {
    const { round } = answer;
    // An older round of another branch is a fork, and not an endpoint that lags, so the proof comes first.
    await this.verifyHeader(round, source);
    if (round.round < minRound) throw new BehindError(`latest round ${round.round} is behind verified round ${minRound}`);
    const snapshot = await this.verifyResults(answer, source);
    snapshot.checkAge();
    return snapshot;
  }

  /** Takes a round whose header is verified. */
  async verifyResults({ round, pairs, isResultOnly }: RoundSelection & { round: Round }, source: Source): Promise<Snapshot> {
    const { trust, certificates } = this;
    if (isResultOnly === true && pairs !== undefined && !trust.committees.has(round.committee_hash)) {
      const current = await certificates.getCommittee(trust.newestHeader.committee_hash, source);
      if (verifyResultsWithoutCommittee(round, current, pairs)) return new Snapshot(round, round.prices, undefined, trust);
    }
    const committee = await certificates.getCommittee(round.committee_hash, source);
    if (round.packed) return new Snapshot(round, verifyPackedResults(round, round.packed, committee, pairs), committee, trust);
    verifyResults(round, committee, pairs);
    return new Snapshot(round, round.prices, committee, trust);
  }

  /** Calls `fetchRounds` with the parameters that attach the proof of the last round, which saves `verifyPastHeader` a request. */
  async fetchWithProof<Answer extends RangeAnswer>(source: Source, fetchRounds: (query: Query) => Promise<Answer>) {
    if (this.trust.isStale && !this.trust.anchor.hasHistoryRoot) await this.#refreshCheckpoint(source, 0);
    const { anchor } = this.trust;
    const answer = await fetchRounds(anchor.hasHistoryRoot && anchor.treeSize > 0 ? { tree_size: anchor.treeSize } : {});
    const last = answer.rounds.at(-1);
    try {
      if (last?.history_proof) anchor.addProof(getLeafIndex(last), last.history_proof);
    } catch (error) {
      // An honest endpoint has another tree after a truncation or a fork, which `#proveAncestor` then finds.
      ignoreEndpointError(error);
    }
    return answer;
  }

  /** Proves the leaves from that of `header` on with two requests, for a subscription that is about to read them all. */
  async prefetchLeaves(header: CertifiedHeader, source: Source): Promise<void> {
    const { anchor } = this.trust;
    const index = getLeafIndex(header);
    const end = Math.min(index + MAX_WINDOW_LEAF_COUNT, anchor.treeSize);
    if (!anchor.hasHistoryRoot || index >= end || anchor.findLeaf(index) !== undefined) return;
    if (end < anchor.treeSize) anchor.addProof(end, await routes.fetchHistoryProof(source, anchor.treeSize, end));
    anchor.addWindow(await routes.fetchHistoryWindow(source, end, end - index), end);
  }

  /** Proves `first` and its successors by their hash links to a round of the current committee. It keeps one hash for each round. */
  async linkFormat1Headers(first: CertifiedHeader, source: Source): Promise<void> {
    const { round: newestRound, next_committee_hash: committeeHash } = this.trust.newestHeader;
    const hashes = [first.hash];
    let last = first;
    // An endpoint could otherwise spend a timeout on each round.
    for (let isFull = true; last.committee_hash !== committeeHash && last.round < newestRound;) {
      if (!isFull) throw new NotPublishedError(`round ${last.round + 1} is not published`);
      const page = await routes.fetchPage(source, { from: last.round + 1, pairs: this.probePairs }, MAX_RANGE_ROUNDS);
      isFull = page.isFull;
      for (const child of page.rounds) {
        checkHash(child);
        checkExtends(child, last);
        hashes.push((last = child).hash);
      }
    }
    await this.verifyHeader(last, source);
    for (const hash of hashes) this.#linkedHashes.add(hash);
  }

  /** Checks an endpoint's report of a fork in the background. Throws ForkError if it is proven promptly. */
  async checkForkReport(endpoint: Endpoint): Promise<void> {
    // A search for a fork must not cost a read more than a silent endpoint does.
    await this.#forkReportChecks.joinTask(endpoint, this.endpointSet.hedgeDelayMs / 2, async (signal) => {
      const [fork] = (await routes.fetchForks({ endpoint, signal })).forks;
      for (const header of fork ? [fork.stored, fork.conflicting] : [])
        await this.verifyHeader(header, { endpoint, signal }).catch(ignoreEndpointError);
    });
    this.trust.checkNotForked();
  }

  /** An endpoint whose latest round is below `minRound` does not end the requests to the others. */
  async #refreshCheckpoint(source: Source, minRound: number): Promise<void> {
    await requestFromAny(this.endpointSet, source, async (anySource) => {
      const { round } = await this.#readLatestHeader(anySource);
      if (round < minRound) throw new UnavailableError(`latest round ${round} is below round ${minRound}`);
    }).catch(ignoreEndpointError);
  }

  /** Returns the endpoint's latest header, verified. */
  async #readLatestHeader(source: Source): Promise<CertifiedHeader> {
    const { round } = await routes.fetchRound(source, this.probePairs, this.proofQuery);
    await this.#proveMembership(round, source, true);
    return extractHeader(round);
  }

  /** Proves that `header` is in the chain. Returns whether it is the base of a restart, whose prices need its own certificate. */
  async #proveMembership(header: HeaderAnswer, source: Source, isLatest = false): Promise<boolean> {
    this.certificates.checkNetwork(header);
    // A concurrent read can move the checkpoint during each attempt to advance it.
    while (header.round > this.trust.newestRound) await this.#advanceCheckpoint(header, source);

    checkHash(header);
    const { newestHeader, terms } = this.trust;
    this.trust.checkUsable();
    if (header.hash !== newestHeader.hash) return this.#proveAncestor(header, source, isLatest);
    if (newestHeader.certificate === undefined && header.round > 0) {
      await this.certificates.verifyFinal(header, source);
      if (newestHeader === this.trust.newestHeader) this.trust.advanceTo(new Anchor(extractHeader(header)), terms);
    }
    return false;
  }

  async #proveAncestor(header: CertifiedHeader, source: Source, isLatest: boolean): Promise<boolean> {
    const { anchor } = this.trust;
    const reason = findContradiction(anchor.header, header);
    if (reason !== undefined) return this.#rejectConflict(anchor.header, header, reason, source);
    const index = getLeafIndex(header);
    if (!anchor.hasHistoryRoot && anchor.findLeaf(index) === undefined) {
      await this.#verifyWithoutHistoryRoot(header, source);
      return false;
    }

    const leaf = await this.#loadLeaf(anchor, index, source, !isLatest);
    const match = matchLeaf(header, leaf);
    return match === undefined ? this.#rejectConflict(anchor.header, header, OTHER_LEAF_REASON, source) : match.isRestartBase;
  }

  /** With `mayUseLatest`, an endpoint without the tree of `anchor` proves the leaf under its own latest header. */
  async #loadLeaf(anchor: Anchor, index: number, source: Source, mayUseLatest = false): Promise<HistoryLeaf> {
    const fetchLeaf = async (anySource: Source, tree = anchor): Promise<HistoryLeaf> => {
      try {
        return tree.findLeaf(index) ?? tree.addProof(index, await routes.fetchHistoryProof(anySource, tree.treeSize, index));
      } catch (error) {
        if (!mayUseLatest || tree !== anchor) throw error;
        // That header also shows a fork or a truncation.
        const latest = await this.#readLatestHeader(anySource).catch(ignoreEndpointError);
        if (latest === undefined || latest.hash === anchor.header.hash || latest.format_version === 1) throw error;
        return fetchLeaf(anySource, new Anchor(latest, this.trust.anchor));
      }
    };
    return anchor.findLeaf(index) ?? requestFromAny(this.endpointSet, source, fetchLeaf);
  }

  /** While the network publishes format 1, a past header rests on its certificate, so its committee must still be in office. */
  async #verifyWithoutHistoryRoot(header: CertifiedHeader, source: Source): Promise<void> {
    const { trust, genesis } = this;
    if (this.#linkedHashes.has(header.hash)) return;
    if (trust.isStale)
      await this.retirement.checkCandidate({ header: trust.newestHeader, terms: trust.terms }, source, this.probePairs);
    const termIndex = trust.findTermIndex(header.round);
    const [term, nextTerm] = trust.terms.slice(termIndex);
    if (termIndex < 0 || term?.committee_hash !== header.committee_hash) throw createTermError(header);
    const retirementAgeMs = trust.options.now() - genesis.getSampleTimeMs(nextTerm?.first_round ?? Infinity);
    if (retirementAgeMs > genesis.maxAgeMs && !trust.options.trustExpiredCheckpoint)
      throw new NoFormat1ProofError(`round ${header.round} of a past term has no proof until the network publishes format 2`);
    await this.certificates.verifyFinal(header, source);
  }

  /** Makes the newer `answer` the checkpoint, unless a concurrent read has moved that meanwhile. */
  async #advanceCheckpoint(answer: HeaderAnswer, source: Source): Promise<void> {
    const { trust } = this;
    const trusted = trust.newestHeader;
    const header = extractHeader(answer);
    const handovers = await this.#verifyHandovers(trusted, header, source);
    const [first = header] = handovers;
    if (provesRetirement(trusted, first) && first.height > trusted.height) throw createTermError(first);
    await this.certificates.verifyFinal(header, source);
    const isRivalTruncation = header.incarnation > trusted.round && trust.isReplacedByHandover(first);
    if (trusted !== trust.newestHeader) return;
    if (first.round <= trusted.round && !isRivalTruncation) {
      // No restart may drop a handover, so this is a fork even if the checkpoint follows one.
      await this.#checkStoredCertificate(trusted, source);
      trust.raiseFork(trusted, first, "it hands over too early");
    }
    const next = new Anchor(header);
    if (answer.history !== undefined && next.hasHistoryRoot) next.addWindow(answer.history);
    if (trusted !== trust.newestHeader) return;

    const newTerms = [...handovers, header].filter(isHandover).map((handover) => ({
      first_round: handover.round + 1,
      committee_hash: handover.next_committee_hash,
      ...(isUncertified(handover) && { follows_base: true }),
    }));
    const terms = trust.appendTerms(newTerms);
    const isHandoverDue = trusted.pending_committee_hash !== ZERO_HASH && header.round + 1 >= trusted.activation_round;
    const isUnconfirmed = trust.isStale || trust.unconfirmedTermIndex !== undefined;
    if (isUnconfirmed || (isHandoverDue && first.next_committee_hash !== trusted.pending_committee_hash))
      await this.retirement.checkCandidate({ header, terms }, source, this.probePairs);

    await this.#proveHandovers(handovers, next, source);
    const truncation =
      trusted.round > 0 ? await this.#checkConsistency(trusted, first, next, isRivalTruncation, source) : undefined;
    if (trusted !== trust.newestHeader) return;
    trust.advanceTo(next, terms, truncation);
    void this.retirement.repeatUnanswered(undefined);
  }

  /**
   * Proves that `handovers` are in the history of `next`. It proves the earlier ones under the last, which unlike `next` is the same
   * in the attempt after a timeout, so that attempt keeps their proofs.
   */
  async #proveHandovers(handovers: CertifiedHeader[], next: Anchor, source: Source): Promise<void> {
    const proveHandover = async (handover: CertifiedHeader, anchor: Anchor) => {
      const reason = await this.#findExclusion(handover, anchor, source);
      if (reason !== undefined)
        throw new UnverifiableError(
          `the handover of round ${handover.round} contradicts round ${anchor.header.round}: ${reason}`,
        );
    };
    const last = handovers.at(-1);
    if (last === undefined) return;
    await proveHandover(last, next);
    if (this.#lastHandover?.header.hash !== last.hash) this.#lastHandover = new Anchor(last);
    const stable = this.#lastHandover.hasHistoryRoot ? this.#lastHandover : next;
    for (const earlier = handovers.slice(0, -1); earlier.length > 0;) {
      const proofs = earlier
        .splice(0, MAX_CONCURRENT_PROOFS)
        .map((handover) => proveHandover(handover, next.findLeaf(getLeafIndex(handover)) === undefined ? stable : next));
      // One failure must not discard the proofs that are still in flight.
      await Promise.allSettled(proofs);
      await Promise.all(proofs);
    }
  }

  /** Returns the certified handovers that lead from `trusted` to the committee of the unverified `header`. */
  async #verifyHandovers(trusted: TrustedHeader, header: CertifiedHeader, source: Source): Promise<CertifiedHeader[]> {
    const handovers: CertifiedHeader[] = [];
    if (header.committee_hash === trusted.next_committee_hash) return handovers;
    if (this.trust.terms.some((term) => term.committee_hash === header.committee_hash && term.first_round <= trusted.round)) {
      if (header.height > trusted.height) throw createTermError(header);
      return this.#rejectConflict(trusted, header, "the later round has no greater height", source);
    }

    for (let last = trusted; ;) {
      const page = await routes.fetchHandovers(source, last.next_committee_hash);
      if (page.length === 0)
        throw new UnverifiableError(`no handover leads to committee ${header.committee_hash} of round ${header.round}`);
      for (const handover of page) {
        if (last !== trusted && handover.round <= last.round)
          throw new UnverifiableError(`the handover of round ${handover.round} does not follow that of round ${last.round}`);
        await this.certificates.verifyLink(handover, source);
        handovers.push(handover);
        last = handover;
        if (handover.next_committee_hash === header.committee_hash) return handovers;
      }
    }
  }

  /** Returns why the chain of `next` excludes `earlier`. Undefined proves ancestry only if `next` has a history root. */
  async #findExclusion(earlier: TrustedHeader, next: Anchor, source: Source): Promise<string | undefined> {
    if (earlier.hash === next.header.hash) return undefined;
    if (earlier.height > next.header.height) return "its height is greater";
    const reason = findContradiction(earlier, next.header);
    if (reason !== undefined || !next.hasHistoryRoot) return reason;
    return matchLeaf(earlier, await this.#loadLeaf(next, getLeafIndex(earlier), source)) ? undefined : OTHER_LEAF_REASON;
  }

  /**
   * Returns the truncation that has removed `trusted` from the chain of `next`, if any. Throws ForkError if that chain lacks it
   * for another reason. `first` is the header of that chain that the next committee of `trusted` has certified.
   * `isRivalTruncation` is the result of `isReplacedByHandover` for it.
   */
  async #checkConsistency(
    trusted: TrustedHeader,
    first: CertifiedHeader,
    next: Anchor,
    isRivalTruncation: boolean,
    source: Source,
  ): Promise<TruncatedError | undefined> {
    const reason = await this.#findExclusion(trusted, next, source);
    if (reason === undefined) {
      if (!next.hasHistoryRoot && next.header.previous_round > trusted.round) await this.#compareRound(trusted, source);
      return undefined;
    }

    await this.#checkStoredCertificate(trusted, source);
    if (isRivalTruncation) {
      // A committee that continues from a handover without a restart of its own has seen that handover's certificate.
      const child = await this.#readFirstHeader(first.round + 1, next, source);
      if (child.incarnation > trusted.round)
        return this.#createTruncation(trusted, first, first.certificate.incarnation ?? 0, source);
    } else if (Math.max(first.incarnation, first.certificate.incarnation ?? 0) > trusted.round) {
      // A later restart must not hide a fork, so the new chain must call the checkpoint's round unknown.
      const successor = await this.#readFirstHeader(trusted.round, next, source);
      // Another committee shows that the restart has dropped a handover, and that is a fork.
      if (successor.committee_hash !== trusted.next_committee_hash) return this.trust.raiseFork(trusted, next.header, reason);
      if (successor.incarnation > trusted.round) return this.#createTruncation(trusted, successor, successor.incarnation, source);
      // The kind of a rival's certificate decides between a truncation and a fork.
      const { certificate } = successor;
      if (certificate !== undefined) await this.certificates.verifyLink({ ...successor, certificate }, source);
      if (certificate?.incarnation && !isHandover(successor))
        return this.#createTruncation(trusted, successor, certificate.incarnation, source);
    }
    return this.trust.raiseFork(trusted, next.header, reason);
  }

  /**
   * Incarnations certify disjoint ranges of rounds, so the chains of `lost` and `first` agree up to a base whose incarnation both
   * contain. The range therefore includes each earlier restart that the chain of `lost` may lack.
   */
  async #createTruncation(lost: TrustedHeader, first: TrustedHeader, restart: number, source: Source): Promise<TruncatedError> {
    const termStart = this.trust.terms.at(-1)?.first_round ?? 1;
    let child: TrustedHeader | undefined = first;
    for (let count = 1; child !== undefined; count++) {
      const from = child.previous_round;
      if (from === 0 || child.previous_hash === lost.previous_hash) return new TruncatedError(from, restart, lost.round);
      const base = await this.#readBase(lost, child, source);
      const isShared =
        lost.incarnation <= from ||
        from < termStart ||
        (base !== undefined && (base.incarnation < termStart || this.trust.hasIncarnation(lost, base.incarnation)));
      // A base without its own certificate may be a rival of the client's round with that number, so it counts as dropped too.
      if (isShared) return new TruncatedError(base && isUncertified(base) ? base.previous_round : from, restart, lost.round);
      child =
        base && count < MAX_FOLLOWED_RESTARTS
          ? await this.#readFirstHeader(base.incarnation, new Anchor(base), source).catch(ignoreEndpointError)
          : undefined;
      source.signal?.throwIfAborted();
    }
    return new TruncatedError(termStart - 1, restart, lost.round);
  }

  /**
   * Returns the parent of `first`, unless the endpoint withholds it.
   * Throws ForkError if that parent is certified, and the client knows another header in its place.
   */
  async #readBase(lost: TrustedHeader, first: TrustedHeader, source: Source): Promise<CertifiedHeader | undefined> {
    const { previous_round: from, previous_hash: hash } = first;
    const base = await routes
      .fetchFirstHeader(source, { from, pairs: this.probePairs, proof: "true" })
      .catch(ignoreEndpointError);
    source.signal?.throwIfAborted();
    if (base?.hash !== hash || hashHeader(base) !== hash) return undefined;
    if (isUncertified(base)) return base;

    const { anchor } = this.trust;
    const leaf = anchor.header === lost ? anchor.findLeaf(getLeafIndex(base)) : undefined;
    const reason = findContradiction(lost, base) ?? (leaf && !matchLeaf(base, leaf) ? OTHER_LEAF_REASON : undefined);
    // A later restart may return to a round that an earlier one had dropped.
    if (reason === undefined || lost.incarnation > base.round) return base;
    await this.certificates.verifyFinal(base, source);
    return this.trust.raiseFork(lost, base, reason);
  }

  /** Returns the first header from round `from` on in the chain of `anchor`, verified. */
  async #readFirstHeader(from: number, anchor: Anchor, source: Source): Promise<TrustedHeader> {
    if (anchor.header.previous_round < from) return anchor.header;
    return requestFromAny(this.endpointSet, source, async (anySource) => {
      const header = await routes.fetchFirstHeader(anySource, { from, pairs: this.probePairs, proof: "true" });
      checkHash(header);
      if ((await this.#findExclusion(header, anchor, anySource)) === undefined) return header;
      throw new UnverifiableError(`round ${header.round} is no ancestor of round ${anchor.header.round}`);
    });
  }

  /** Format 1 has no proof of consistency, so only a prompt and truthful endpoint shows that it is on another branch. */
  async #compareRound(trusted: TrustedHeader, source: Source): Promise<void> {
    const other = await runWithTimeout(source.signal, this.endpointSet.hedgeDelayMs / 2, (signal) =>
      routes.fetchFirstHeader({ ...source, signal }, { from: trusted.round, pairs: this.probePairs }),
    ).catch(ignoreEndpointError);
    const reason = other && findContradiction(trusted, other);
    if (other && reason !== undefined) await this.#rejectConflict(trusted, other, reason, source);
  }

  /** Throws ForkError if the unverified `header`, which contradicts `trusted`, proves a fork, and otherwise UnverifiableError. */
  async #rejectConflict(trusted: TrustedHeader, header: CertifiedHeader, reason: string, source: Source): Promise<never> {
    // Otherwise anybody with the leaked keys of a retired committee, or with a round that a restart has dropped, could stop the client.
    // A checkpoint that is a handover still rests on the certificate of the committee that it retires.
    const isRival = header.committee_hash === trusted.committee_hash && header.height === trusted.height;
    const isInOffice = trusted.round > 0 && (isRival || header.committee_hash === trusted.next_committee_hash);
    if (!isInOffice || header.round < trusted.incarnation)
      throw new UnverifiableError(`round ${header.round} contradicts verified round ${trusted.round}: ${reason}`);
    await this.certificates.verifyFinal(header, source);
    await this.#checkStoredCertificate(trusted, source);
    return this.trust.raiseFork(trusted, extractHeader(header), reason);
  }

  /** A damaged checkpoint must not look like a fork. One of checkpoint format 1 has no certificate to check. */
  async #checkStoredCertificate(trusted: TrustedHeader, source: Source): Promise<void> {
    const { certificate, committee_hash: hash } = trusted;
    if (certificate === undefined) return;
    await requestFromAny(this.endpointSet, source, (anySource) => this.certificates.getCommittee(hash, anySource));
    await this.certificates.verifyFinal({ ...trusted, certificate }, source).catch((cause: unknown) => {
      if (!(cause instanceof UnverifiableError)) throw cause;
      throw new UnverifiableError(`the checkpoint is damaged, replace it with a trusted copy: ${cause.message}`, { cause });
    });
  }
}
