import * as v from "valibot";
import { BackgroundChecks } from "./background-checks.js";
import type { Committee } from "./committee.js";
import type { Endpoint, Source } from "./endpoint.js";
import { EndpointError, NotPublishedError, PrunedError, UnverifiableError } from "./errors.js";
import { findContradiction, isFirstFrom } from "./header.js";
import { computeMaxLength } from "./json.js";
import { certifiedHeaderSchema, type Header, rangeSchema, type TrustedHeader } from "./schema.js";
import { CommitteeNotLoadedError } from "./trust.js";
import type { Verifier } from "./verifier.js";

/** Ends one pass over the postponed checks, so that it adds little to the load of an overloaded endpoint. */
const MAX_REFUSED_CHECK_COUNT = 4;

/** Compares the chain of an endpoint with the verified headers, where its answer cannot show a fork by itself. */
export class BranchChecker {
  readonly #checks: BackgroundChecks;
  readonly #inheritedChecks: BackgroundChecks;
  readonly #repeatedChecks = new BackgroundChecks(0);
  /** For each endpoint, the height of the last verified header whose branch check it has passed. */
  readonly #matchedHeights = new Map<Endpoint, number>();
  /** For each endpoint, the height of the last newest header that it has supplied. */
  readonly #suppliedHeights = new Map<Endpoint, number>();
  /** The endpoints on which a read has waited for the postponed checks of an earlier process. */
  readonly #awaitedEndpoints = new Set<Endpoint>();

  constructor(
    private readonly verifier: Verifier,
    maxWaitMs: number,
  ) {
    this.#checks = new BackgroundChecks(maxWaitMs);
    this.#inheritedChecks = new BackgroundChecks(maxWaitMs);
  }

  /** Checks the branch if the unverified `header` skips ahead, or its committee contradicts the verified handovers. */
  async checkBranch(header: Header, source: Source): Promise<void> {
    const { trust } = this.verifier;
    const trusted = trust.newestHeader;
    if (trusted.round === 0) return;

    const mayBeSuccessor = header.round > trusted.round && !trust.hasTerm(header.committee_hash);
    const contradictsTerms = !mayBeSuccessor && header.committee_hash !== trust.findCommitteeHash(header.round);
    const needsCheck = header.previous_round > trusted.round || contradictsTerms;
    await Promise.all([
      this.#repeatChecks(header, source),
      needsCheck ? this.#compareOrPostpone(trusted, source) : Promise.resolve(),
    ]);
    trust.checkNotForked();
  }

  /** Takes a verified `header` that has replaced `previous` as the newest. A concurrent read may have added that after the branch check. */
  recordAdvance(previous: TrustedHeader, header: Header, endpoint: Endpoint): void {
    const isShown = [0, this.#matchedHeights.get(endpoint), this.#suppliedHeights.get(endpoint)].includes(previous.height);
    this.#suppliedHeights.set(endpoint, header.height);
    if (!isShown && header.previous_round > previous.round) this.verifier.trust.postponedChecks.addHeader(previous);
  }

  /** The newest header may have advanced along another branch since a check was postponed, and no later check would expose that. */
  async #repeatChecks(header: Header, source: Source): Promise<void> {
    const { trust } = this.verifier;
    if (trust.postponedChecks.listUnanswered(source.endpoint).length === 0) return;
    const compareRounds = (checkSource: Source) => this.#comparePostponedRounds(checkSource);
    if (trust.hasInheritedChecks && !this.#awaitedEndpoints.has(source.endpoint)) {
      // A short-lived process would exit before the answers, as its predecessor did.
      await this.#inheritedChecks.runCheck(source, compareRounds);
      this.#awaitedEndpoints.add(source.endpoint);
    } else if (header.round > trust.newestHeader.round) await this.#repeatedChecks.runCheck(source, compareRounds);
  }

  async #compareOrPostpone(trusted: TrustedHeader, source: Source): Promise<void> {
    const error = await this.#checks.runCheck(source, async (checkSource) => {
      await this.#compareRound(trusted, checkSource);
      this.#matchedHeights.set(source.endpoint, trusted.height);
    });
    if (error instanceof UnverifiableError) throw error;
    this.verifier.trust.checkNotForked();
    // The check was refused or still runs, or runCheck has joined that of another header.
    if (this.#matchedHeights.get(source.endpoint) !== trusted.height) this.verifier.trust.postponedChecks.addHeader(trusted);
  }

  /** The order is random, so that no header which the endpoint always refuses blocks the others, in this process or the next. */
  async #comparePostponedRounds(source: Source): Promise<void> {
    const checks = this.verifier.trust.postponedChecks.listUnanswered(source.endpoint);
    for (let refusalCount = 0; refusalCount < MAX_REFUSED_CHECK_COUNT;) {
      const [check] = checks.splice(Math.floor(Math.random() * checks.length), 1);
      if (check === undefined) return;
      try {
        await this.#compareRound(check.trusted, source);
        check.isConfirmed = true;
        check.answeredBy.add(source.endpoint);
      } catch (error) {
        if (!(error instanceof EndpointError)) throw error;
        const isAnswer = error instanceof PrunedError || error instanceof UnverifiableError;
        if (isAnswer && !(error instanceof CommitteeNotLoadedError)) check.answeredBy.add(source.endpoint);
        else refusalCount++;
      }
    }
  }

  /** Returns only if the endpoint's version of the round of `trusted` is `trusted`. */
  async #compareRound(trusted: TrustedHeader, source: Source): Promise<void> {
    const { verifier } = this;
    const query = { from: trusted.round, limit: 1, pairs: verifier.probePairs };
    const maxLength = computeMaxLength(1, query.pairs);
    const [round] = (await source.endpoint.getJson(rangeSchema, "rounds", query, source.signal, maxLength)).rounds;
    if (round === undefined) throw new NotPublishedError(`verified round ${trusted.round} is not published`);
    // This needs no pairing check, because an endpoint that lies could as well send `trusted`.
    if (round.hash === trusted.hash) return;
    const reason = findContradiction(trusted, round);
    if (reason === undefined || !isFirstFrom(round, trusted.round))
      throw new UnverifiableError(`answer is for round ${round.round}, expected the verified round ${trusted.round}`);

    await verifier.checkCertificate(round, await this.#findBranchCommittee(round, source), source);
    await verifier.preloadCommittee(trusted, source);
    verifier.trust.raiseFork(trusted, v.parse(certifiedHeaderSchema, round), reason);
  }

  /**
   * Returns the committee of a header of another branch, whose terms can differ from the verified ones.
   * That is a verified committee whose keys have not expired, or one to which such a committee has handed over.
   */
  async #findBranchCommittee({ round, committee_hash: targetHash }: Header, source: Source): Promise<Committee> {
    const { trust } = this.verifier;
    let failure: EndpointError = new UnverifiableError(
      `round ${round} has committee_hash ${targetHash}, to which no unexpired committee leads`,
    );
    for (const hash of trust.listUnexpiredCommittees()) {
      try {
        const isReached = trust.hasTerm(targetHash) ? hash === targetHash : await this.#followHandovers(hash, targetHash, source);
        if (isReached) return await this.verifier.getCommittee(targetHash, source);
      } catch (error) {
        if (!(error instanceof EndpointError)) throw error;
        failure = error;
      }
    }
    throw failure;
  }

  /** Reports whether certified handovers lead from `firstHash` to `targetHash`, through committees without a term. It trusts none of them. */
  async #followHandovers(firstHash: string, targetHash: string, source: Source): Promise<boolean> {
    const { verifier } = this;
    for (let hash = firstHash; hash !== targetHash;) {
      const [handover] = await verifier.fetchHandovers(hash, source);
      if (handover === undefined || verifier.trust.hasTerm(handover.next_committee_hash)) return false;
      await verifier.checkCertificate(handover, await verifier.getCommittee(hash, source), source);
      hash = handover.next_committee_hash;
    }
    return true;
  }
}
