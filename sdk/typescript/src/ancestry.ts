import type { Ancestor, AncestorIndex } from "./ancestor-index.js";
import { setBounded } from "./util/bounded-map.js";
import type { Source } from "./transport/endpoint.js";
import { EndpointError, PrunedError, UnverifiableError } from "./util/errors.js";
import { checkHash } from "./chain/header.js";
import { type HeaderPage, MIN_HEADER_PAGE_ROUNDS } from "./header-pages.js";
import { fetchLinkedHeaders } from "./failover/ranges.js";
import { type CertifiedHeader, type Header, MAX_RANGE_ROUNDS } from "./chain/schema.js";
import { SharedRequests } from "./util/shared-requests.js";
import type { Verifier } from "./failover/verifier.js";

const MAX_CACHED_ANCESTOR_COUNT = 16 * MAX_RANGE_ROUNDS;

interface AncestorPage {
  headers: HeaderPage;
  /** Set if the endpoint has pruned the rounds before `headers`. */
  refusal?: PrunedError;
}

const getParentOf = (header: Header): Ancestor => ({ round: header.previous_round, hash: header.previous_hash });

/** Authenticates a header of retired keys, whose certificate proves nothing, by the hashes from the current term. */
export class AncestryChecker {
  readonly #pages = new SharedRequests<AncestorPage>();

  constructor(private readonly verifier: Verifier) {}

  async checkAncestry(header: CertifiedHeader, source: Source): Promise<void> {
    const { trust } = this.verifier;
    if (!trust.needsAncestry(header.round)) return;
    checkHash(header);
    if (trust.ancestors.hashes.has(header.hash)) return;
    const conflict = trust.findConflict(header);
    const mayProveFork = conflict !== undefined && !trust.hasExpiredKeys(conflict.trusted) && !trust.hasExpiredKeys(header);
    if (mayProveFork || header.committee_hash !== trust.findCommitteeHash(header.round)) {
      await this.verifier.verifyHeader(header, source);
      throw new UnverifiableError(`round ${header.round} contradicts a verified round`);
    }
    trust.checkTerm(header);

    await this.#linkAcrossEndpoints(header, source).catch(async (error: unknown) => {
      // An honest endpoint of another branch fails in the same way.
      if (error instanceof UnverifiableError) await this.verifier.branches.checkForFork(source);
      throw error;
    });
  }

  /**
   * Takes the headers that the endpoint lacks or refuses from the others, whose failures it does not attribute to that endpoint.
   * Their order is random, so that a hung one does not block every attempt.
   */
  async #linkAcrossEndpoints(header: CertifiedHeader, source: Source): Promise<void> {
    const { linkSources, trust } = this.verifier;
    const { signal } = source;
    let failure = await this.#tryHashLinks(header, source);
    for (let passCount = 1; failure !== undefined; passCount++) {
      if (failure instanceof UnverifiableError || passCount >= linkSources.length) throw failure;
      const firstAnchorRound = trust.ancestors.findAnchor(header.round)?.round;
      for (const others = linkSources.filter((endpoint) => endpoint !== source.endpoint); ;) {
        const [endpoint] = others.splice(Math.floor(Math.random() * others.length), 1);
        if (endpoint === undefined) break;
        if ((await this.#tryHashLinks(header, { endpoint, signal })) === undefined) return;
      }
      if (trust.ancestors.findAnchor(header.round)?.round === firstAnchorRound) throw failure;
      failure = await this.#tryHashLinks(header, source);
    }
  }

  /** Returns the endpoint's failure, if any. Throws an abort or ForkError. */
  async #tryHashLinks(header: CertifiedHeader, source: Source): Promise<EndpointError | undefined> {
    try {
      await this.#followHashLinks(header, source);
      return undefined;
    } catch (error) {
      source.signal?.throwIfAborted();
      if (error instanceof EndpointError) return error;
      throw error;
    }
  }

  /** Goes backwards, so each page is verified progress. Concurrent reads share a page, whatever their rounds. */
  async #followHashLinks(header: CertifiedHeader, source: Source): Promise<void> {
    const { endpoint } = source;
    const index = this.verifier.trust.ancestors;
    let anchor = index.findAnchor(header.round) ?? (await this.#fetchAnchor(index, source));
    while (anchor.round >= header.round) {
      const last = anchor;
      const { headers, refusal } = await this.#pages.join(`${endpoint.url} ${last.hash}`, source.signal, (signal) =>
        this.#loadAncestors(index, header.round, last, { endpoint, signal }),
      );
      if (headers.some(({ hash }) => hash === header.hash)) return;
      if (refusal !== undefined) throw refusal;
      anchor = getParentOf(headers[0]);
    }
    throw new UnverifiableError(
      `round ${header.round} is no ancestor of the current committee's rounds, and its own committee has retired`,
    );
  }

  /** Returns the last round of retired keys, as the first round of the next term names it. */
  async #fetchAnchor(index: AncestorIndex, source: Source): Promise<Ancestor> {
    const { anchorRound, isStale } = this.verifier.trust;
    index.isProvisional ||= isStale;
    const [header] = await fetchLinkedHeaders(this.verifier, source, anchorRound, anchorRound);
    await this.verifier.branches.checkPastBranch(header, source);
    await this.verifier.verifyInTerm(header, source);
    return index.addAnchor(getParentOf(header));
  }

  /** Returns one authenticated page of headers up to `last`, none of which precedes `minRound`. */
  async #loadAncestors(index: AncestorIndex, minRound: number, last: Ancestor, source: Source): Promise<AncestorPage> {
    try {
      return { headers: await this.#loadAncestorPage(index, minRound, last, source) };
    } catch (error) {
      if (!(error instanceof PrunedError)) throw error;
      const { nextRound = 0 } = error;
      if (nextRound <= minRound || nextRound > last.round) throw error;
      const headers = await this.#loadAncestorPage(index, nextRound, last, source);
      index.addAnchor(getParentOf(headers[0]));
      return { headers, refusal: error };
    }
  }

  async #loadAncestorPage(index: AncestorIndex, minRound: number, last: Ancestor, source: Source): Promise<HeaderPage> {
    const headers = await this.verifier.headerPages.fetchPage(source, (roundCount) => [
      Math.max(minRound, last.round - roundCount + 1),
      last.round,
    ]);
    if (headers.at(-1)?.hash !== last.hash)
      throw new UnverifiableError(
        `range from round ${headers[0].round} does not end with hash ${last.hash} of round ${last.round}`,
      );
    for (const { hash } of headers.toReversed()) setBounded(index.hashes, hash, true, MAX_CACHED_ANCESTOR_COUNT);
    if (last.round - headers[0].previous_round >= MIN_HEADER_PAGE_ROUNDS) index.addAnchor(getParentOf(headers[0]));
    return headers;
  }
}
