import { setBounded } from "./bounded-map.js";
import type { Source } from "./endpoint.js";
import { UnverifiableError } from "./errors.js";
import { checkHash } from "./header.js";
import { type HeaderPage, MIN_HEADER_PAGE_ROUNDS } from "./header-pages.js";
import { fetchLinkedHeaders } from "./ranges.js";
import { type CertifiedHeader, type Header, MAX_RANGE_ROUNDS } from "./schema.js";
import { SharedRequests } from "./shared-requests.js";
import type { Verifier } from "./verifier.js";

const MAX_CACHED_ANCESTOR_COUNT = 16 * MAX_RANGE_ROUNDS;

/** A round whose hash a header of the current committee has authenticated. */
type Ancestor = Pick<CertifiedHeader, "round" | "hash">;

const getParentOf = (header: Header): Ancestor => ({ round: header.previous_round, hash: header.previous_hash });

/** Authenticates a header of retired keys, whose certificate proves nothing, by the hashes from the current term. */
export class AncestryChecker {
  /** About one for each page. They keep the progress for later attempts and reads. */
  readonly #anchors = new Map<number, Ancestor>();
  readonly #pages = new SharedRequests<HeaderPage>();

  constructor(private readonly verifier: Verifier) {}

  async checkAncestry(header: CertifiedHeader, source: Source): Promise<void> {
    const { trust } = this.verifier;
    if (trust.options.trustExpiredCheckpoint || header.round >= trust.anchorRound) return;
    checkHash(header);
    if (trust.ancestorHashes.has(header.hash)) return;
    const conflict = trust.findConflict(header);
    const mayProveFork = conflict !== undefined && !trust.hasExpiredKeys(conflict.trusted) && !trust.hasExpiredKeys(header);
    if (mayProveFork || header.committee_hash !== trust.findCommitteeHash(header.round)) {
      await this.verifier.verifyHeader(header, source);
      throw new UnverifiableError(`round ${header.round} contradicts a verified round`);
    }
    trust.checkTerm(header);

    await this.#followHashLinks(header, source).catch(async (error: unknown) => {
      // An honest endpoint of another branch fails in the same way.
      if (error instanceof UnverifiableError) await this.verifier.branches.checkForFork(source);
      throw error;
    });
  }

  /** Goes backwards, so each page is verified progress. Concurrent reads share a page, whatever their rounds. */
  async #followHashLinks(header: CertifiedHeader, source: Source): Promise<void> {
    const { endpoint } = source;
    for (let anchor = this.#findAnchor(header.round) ?? (await this.#fetchAnchor(source)); anchor.round >= header.round;) {
      const last = anchor;
      const page = await this.#pages.join(`${endpoint.url} ${last.hash}`, source.signal, (signal) =>
        this.#loadAncestors(header.round, last, { endpoint, signal }),
      );
      if (page.some(({ hash }) => hash === header.hash)) return;
      anchor = getParentOf(page[0]);
    }
    throw new UnverifiableError(
      `round ${header.round} is no ancestor of the current committee's rounds, and its own committee has retired`,
    );
  }

  /** Returns the first anchor from `round` on. */
  #findAnchor(round: number): Ancestor | undefined {
    return [...this.#anchors.values()]
      .filter((anchor) => anchor.round >= round)
      .sort((left, right) => left.round - right.round)[0];
  }

  /** Returns the last round of retired keys, as the first round of the next term names it. */
  async #fetchAnchor(source: Source): Promise<Ancestor> {
    const { anchorRound } = this.verifier.trust;
    const [header] = await fetchLinkedHeaders(this.verifier, source, anchorRound, anchorRound);
    await this.verifier.branches.checkPastBranch(header, source);
    await this.verifier.verifyInTerm(header, source);
    return this.#addAnchor(getParentOf(header));
  }

  /** Returns one authenticated page of headers up to `last`, none of which precedes `minRound`. */
  async #loadAncestors(minRound: number, last: Ancestor, source: Source): Promise<HeaderPage> {
    const headers = await this.verifier.headerPages.fetchPage(source, (roundCount) => [
      Math.max(minRound, last.round - roundCount + 1),
      last.round,
    ]);
    if (headers.at(-1)?.hash !== last.hash)
      throw new UnverifiableError(
        `range from round ${headers[0].round} does not end with hash ${last.hash} of round ${last.round}`,
      );
    for (const { hash } of headers.toReversed())
      setBounded(this.verifier.trust.ancestorHashes, hash, true, MAX_CACHED_ANCESTOR_COUNT);
    if (last.round - headers[0].previous_round >= MIN_HEADER_PAGE_ROUNDS) this.#addAnchor(getParentOf(headers[0]));
    return headers;
  }

  #addAnchor(anchor: Ancestor): Ancestor {
    this.#anchors.set(anchor.round, anchor);
    return anchor;
  }
}
