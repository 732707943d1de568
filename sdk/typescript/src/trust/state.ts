import * as v from "valibot";
import type { Committee } from "../chain/committee.js";
import type { Genesis } from "../chain/genesis.js";
import { hashHeader, isHandover, isUncertified } from "../chain/header.js";
import { getLeafIndex, isParentLeaf } from "../chain/history.js";
import {
  type CertifiedHeader,
  type Checkpoint,
  type Header,
  headerSchema,
  type Term,
  type TrustedHeader,
} from "../chain/schema.js";
import { CheckpointExpiredError, OracleError, TruncatedError, UnverifiableError } from "../util/errors.js";
import { Anchor } from "./anchor.js";

/** Two certified headers contradict each other. Store both as evidence: the client fails every later read. */
export class ForkError extends OracleError {
  readonly code = "fork";
  constructor(
    readonly trusted: TrustedHeader,
    readonly conflicting: TrustedHeader,
    reason: string,
  ) {
    super(
      `fork: round ${conflicting.round} at height ${conflicting.height} contradicts ` +
        `verified round ${trusted.round} at height ${trusted.height}: ${reason}`,
    );
  }
}

export interface TrustOptions {
  maxCheckpointAgeMs: number;
  trustExpiredCheckpoint: boolean;
  now: () => number;
  onTruncation?: ((error: TruncatedError) => void) | undefined;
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

/**
 * What the client has verified: the newest header, and the term of each committee up to it.
 * Invariant: the last term's committee is `next_committee_hash` of the newest header. Only its methods assign its fields.
 */
export class TrustState {
  /** The loaded documents, by hash. */
  readonly committees = new Map<string, Committee>();
  /** Until the first advance, the index of the first term that an endpoint had not confirmed to the checkpoint's writer. */
  unconfirmedTermIndex: number | undefined;
  anchor: Anchor;
  terms: readonly Term[];
  /** The newest round that was verified while it lay in the future. That time bounds the true sample time of all rounds up to it. */
  #earlyRound: Checkpoint["early_round"];
  /** No round is verified before its sample time, so the network's time is at least this far ahead of the monotonic clock. */
  #minClockOffsetMs = -Infinity;
  #fork: ForkError | undefined;
  /** Maps an incarnation to an earlier one of its chain. */
  readonly #earlierIncarnations = new Map<number, number>();
  /** The last truncation that this process has verified. Whatever was verified before it changed may be outside the chain. */
  lastTruncation: TruncatedError | undefined;
  unacknowledgedTruncation: TruncatedError | undefined;

  constructor(
    readonly genesis: Genesis,
    checkpoint: Checkpoint | undefined,
    readonly options: TrustOptions,
  ) {
    if (checkpoint !== undefined) validateCheckpoint(checkpoint, genesis);
    const { header = genesis.header, certificate, truncation } = checkpoint ?? {};
    this.anchor = new Anchor({ ...header, hash: hashHeader(header), certificate });
    this.terms = checkpoint?.terms ?? [{ first_round: 1, committee_hash: genesis.committee.hash }];
    this.committees.set(genesis.committee.hash, genesis.committee);
    this.unacknowledgedTruncation =
      truncation && new TruncatedError(truncation.base_round, truncation.restart, truncation.lost_round);
    this.#earlyRound = checkpoint?.early_round ?? checkpoint?.pending?.early_round;
    this.#recordArrival(header.round);
    // Keys that have retired before the oldest usable root of trust must raise no alarm.
    const oldestRound = (options.now() - options.maxCheckpointAgeMs - genesis.getSampleTimeMs(0)) / genesis.periodMs;
    if (checkpoint?.unconfirmed_from)
      this.unconfirmedTermIndex = this.findTermIndex(Math.max(checkpoint.unconfirmed_from, oldestRound));
  }

  get newestHeader(): TrustedHeader {
    return this.anchor.header;
  }

  get newestRound(): number {
    return this.newestHeader.round;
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

  isFresh(header: Header): boolean {
    return this.options.now() - this.genesis.getQuoteTimeMs(header) <= this.genesis.maxAgeMs;
  }

  getCheckpoint(): Checkpoint {
    const { genesis, options, newestHeader } = this;
    const truncation = this.unacknowledgedTruncation;
    const mayLookFresh = this.#earlyRound && options.now() - genesis.getSampleTimeMs(this.#earlyRound.round) <= genesis.maxAgeMs;
    const earlyRound = mayLookFresh ? this.#earlyRound : undefined;
    // Release 0.2.2 can read a network of format 1, and refuses later keys. The total weights only save requests.
    const hasFormat1 = !this.anchor.hasHistoryRoot;
    return {
      format_version: 2,
      header: v.parse(headerSchema, newestHeader),
      certificate: newestHeader.certificate,
      terms: this.terms.map((term) => (hasFormat1 ? { ...term, total_weight: undefined } : term)),
      ...(hasFormat1 ? { pending: earlyRound && { early_round: earlyRound } } : { early_round: earlyRound }),
      truncation: truncation && {
        base_round: truncation.baseRound,
        restart: truncation.restart,
        lost_round: truncation.lostRound,
      },
    };
  }

  /** Returns the age of `round` at `nowMs`: that of its quote time, or more if it was verified before that time. */
  computeAgeMs(round: number, quoteTimeMs: number, nowMs: number): number {
    const early = this.#earlyRound;
    const wasEarly = early !== undefined && round <= early.round && !this.genesis.isInFuture(round, nowMs);
    return nowMs - (wasEarly ? Math.min(quoteTimeMs, early.verified_at_ms) : quoteTimeMs);
  }

  checkNotForked(): void {
    if (this.#fork !== undefined) throw this.#fork;
  }

  /** Throws after a fork, and if the root of trust is so old that its keys may have retired and leaked. */
  checkUsable(): void {
    this.checkNotForked();
    const { maxCheckpointAgeMs, trustExpiredCheckpoint } = this.options;
    if (this.ageMs <= maxCheckpointAgeMs || trustExpiredCheckpoint) return;
    const root = this.newestRound > 0 ? `the checkpoint of round ${this.newestRound}` : "the genesis file";
    throw new CheckpointExpiredError(
      `${root} is ${this.ageMs} ms old, above maxCheckpointAgeMs ${maxCheckpointAgeMs}: pass as checkpoint the text of ` +
        "exportCheckpoint() or the checkpoint file of a client that you trust, or set trustExpiredCheckpoint and use only your own nodes",
    );
  }

  /** Throws the truncation that has followed `truncationAtStart`, the value of `lastTruncation` at the start of a read. */
  checkNoTruncationSince(truncationAtStart: TruncatedError | undefined): void {
    if (this.lastTruncation !== undefined && this.lastTruncation !== truncationAtStart) throw this.lastTruncation;
  }

  checkAcknowledged(): void {
    if (this.unacknowledgedTruncation !== undefined) throw this.unacknowledgedTruncation;
  }

  acknowledgeTruncation(restart: number): void {
    const expectedRound = this.unacknowledgedTruncation?.restart ?? restart;
    if (restart !== expectedRound) throw new RangeError(`restart is ${restart}, expected ${expectedRound}`);
    this.unacknowledgedTruncation = undefined;
  }

  findTermIndex(round: number): number {
    return this.terms.findLastIndex((term) => term.first_round <= round);
  }

  /** Returns `terms` followed by `newTerms`. Each that has ended keeps the total weight of its loaded committee, which the Go SDK reads. */
  appendTerms(newTerms: readonly Term[]): readonly Term[] {
    if (newTerms.length === 0) return this.terms;
    return [...this.terms, ...newTerms].map((term) => {
      const committee = term === newTerms.at(-1) ? undefined : this.committees.get(term.committee_hash);
      return committee === undefined ? term : { ...term, total_weight: Number(committee.totalWeight) };
    });
  }

  /** Reports whether `header` is a handover that only the certificate of a restart has proven. No history leaf marks such a base. */
  isHandoverBase({ round }: Header): boolean {
    return this.terms.some((term) => term.follows_base === true && term.first_round === round + 1);
  }

  /**
   * Reports whether `handover` replaces the newest header or one of its ancestors, as the uncertified base of a later restart.
   * Its parent must be known to precede the newest header, because an earlier fork looks the same.
   */
  isReplacedByHandover(handover: CertifiedHeader): boolean {
    const { round, previous_hash } = this.newestHeader;
    const isRival =
      isHandover(handover) &&
      isUncertified(handover) &&
      (handover.certificate.incarnation ?? 0) > round &&
      Math.max(handover.incarnation, handover.previous_round + 1) <= round &&
      handover.previous_round + 1 >= (this.terms.at(-1)?.first_round ?? 1);
    const parentLeaf = isRival ? this.anchor.findLeaf(getLeafIndex(handover) - 1) : undefined;
    return (
      isRival && (handover.previous_hash === previous_hash || (parentLeaf !== undefined && isParentLeaf(handover, parentLeaf)))
    );
  }

  /** Reports whether this process has seen that the chain of `header` contains the earlier `incarnation`. */
  hasIncarnation(header: Header, incarnation: number): boolean {
    let current = header.incarnation;
    while (current > incarnation) current = this.#earlierIncarnations.get(current) ?? 0;
    return current === incarnation;
  }

  /** Reports whether a loaded committee shows that `pair` was listed in `round` or earlier. */
  wasListed(pair: string, round: number): boolean {
    return this.terms.some((term) => {
      const committee = term.first_round <= round ? this.committees.get(term.committee_hash) : undefined;
      return committee?.findPairId(pair) !== undefined;
    });
  }

  /**
   * Makes the certified header of `next` the newest, with its `terms`. It must descend from the newest header,
   * unless `truncation` has removed that one from the chain.
   */
  advanceTo(next: Anchor, terms: readonly Term[], truncation?: TruncatedError): void {
    this.checkUsable();
    if (truncation === undefined && next.header.incarnation > this.newestHeader.incarnation)
      this.#earlierIncarnations.set(next.header.incarnation, this.newestHeader.incarnation);
    this.anchor = truncation === undefined ? this.anchor.extendTo(next) : next;
    [this.terms, this.unconfirmedTermIndex] = [terms, undefined];
    const { round } = next.header;
    this.#recordArrival(round);
    this.#minClockOffsetMs = Math.max(this.#minClockOffsetMs, this.genesis.getSampleTimeMs(round) - performance.now());
    if (truncation === undefined) return;

    const earlier = this.unacknowledgedTruncation ?? truncation;
    this.lastTruncation = this.unacknowledgedTruncation = new TruncatedError(
      Math.min(truncation.baseRound, earlier.baseRound),
      Math.max(truncation.restart, earlier.restart),
      Math.max(truncation.lostRound, earlier.lostRound),
    );
    this.options.onTruncation?.(this.lastTruncation);
  }

  /** Takes two valid certificates that contradict each other, and stops the client. */
  raiseFork(trusted: TrustedHeader, conflicting: TrustedHeader, reason: string): never {
    this.#fork ??= new ForkError(trusted, conflicting, reason);
    throw this.#fork;
  }

  #recordArrival(round: number): void {
    const nowMs = Math.floor(this.options.now());
    if (round > (this.#earlyRound?.round ?? 0) && this.genesis.isInFuture(round, nowMs))
      this.#earlyRound = { round, verified_at_ms: nowMs };
  }
}
