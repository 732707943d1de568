import * as v from "valibot";
import { BackgroundChecks } from "./background-checks.js";
import { RequestScope, sleep } from "./cancellation.js";
import type { Committee } from "./committee.js";
import type { Endpoint, Source } from "./endpoint.js";
import { EndpointError, NotPublishedError, PrunedError, UnverifiableError } from "./errors.js";
import { findContradiction, isFirstFrom } from "./header.js";
import { computeMaxLength, parseResponse } from "./json.js";
import { type CertifiedHeader, certifiedHeaderSchema, type Header, rangeSchema, type TrustedHeader } from "./schema.js";
import { CommitteeNotLoadedError } from "./trust.js";
import type { Verifier } from "./verifier.js";

/** Ends one pass over the postponed checks, so that it adds little to the load of an overloaded endpoint. */
const MAX_REFUSED_CHECK_COUNT = 4;

const createContradictionError = ({ round }: TrustedHeader) =>
  new UnverifiableError(`the endpoint contradicts the verified round ${round}`);

/** Compares the chain of an endpoint with the verified headers, where its answer cannot show a fork by itself. */
export class BranchChecker {
  readonly #checks: BackgroundChecks;
  readonly #inheritedChecks: BackgroundChecks;
  readonly #minRoundChecks: BackgroundChecks;
  readonly #repeatedChecks = new BackgroundChecks(0);
  /** `completeChecks` joins no repeated pass, which may have begun before the last check was postponed. */
  readonly #finalChecks = new BackgroundChecks(0);
  /** For each endpoint, the height of the last verified header whose branch check it has passed. */
  readonly #matchedHeights = new Map<Endpoint, number>();
  /** For each endpoint, the height of the verified header in whose place it has shown another one, until it passes a check. */
  readonly #contradictedHeights = new Map<Endpoint, number>();
  /** The endpoints on which a read has waited for the postponed checks of an earlier process. */
  readonly #awaitedEndpoints = new Set<Endpoint>();

  constructor(
    private readonly verifier: Verifier,
    maxWaitMs: number,
  ) {
    this.#checks = new BackgroundChecks(maxWaitMs);
    this.#minRoundChecks = new BackgroundChecks(maxWaitMs);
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

  /**
   * Compares the newest header with the one that an endpoint has attached to a response. That header is unverified,
   * but it rejects only the endpoint's own response, and one that lies could as well attach a matching one.
   */
  async checkMinRoundHeader(field: string, source: Source): Promise<void> {
    const { trust, genesis } = this.verifier;
    const header = parseResponse(certifiedHeaderSchema, field, "header field Oracle-Min-Round");
    const trusted = trust.newestHeader;
    if (trusted.round === 0 || header.network_id !== genesis.networkId) return;
    if (findContradiction(trusted, header) === undefined) {
      if ([header.hash, header.previous_hash].includes(trusted.hash)) this.#recordMatch(trusted, source.endpoint);
      return;
    }

    const error = await this.#minRoundChecks.runCheck(source, (checkSource) => this.#proveFork(trusted, header, checkSource));
    trust.checkNotForked();
    throw error instanceof UnverifiableError ? error : createContradictionError(trusted);
  }

  /** Precedes the addition of a verified `header`. A concurrent read may have replaced the newest one since the branch check. */
  postponeSkippedCheck(header: CertifiedHeader, endpoint: Endpoint): void {
    const { newestHeader: trusted, postponedChecks } = this.verifier.trust;
    const skipsAhead =
      trusted.round > 0 && header.previous_round > trusted.round && findContradiction(trusted, header) === undefined;
    if (skipsAhead && !postponedChecks.listEndpointsFrom(trusted.height).includes(endpoint)) postponedChecks.addHeader(trusted);
  }

  /**
   * Sends the unanswered checks to the endpoints that have shown the newest header. After `hedgeDelayMs` it also asks the
   * other `endpoints`, and one confirmation of each check suffices. The trust state records a fork.
   */
  async completeChecks(endpoints: Endpoint[], hedgeDelayMs: number): Promise<void> {
    const { newestHeader, postponedChecks } = this.verifier.trust;
    const passes = postponedChecks.listEndpointsFrom(newestHeader.height).map((endpoint) => this.#runFinalPass(endpoint));
    const scope = new RequestScope(undefined);
    const completion = Promise.all(passes);
    const hedges = endpoints.map(async (endpoint) => {
      try {
        await sleep(hedgeDelayMs, scope.signal);
        if (await this.#confirmChecks(newestHeader, { endpoint, signal: scope.signal })) return;
      } catch {
        // An endpoint that fails confirms nothing.
      }
      if (!this.verifier.trust.hasForked) await completion;
    });
    await Promise.race([completion, ...hedges]).finally(scope.close);
  }

  #runFinalPass(endpoint: Endpoint): Promise<void> {
    return this.#finalChecks.completeCheck({ endpoint, signal: undefined }, (source) => this.#comparePostponedRounds(source));
  }

  /** Reports whether every check is confirmed, after it has asked the endpoint if necessary. */
  async #confirmChecks(newest: TrustedHeader, source: Source): Promise<boolean> {
    const { postponedChecks } = this.verifier.trust;
    const isConfirmed = () => postponedChecks.listUnconfirmed(0).length === 0;
    if (isConfirmed()) return true;
    if (!postponedChecks.listEndpointsFrom(newest.height).includes(source.endpoint)) {
      await this.#compareRound(newest, source);
      postponedChecks.recordShown(source.endpoint, newest.height);
    }
    await this.#runFinalPass(source.endpoint);
    return isConfirmed();
  }

  async #compareRound(trusted: TrustedHeader, source: Source): Promise<void> {
    const other = await this.#fetchOtherHeader(trusted, source);
    if (other !== undefined) await this.#proveFork(trusted, other, source);
  }

  #recordMatch(trusted: TrustedHeader, endpoint: Endpoint): void {
    this.#matchedHeights.set(endpoint, trusted.height);
    this.verifier.trust.postponedChecks.recordShown(endpoint, trusted.height);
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
    const { trust } = this.verifier;
    const { endpoint } = source;
    const compareTrusted = async (checkSource: Source) => {
      const other = await this.#fetchOtherHeader(trusted, checkSource);
      this.#contradictedHeights.set(endpoint, other === undefined ? 0 : trusted.height);
      if (other === undefined) this.#recordMatch(trusted, endpoint);
      else await this.#proveFork(trusted, other, checkSource);
    };
    const isMatched = () => this.#matchedHeights.get(endpoint) === trusted.height;
    if (source.isHistoryRead === true) {
      await compareTrusted(source).catch((error: unknown) => {
        if (!(error instanceof PrunedError)) throw error;
      });
      await this.#requestMinRoundHeader(trusted, source);
    } else {
      const error = await this.#checks.runCheck(source, compareTrusted);
      if (error instanceof UnverifiableError) throw error;
    }
    // With a full list, only the answer lets the read continue.
    if (!isMatched() && trust.postponedChecks.isFull) await this.#checks.completeCheck(source, compareTrusted);
    trust.checkNotForked();

    // No error shows these: the check may still run, or runCheck has joined that of another header.
    if (this.#contradictedHeights.get(endpoint) === trusted.height) throw createContradictionError(trusted);
    if (!isMatched()) trust.postponedChecks.addHeader(trusted);
  }

  /** A proxy may have cached the answer to a check before its node changed branches. A latest round carries the node's own version. */
  async #requestMinRoundHeader(trusted: TrustedHeader, { endpoint, signal }: Source): Promise<void> {
    const query = { min_round: trusted.round, pairs: this.verifier.probePairs };
    await endpoint
      .getJson(v.unknown(), "rounds/latest", query, signal, computeMaxLength(1, query.pairs))
      .catch((error: unknown) => {
        if (error instanceof UnverifiableError || !(error instanceof EndpointError)) throw error;
      });
  }

  /** The order is random, so that no header which the endpoint always refuses blocks the others, in this process or the next. */
  async #comparePostponedRounds(source: Source): Promise<void> {
    const checks = this.verifier.trust.postponedChecks.listUnanswered(source.endpoint);
    for (let refusalCount = 0; refusalCount < MAX_REFUSED_CHECK_COUNT;) {
      const [check] = checks.splice(Math.floor(Math.random() * checks.length), 1);
      if (check === undefined) return;
      try {
        await this.#compareRound(check.trusted, source);
        check.shownBy.add(source.endpoint);
        check.answeredBy.add(source.endpoint);
      } catch (error) {
        if (!(error instanceof EndpointError)) throw error;
        const isAnswer = error instanceof PrunedError || error instanceof UnverifiableError;
        if (isAnswer && !(error instanceof CommitteeNotLoadedError)) check.answeredBy.add(source.endpoint);
        else refusalCount++;
      }
    }
  }

  /** Returns the unverified, contradicting header that the endpoint shows in place of `trusted`, if any. */
  async #fetchOtherHeader(trusted: TrustedHeader, source: Source): Promise<CertifiedHeader | undefined> {
    const query = { from: trusted.round, limit: 1, pairs: this.verifier.probePairs };
    const maxLength = computeMaxLength(1, query.pairs);
    const [round] = (await source.endpoint.getJson(rangeSchema, "rounds", query, source.signal, maxLength)).rounds;
    if (round === undefined) throw new NotPublishedError(`verified round ${trusted.round} is not published`);
    // This needs no pairing check, because an endpoint that lies could as well send `trusted`.
    if (round.hash === trusted.hash) return undefined;
    if (findContradiction(trusted, round) === undefined || !isFirstFrom(round, trusted.round))
      throw new UnverifiableError(`answer is for round ${round.round}, expected the verified round ${trusted.round}`);
    return v.parse(certifiedHeaderSchema, round);
  }

  /** Throws ForkError, or why `header`, which contradicts `trusted`, proves none. */
  async #proveFork(trusted: TrustedHeader, header: CertifiedHeader, source: Source): Promise<never> {
    const { verifier } = this;
    await verifier.checkCertificate(header, await this.#findBranchCommittee(header, source), source);
    await verifier.preloadCommittee(trusted, source);
    return verifier.trust.raiseFork(trusted, header, findContradiction(trusted, header) ?? "");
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
