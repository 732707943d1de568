import * as v from "valibot";
import { BackgroundChecks } from "./failover/background-checks.js";
import { RequestScope, sleep } from "./util/cancellation.js";
import type { Committee } from "./chain/committee.js";
import { type Endpoint, hasApiCode, type Source } from "./transport/endpoint.js";
import { EndpointError, NotPublishedError, PrunedError, UnavailableError, UnverifiableError } from "./util/errors.js";
import { checkExtends, findContradiction, isFirstFrom, isHandover } from "./chain/header.js";
import { computeMaxLength, parseResponse } from "./chain/json.js";
import type { PostponedCheck } from "./postponed-checks.js";
import { type CertifiedHeader, certifiedHeaderSchema, type Header, rangeSchema, type TrustedHeader } from "./chain/schema.js";
import { SharedRequests } from "./util/shared-requests.js";
import { CommitteeNotLoadedError } from "./trust/state.js";
import type { Verifier } from "./failover/verifier.js";

/** Ends one pass over the postponed checks, so that it adds little to the load of an overloaded endpoint. */
const MAX_REFUSED_CHECK_COUNT = 4;
/** Node.js warns of a leak above 10 listeners on one signal. */
const MAX_CONCURRENT_CHECK_COUNT = 10;

const createContradictionError = ({ round }: TrustedHeader) =>
  new UnverifiableError(`the endpoint contradicts the verified round ${round}`);

/** Rethrows `error` unless the endpoint is behind, and so has nothing to compare. */
function ignoreBehindError(error: unknown): void {
  if (!(error instanceof NotPublishedError) && !hasApiCode(error, "syncing")) throw error;
}

/** Compares the chain of an endpoint with the verified headers, where its answer cannot show a fork by itself. */
export class BranchChecker {
  readonly #requiredPasses = new SharedRequests<void>();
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
    private readonly maxWaitMs: number,
  ) {
    this.#checks = new BackgroundChecks(maxWaitMs);
    this.#minRoundChecks = new BackgroundChecks(maxWaitMs);
    this.#inheritedChecks = new BackgroundChecks(maxWaitMs);
  }

  /** Checks the branch if the unverified `header` skips ahead, or its committee contradicts the verified handovers. */
  async checkBranch(header: CertifiedHeader, source: Source): Promise<void> {
    const { trust } = this.verifier;
    if (source.isHistoryRead === true) await this.checkUnconfirmedRounds(header, source);
    const trusted = trust.newestHeader;
    if (trusted.round === 0) return;

    const mayBeSuccessor = header.round > trusted.round && !trust.hasTerm(header.committee_hash);
    const contradictsTerms = !mayBeSuccessor && header.committee_hash !== trust.findCommitteeHash(header.round);
    const needsCheck = header.previous_round > trusted.round || contradictsTerms;
    const compareBranches = async () => {
      if (source.isHistoryRead === true)
        await (needsCheck ? this.#checkHistoryBranch(trusted, header, source) : this.checkPastBranch(header, source));
      else if (needsCheck) await this.#compareOrPostpone(trusted, source);
    };
    await Promise.all([this.#repeatChecks(header, source), compareBranches()]);
    trust.checkNotForked();
  }

  /**
   * Needs the endpoint's answer for each unconfirmed postponed check, unless it is behind. It is not if it has shown that round
   * or a later one, such as the unverified `header`. The newest header may have advanced along another branch, so a match
   * with it does not suffice.
   */
  async checkUnconfirmedRounds(header: Header, source: Source): Promise<void> {
    const { postponedChecks } = this.verifier.trust;
    if (postponedChecks.listRequired(source.endpoint).length > 1)
      await this.#compareRequiredRounds(source).catch(ignoreBehindError);
    for (const check of postponedChecks.listRequired(source.endpoint)) {
      await this.#comparePostponedRound(check, source).catch((error: unknown) => {
        ignoreBehindError(error);
        const { round, height } = check.trusted;
        if (header.round >= round || postponedChecks.listEndpointsFrom(height).includes(source.endpoint))
          throw new UnavailableError(`the endpoint has reached round ${round}, but lacks it for the fork check`);
      });
    }
  }

  /** Sends the checks of `checkUnconfirmedRounds` concurrently, until one is refused. Reads share one pass. */
  #compareRequiredRounds({ endpoint, signal: callerSignal }: Source): Promise<void> {
    return this.#requiredPasses.join(endpoint.url, callerSignal, async (signal) => {
      const checks = this.verifier.trust.postponedChecks.listRequired(endpoint);
      while (checks.length > 0) {
        const batch = checks.splice(0, MAX_CONCURRENT_CHECK_COUNT);
        await Promise.all(batch.map((check) => this.#comparePostponedRound(check, { endpoint, signal })));
      }
    });
  }

  /** Compares the newest header, unless the endpoint has shown one from the unverified `header` on: a fork may precede `header`. */
  async checkPastBranch(header: Header, source: Source): Promise<void> {
    const { postponedChecks } = this.verifier.trust;
    if (!postponedChecks.listEndpointsFrom(header.height).includes(source.endpoint)) await this.checkBranchFrom(header, source);
  }

  /** Is `checkPastBranch` for `header` and all its successors, so no match below the newest header suffices. */
  async checkBranchFrom(header: Header, source: Source): Promise<void> {
    const { newestHeader, postponedChecks } = this.verifier.trust;
    const hasShownNewest = postponedChecks.listEndpointsFrom(newestHeader.height).includes(source.endpoint);
    if (header.round >= newestHeader.previous_round || hasShownNewest) return;
    await this.#compareNewest(newestHeader, source).catch(ignoreBehindError);
  }

  /** Throws ForkError if the endpoint's version of the newest header proves a fork, and never throws EndpointError. */
  async checkForFork(source: Source): Promise<void> {
    await this.#compareNewest(this.verifier.trust.newestHeader, source).catch((error: unknown) => {
      if (!(error instanceof EndpointError)) throw error;
    });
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
   * Sends the unanswered checks to the endpoints that have shown the newest header. After their answers or `hedgeDelayMs`
   * it also asks the other `endpoints`, and one confirmation of each check suffices. The trust state records a fork.
   */
  async completeChecks(endpoints: Endpoint[], hedgeDelayMs: number): Promise<void> {
    const { newestHeader, postponedChecks } = this.verifier.trust;
    const passes = postponedChecks.listEndpointsFrom(newestHeader.height).map((endpoint) => this.#runFinalPass(endpoint));
    const scope = new RequestScope(undefined);
    const completion = Promise.allSettled(passes);
    const hedges = endpoints.map(async (endpoint) => {
      try {
        await sleep(hedgeDelayMs, scope.signal, completion);
        if (await this.#confirmChecks(newestHeader, { endpoint, signal: scope.signal })) return true;
      } catch {
        // An endpoint that fails confirms nothing.
      }
      return this.verifier.trust.hasForked;
    });
    const allAnswers = Promise.all([completion, ...hedges]);
    const forks = passes.map((pass) => pass.then(() => this.verifier.trust.hasForked));
    await Promise.race([...forks, ...hedges].map(async (isFinal) => (await isFinal) || allAnswers)).finally(scope.close);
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

  /** Throws unless the endpoint shows `trusted`, and records its answer. */
  async #compareNewest(trusted: TrustedHeader, source: Source): Promise<void> {
    const other = await this.#fetchOtherHeader(trusted, source);
    this.#contradictedHeights.set(source.endpoint, other === undefined ? 0 : trusted.height);
    if (other === undefined) this.#recordMatch(trusted, source.endpoint);
    else await this.#proveFork(trusted, other, source);
  }

  async #compareOrPostpone(trusted: TrustedHeader, source: Source): Promise<void> {
    const { trust } = this.verifier;
    const { endpoint } = source;
    const compareTrusted = (checkSource: Source) => this.#compareNewest(trusted, checkSource);
    const isMatched = () => this.#matchedHeights.get(endpoint) === trusted.height;
    const error = await this.#checks.runCheck(source, compareTrusted);
    // The wait can end between the answer and its proof. A read of history would continue after its refresh, before the alarm.
    if (error === undefined && this.#contradictedHeights.get(endpoint) === trusted.height)
      await sleep(this.maxWaitMs, source.signal, this.#checks.completeCheck({ endpoint, signal: undefined }, compareTrusted));
    if (error instanceof UnverifiableError) throw error;
    // With a full list, only the answer lets the read continue.
    if (!isMatched() && trust.postponedChecks.isFull) await this.#checks.completeCheck(source, compareTrusted);
    trust.checkNotForked();

    // No error shows these: the check may still run, or runCheck has joined that of another header.
    if (this.#contradictedHeights.get(endpoint) === trusted.height) throw createContradictionError(trusted);
    if (!isMatched()) trust.postponedChecks.addHeader(trusted);
  }

  /** Needs the endpoint's answer for `trusted`, and then the hash links to `header`, unless it has pruned that round. */
  async #checkHistoryBranch(trusted: TrustedHeader, header: CertifiedHeader, source: Source): Promise<void> {
    try {
      await this.#compareNewest(trusted, source);
    } catch (error) {
      if (!(error instanceof PrunedError)) throw error;
      if (this.#contradictedHeights.get(source.endpoint) === trusted.height) throw createContradictionError(trusted);
      this.verifier.trust.postponedChecks.addHeader(trusted);
      return;
    }
    if (header.previous_round > trusted.round) await this.#checkDescent(trusted, header, source);
  }

  /**
   * Links the unverified `header` to `trusted` through every header in between, and advances the newest header along them.
   * A separate request for `trusted` proves less, because a cache or another backend of the endpoint may answer it.
   */
  async #checkDescent(trusted: TrustedHeader, header: CertifiedHeader, source: Source): Promise<void> {
    let parent = trusted;
    while (parent.round < header.previous_round) {
      const page = await this.verifier.headerPages.fetchPage(source, (roundCount) => [
        parent.round + 1,
        Math.min(parent.round + roundCount, header.previous_round),
      ]);
      await this.#checkChild(parent, page[0], source);
      for (const last of page.filter((linked) => isHandover(linked) || linked === page.at(-1))) {
        await this.verifier.verifyInTerm(last, source);
        parent = v.parse(certifiedHeaderSchema, last);
      }
    }
    await this.#checkChild(parent, header, source);
  }

  async #checkChild(trusted: TrustedHeader, header: CertifiedHeader, source: Source): Promise<void> {
    if (findContradiction(trusted, header) !== undefined)
      await this.#proveFork(trusted, v.parse(certifiedHeaderSchema, header), source);
    checkExtends(header, trusted);
  }

  /** The order is random, so that no header which the endpoint always refuses blocks the others, in this process or the next. */
  async #comparePostponedRounds(source: Source): Promise<void> {
    const checks = this.verifier.trust.postponedChecks.listUnanswered(source.endpoint);
    for (let refusalCount = 0; refusalCount < MAX_REFUSED_CHECK_COUNT;) {
      const [check] = checks.splice(Math.floor(Math.random() * checks.length), 1);
      if (check === undefined) return;
      try {
        await this.#comparePostponedRound(check, source);
      } catch (error) {
        if (!(error instanceof EndpointError)) throw error;
        refusalCount++;
      }
    }
  }

  /** Records the endpoint's answer for `check`. Throws ForkError, or the endpoint's refusal. */
  async #comparePostponedRound(check: PostponedCheck, source: Source): Promise<void> {
    try {
      await this.#compareRound(check.trusted, source);
      check.shownBy.add(source.endpoint);
    } catch (error) {
      const isAnswer = error instanceof PrunedError || error instanceof UnverifiableError;
      if (!isAnswer || error instanceof CommitteeNotLoadedError) throw error;
    }
    check.answeredBy.add(source.endpoint);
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
