import * as v from "valibot";
import { setBounded } from "../util/bounded-map.js";
import { AncestorIndex } from "../ancestor-index.js";
import type { Committee } from "../chain/committee.js";
import { CheckpointExpiredError, ForkError, UnverifiableError } from "../util/errors.js";
import type { Genesis } from "../chain/genesis.js";
import { findContradiction, hashHeader, isFirstFrom, isHandover, provesRetirement, verifyCertificate } from "../chain/header.js";
import { PostponedChecks } from "../postponed-checks.js";
import {
  type CertifiedHeader,
  certifiedHeaderSchema,
  type Checkpoint,
  type Header,
  headerSchema,
  type TrustedHeader,
} from "../chain/schema.js";

const MAX_RECENT_HEADER_COUNT = 1024;

export interface TrustOptions {
  maxCheckpointAgeMs: number;
  trustExpiredCheckpoint: boolean;
  now: () => number;
}

function validateCheckpoint({ header, terms }: Checkpoint, genesis: Genesis): void {
  if (header.network_id !== genesis.networkId) {
    throw new UnverifiableError(`checkpoint has network_id ${header.network_id}, expected ${genesis.networkId}`);
  }
  const isConsistent =
    terms[0]?.first_round === 1 &&
    terms[0].committee_hash === genesis.committee.hash &&
    terms.at(-1)?.committee_hash === header.next_committee_hash &&
    (header.round === 0 ||
      terms.findLast((term) => term.first_round <= header.round)?.committee_hash === header.committee_hash) &&
    terms.every((term, index) => term.first_round > (terms[index - 1]?.first_round ?? 0) && term.first_round <= header.round + 1);
  if (!isConsistent)
    throw new UnverifiableError(`checkpoint terms do not lead from the genesis committee to round ${header.round}`);
}

/** A header of the checkpoint is contradicted, and its own certificate cannot be verified yet. */
export class CommitteeNotLoadedError extends UnverifiableError {}

/**
 * What the client has verified: the newest header, the term of each committee up to it, and recent headers.
 * Invariant: the last term's committee is `next_committee_hash` of the newest header.
 */
export class TrustState {
  /** The loaded documents, by hash. */
  readonly committees = new Map<string, Committee>();
  /** A handover replaces a provisional index. */
  ancestors = new AncestorIndex();
  readonly postponedChecks = new PostponedChecks();
  /** An earlier process has left postponed checks. */
  readonly hasInheritedChecks: boolean;
  #newestHeader: TrustedHeader;
  /** The checkpoint's header. A branch check that ends after a newer header was added compares with it. */
  readonly #rootHeader: TrustedHeader;
  readonly #terms: Checkpoint["terms"];
  /** The headers whose certificates were verified last, by hash, the oldest entry first. */
  readonly #recentHeaders = new Map<string, CertifiedHeader>();
  /** The headers from the checkpoint, whose certificates this process has not verified. */
  readonly #storedHeaders: Set<TrustedHeader>;
  /** The newest round that was verified while it lay in the future. That time bounds the true sample time of all rounds up to it. */
  #earlyRound: { round: number; verified_at_ms: number } | undefined;
  /** No round is verified before its sample time, so the network's time is at least this far ahead of the monotonic clock. */
  #minClockOffsetMs = -Infinity;
  #fork: ForkError | undefined;

  constructor(
    readonly genesis: Genesis,
    checkpoint: Checkpoint | undefined,
    readonly options: TrustOptions,
  ) {
    if (checkpoint !== undefined) validateCheckpoint(checkpoint, genesis);
    const header = checkpoint?.header ?? genesis.header;
    this.#newestHeader = { ...header, hash: hashHeader(header), certificate: checkpoint?.certificate };
    this.#rootHeader = this.#newestHeader;
    this.#terms = checkpoint?.terms ?? [{ first_round: 1, committee_hash: genesis.committee.hash }];
    this.committees.set(genesis.committee.hash, genesis.committee);

    const pendingHeaders = (checkpoint?.pending?.headers ?? []).map((pending) => ({ ...pending, hash: hashHeader(pending) }));
    for (const pending of pendingHeaders) this.postponedChecks.addHeader(pending);
    this.hasInheritedChecks = pendingHeaders.length > 0;
    this.#storedHeaders = new Set([this.#rootHeader, ...pendingHeaders]);
    this.#earlyRound = checkpoint?.pending?.early_round;
    this.#recordArrival(header.round);
  }

  get newestHeader(): TrustedHeader {
    return this.#newestHeader;
  }

  get terms(): Readonly<Checkpoint["terms"]> {
    return this.#terms;
  }

  /** The start of the oldest term whose certificates suffice: that of the newest header, or one whose rounds can still be fresh. */
  get anchorRound(): number {
    const { genesis, options } = this;
    const maxAgeMs = Math.min(genesis.maxAgeMs, options.maxCheckpointAgeMs);
    const round = Math.min(this.#newestHeader.round, genesis.getRoundAt(options.now() - maxAgeMs));
    return this.#terms.findLast((term) => term.first_round <= round)?.first_round ?? 1;
  }

  /** Reports whether the certificate of `round` does not suffice without hash links. */
  needsAncestry(round: number): boolean {
    return !this.options.trustExpiredCheckpoint && round < this.anchorRound;
  }

  /** The age of the newest header, or of the genesis file before the first. */
  get ageMs(): number {
    const { genesis, newestHeader } = this;
    return this.options.now() - (newestHeader.round > 0 ? genesis.getQuoteTimeMs(newestHeader) : genesis.getSampleTimeMs(0));
  }

  get isStale(): boolean {
    return this.ageMs > this.genesis.maxAgeMs;
  }

  /** How slow the local clock is known to be, up to the tolerated skew. */
  get clockErrorMs(): number {
    return Math.min(Math.max(performance.now() + this.#minClockOffsetMs - this.options.now(), 0), this.genesis.maxClockSkewMs);
  }

  getCheckpoint(): Checkpoint {
    const header = this.#newestHeader;
    const { genesis, options } = this;
    const headers = this.postponedChecks.listUnconfirmed(genesis.getRoundAt(options.now() - options.maxCheckpointAgeMs));
    const mayLookFresh = this.#earlyRound && options.now() - genesis.getSampleTimeMs(this.#earlyRound.round) <= genesis.maxAgeMs;
    return {
      format_version: 2,
      header: v.parse(headerSchema, header),
      certificate: header.certificate,
      terms: this.#terms,
      pending: headers.length > 0 || mayLookFresh ? { headers, early_round: this.#earlyRound } : undefined,
    };
  }

  /** Returns the age of `round` at `nowMs`: that of its quote time, or more if it was verified before that time. */
  computeAgeMs(round: number, quoteTimeMs: number, nowMs: number): number {
    const early = this.#earlyRound;
    const wasEarly = early !== undefined && round <= early.round && !this.genesis.isInFuture(round, nowMs);
    return nowMs - (wasEarly ? Math.min(quoteTimeMs, early.verified_at_ms) : quoteTimeMs);
  }

  get hasForked(): boolean {
    return this.#fork !== undefined;
  }

  checkNotForked(): void {
    if (this.#fork !== undefined) throw this.#fork;
  }

  /** Throws after a fork, and if the root of trust is so old that its keys may have retired and leaked. */
  checkUsable(): void {
    this.checkNotForked();
    const { maxCheckpointAgeMs, trustExpiredCheckpoint } = this.options;
    if (this.ageMs <= maxCheckpointAgeMs || trustExpiredCheckpoint) return;
    const root = this.#newestHeader.round > 0 ? `the checkpoint of round ${this.#newestHeader.round}` : "the genesis file";
    throw new CheckpointExpiredError(
      `${root} is ${this.ageMs} ms old, above maxCheckpointAgeMs ${maxCheckpointAgeMs}: pass as checkpoint the text of ` +
        "exportCheckpoint() or the checkpoint file of a client that you trust, or set trustExpiredCheckpoint and use only your own nodes",
    );
  }

  findCommitteeHash(round: number): string | undefined {
    return this.#terms.findLast((term) => term.first_round <= round)?.committee_hash;
  }

  /** Restricts each committee to its term, so that retired keys cannot certify a later round or answer for a later time. */
  checkTerm(header: Header): void {
    if (header.committee_hash !== this.findCommitteeHash(header.round) || provesRetirement(this.#newestHeader, header)) {
      throw new UnverifiableError(`round ${header.round} is outside the term of committee ${header.committee_hash}`);
    }

    const maxTimestampMs = this.#getTermEndMs(header) + this.genesis.maxAgeMs;
    if (header.timestamp_ms > maxTimestampMs) {
      throw new UnverifiableError(
        `round ${header.round} has timestamp_ms ${header.timestamp_ms}, expected at most ${maxTimestampMs} in its term`,
      );
    }
  }

  /** Applies to each header that a read selects by its time: retired keys must not answer for any time of the next term. */
  checkTimestamp(header: Header): void {
    const endMs = this.#getTermEndMs(header);
    if (header.timestamp_ms >= endMs)
      throw new UnverifiableError(
        `round ${header.round} has timestamp_ms ${header.timestamp_ms}, but its term ended at ${endMs}`,
      );
  }

  /** Returns the committees whose keys can still prove a fork, newest first. */
  listUnexpiredCommittees(): string[] {
    const terms = this.#terms.filter((term) => !this.hasExpiredKeys({ round: term.first_round }));
    return terms.map((term) => term.committee_hash).reverse();
  }

  hasTerm(committeeHash: string): boolean {
    return this.#terms.some((term) => term.committee_hash === committeeHash);
  }

  hasVerified(hash: string): boolean {
    return this.#recentHeaders.has(hash);
  }

  /** Returns a verified header that no chain can hold together with `header`, and why. */
  findConflict(header: TrustedHeader): { trusted: TrustedHeader; reason: string } | undefined {
    for (const trusted of [...this.#recentHeaders.values(), this.#newestHeader, this.#rootHeader]) {
      const reason = trusted.round > 0 ? findContradiction(trusted, header) : undefined;
      if (reason !== undefined) return { trusted, reason };
    }
    return undefined;
  }

  /** Takes a header whose hash and certificate are valid under the committee of its term. */
  addHeader(verifiedHeader: CertifiedHeader): void {
    const header = v.parse(certifiedHeaderSchema, verifiedHeader); // Drops the results.
    for (let conflict = this.findConflict(header); conflict !== undefined; conflict = this.findConflict(header)) {
      // A header that expired keys have forged must not block the terms that are still trusted.
      const isAuthentic = !this.hasExpiredKeys(header) || this.ancestors.hashes.has(header.hash);
      const isDisplaced = this.hasExpiredKeys(conflict.trusted) && isAuthentic;
      if (!isDisplaced || !this.#recentHeaders.has(conflict.trusted.hash))
        this.raiseFork(conflict.trusted, header, conflict.reason);
      this.#recentHeaders.delete(conflict.trusted.hash);
    }

    const isNewer = header.round > this.#newestHeader.round;
    if (!isNewer && header.next_committee_hash !== this.findCommitteeHash(header.round + 1)) {
      throw new UnverifiableError(
        `next_committee_hash ${header.next_committee_hash} of round ${header.round} contradicts the verified handovers`,
      );
    }
    if (isNewer && isHandover(header)) {
      this.#terms.push({ first_round: header.round + 1, committee_hash: header.next_committee_hash });
      if (this.ancestors.isProvisional) this.ancestors = new AncestorIndex();
    }
    if (header.round >= this.#newestHeader.round) this.#newestHeader = header;
    setBounded(this.#recentHeaders, header.hash, header, MAX_RECENT_HEADER_COUNT);
    this.#recordArrival(header.round);
    this.#minClockOffsetMs = Math.max(this.#minClockOffsetMs, this.genesis.getSampleTimeMs(header.round) - performance.now());
  }

  /** Takes two valid certificates that contradict each other, and stops the client. */
  raiseFork(trusted: TrustedHeader, conflicting: TrustedHeader, reason: string): never {
    const isInherited = trusted !== this.#rootHeader && this.#storedHeaders.has(trusted);
    const advice = isInherited ? "; once the operators have chosen a branch, delete the checkpoint's field pending" : "";
    const fork = new ForkError(trusted, conflicting, reason + advice);
    // Otherwise anybody with the leaked keys of an old committee could stop every client.
    if (this.hasExpiredKeys(trusted) || this.hasExpiredKeys(conflicting))
      throw new UnverifiableError(fork.message, { cause: fork });
    this.#checkStoredHeader(trusted, conflicting);
    this.#fork ??= fork;
    throw this.#fork;
  }

  /** Verifies a header that came from the checkpoint, whose damage must not look like a fork. Format 1 has no certificate. */
  #checkStoredHeader(header: TrustedHeader, conflicting: Header): void {
    const { certificate } = header;
    if (certificate === undefined || !this.#storedHeaders.has(header)) return;
    const committee = this.committees.get(header.committee_hash);
    if (committee === undefined) {
      // A parent names one committee, so no fork explains headers that differ in that field alone.
      if (hashHeader({ ...header, committee_hash: conflicting.committee_hash }) === hashHeader(conflicting)) {
        throw new UnverifiableError(
          `the checkpoint is damaged: round ${header.round} has committee_hash ${header.committee_hash}, ` +
            `expected ${conflicting.committee_hash}`,
        );
      }
      // The other branch may never have had that committee. Both `header` and the terms name it for this round, so no damaged
      // field explains a certificate of another one.
      const committeeHashes = [header.committee_hash, this.findCommitteeHash(header.round)];
      if (isFirstFrom(conflicting, header.round) && !committeeHashes.includes(conflicting.committee_hash)) return;
      throw new CommitteeNotLoadedError(
        `the answer contradicts round ${header.round} of the checkpoint: ` +
          "no endpoint has supplied its committee, which would tell a fork from a damaged checkpoint",
      );
    }
    try {
      verifyCertificate({ ...header, certificate }, committee);
    } catch (cause) {
      throw new UnverifiableError(`the checkpoint is damaged, replace it with a trusted copy: ${String(cause)}`, { cause });
    }
  }

  #recordArrival(round: number): void {
    const nowMs = Math.floor(this.options.now());
    if (round > (this.#earlyRound?.round ?? 0) && this.genesis.isInFuture(round, nowMs))
      this.#earlyRound = { round, verified_at_ms: nowMs };
  }

  /** Returns the sample time of the first round after the term of `header`, or Infinity in the current term. */
  #getTermEndMs({ round }: Pick<Header, "round">): number {
    const nextTerm = this.#terms.find((term) => term.first_round > round);
    return nextTerm === undefined ? Infinity : this.genesis.getSampleTimeMs(nextTerm.first_round);
  }

  hasExpiredKeys(header: Pick<Header, "round">): boolean {
    return this.options.now() - this.#getTermEndMs(header) > this.options.maxCheckpointAgeMs;
  }
}
