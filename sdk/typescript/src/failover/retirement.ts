import { isHandover } from "../chain/header.js";
import { type CertifiedHeader, MAX_HANDOVER_PAGE_LENGTH, type Term, type TrustedHeader } from "../chain/schema.js";
import { type Endpoint, hasApiCode, ignoreEndpointError, type Source } from "../transport/endpoint.js";
import { fetchFirstHeader, fetchHandovers } from "../transport/routes.js";
import type { TrustState } from "../trust/state.js";
import { BackgroundTasks } from "../util/background-tasks.js";
import { raceSignal, runWithTimeout, type Signal } from "../util/cancellation.js";
import { PrunedError, UnavailableError } from "../util/errors.js";
import type { CertificateVerifier } from "./certificates.js";
import type { EndpointSet } from "./hedging.js";

/** A silent endpoint delays the client by this share of the checkpoint's age. The older that is, the likelier its keys have leaked. */
const WAIT_SHARE_OF_AGE = 0.005;

/** A certified header, and the terms that lead to it. */
interface Succession {
  header: TrustedHeader;
  terms: readonly Term[];
}

/** Returns the unverified handovers of the committees of `terms`, or only those of the last one if the endpoint lacks the first. */
async function fetchTermHandovers(source: Source, terms: readonly Term[]): Promise<CertifiedHeader[]> {
  const [first] = terms;
  if (first === undefined) return [];
  const page = await fetchHandovers(source, first.committee_hash).catch((error: unknown) => {
    if (!(error instanceof PrunedError || hasApiCode(error, "not_found"))) throw error;
    return fetchTermHandovers(source, terms.slice(1).slice(-1));
  });
  return page.length < MAX_HANDOVER_PAGE_LENGTH
    ? page
    : [...page, ...(await fetchTermHandovers(source, terms.slice(page.length)))];
}

/**
 * Asks the other endpoints whether the committees behind an answer have retired. Leaked keys of a retired committee can
 * extend an old checkpoint with any header or handover, and only an endpoint that knows the real handover can expose that.
 */
export class RetirementCheck {
  readonly #requests: BackgroundTasks<string, CertifiedHeader[]>;
  /** For each endpoint that has not answered, the index of the first term that it was asked about. */
  readonly #unansweredIndexes = new Map<Endpoint, number>();
  readonly #repetitions: BackgroundTasks<Endpoint, void>;

  constructor(
    private readonly trust: TrustState,
    private readonly certificates: CertificateVerifier,
    private readonly endpointSet: EndpointSet,
    private readonly verifyLatestHeader: (source: Source) => Promise<unknown>,
  ) {
    this.#repetitions = new BackgroundTasks(endpointSet.requestTimeoutMs);
    this.#requests = new BackgroundTasks(endpointSet.requestTimeoutMs);
    for (const endpoint of endpointSet.endpoints)
      if (trust.unconfirmedTermIndex !== undefined) this.#unansweredIndexes.set(endpoint, trust.unconfirmedTermIndex);
  }

  /** The first round from which on an endpoint has not confirmed the handovers, if any. */
  get unconfirmedRound(): number | undefined {
    return this.trust.terms[Math.min(...this.#unansweredIndexes.values())]?.first_round;
  }

  /** Takes a `candidate` that continues the verified terms. Throws if another endpoint proves that it is retired or dropped. */
  async checkCandidate(candidate: Succession, source: Source, pairs: string[]): Promise<void> {
    const { header, terms } = candidate;
    const { endpoints, hedgeDelayMs, requestTimeoutMs } = this.endpointSet;
    const maxWaitMs = Math.max(hedgeDelayMs, Math.min(WAIT_SHARE_OF_AGE * this.trust.ageMs, requestTimeoutMs / 2));
    const checks = endpoints.map(async (endpoint, endpointIndex) => {
      if (endpoint === source.endpoint && header !== this.trust.newestHeader) return this.#unansweredIndexes.delete(endpoint);
      const firstIndex = this.#unansweredIndexes.get(endpoint) ?? this.trust.terms.length - 1;
      const fetchAnswer = (signal: AbortSignal) => fetchTermHandovers({ endpoint, signal }, terms.slice(firstIndex));
      const key = [endpointIndex, firstIndex, terms.at(-1)?.committee_hash].join();
      const handovers = await this.#requests.joinTask(key, maxWaitMs, fetchAnswer);
      if (handovers === undefined) return this.#unansweredIndexes.set(endpoint, firstIndex);
      if (await this.#findRetirement(handovers, candidate, source).catch(ignoreEndpointError))
        throw new UnavailableError(`another endpoint proves that the committee of round ${header.round} has retired`);
      // A checkpoint at an orphan would report the truncation of rounds that no caller has received.
      const isOrphan = (signal: AbortSignal) => this.#isOrphan(header, { endpoint, signal }, pairs);
      if (!this.trust.isFresh(header) && (await runWithTimeout(source.signal, maxWaitMs, isOrphan).catch(ignoreEndpointError)))
        throw new UnavailableError(`another endpoint proves that a restart has dropped round ${header.round}`);
      return this.#unansweredIndexes.delete(endpoint);
    });
    await raceSignal(Promise.all(checks), source.signal);
  }

  async #isOrphan({ round, hash, next_committee_hash }: TrustedHeader, source: Source, pairs: string[]): Promise<boolean> {
    const first = await fetchFirstHeader(source, { from: round, pairs, proof: "true" });
    const restart = first.hash === hash ? 0 : (first.certificate.incarnation ?? first.incarnation);
    if (restart <= round || first.committee_hash !== next_committee_hash) return false;
    return this.certificates.verifyLink(first, source).then(() => true);
  }

  /**
   * Asks the endpoints that have not answered again, and waits until a hedge delay after the start of each request.
   * If one proves that the checkpoint has advanced along a forgery, the trust state records the fork.
   */
  async repeatUnanswered(signal: Signal): Promise<void> {
    const { trust } = this;
    const repetitions = [...this.#unansweredIndexes].map(([endpoint, firstIndex]) =>
      this.#repetitions.joinTask(endpoint, this.endpointSet.hedgeDelayMs, async (taskSignal) => {
        const source = { endpoint, signal: taskSignal };
        const { newestHeader: header, terms, lastTruncation } = trust;
        const handovers = await fetchTermHandovers(source, terms.slice(firstIndex));
        const handover = await this.#findRetirement(handovers, { header, terms }, source);
        const mayBeTruncation = trust.lastTruncation !== lastTruncation || (handover && trust.isReplacedByHandover(handover));
        if (handover && handover.round <= header.round && !mayBeTruncation)
          trust.raiseFork(header, handover, "its committee had handed over");
        if (handover) await this.verifyLatestHeader(source);
        if (terms.length === trust.terms.length) this.#unansweredIndexes.delete(endpoint);
      }),
    );
    await raceSignal(Promise.all(repetitions), signal);
  }

  /**
   * Returns the one of the unverified `handovers` that ends the term of `header` before it, or after it if it is stale.
   * Throws ForkError if an earlier committee has certified two successors, because nothing tells which is real.
   */
  async #findRetirement(handovers: CertifiedHeader[], { header, terms }: Succession, source: Source) {
    for (const handover of handovers) {
      if (handover.committee_hash === header.committee_hash) {
        const isInTerm = handover.round > header.round && !isHandover(header) && this.trust.isFresh(header);
        if (isInTerm || handover.hash === header.hash) return undefined;
        await this.certificates.verifyLink(handover, source);
        return handover;
      }
      const index = terms.findIndex((term) => term.committee_hash === handover.committee_hash);
      const successorHash = terms[index + 1]?.committee_hash;
      if (index < 0 || successorHash === undefined) return undefined;
      if (handover.next_committee_hash === successorHash) continue;
      await this.certificates.verifyLink(handover, source);
      this.trust.raiseFork(header, handover, `committee ${handover.committee_hash} has also handed over to ${successorHash}`);
    }
    return undefined;
  }
}
