import * as v from "valibot";
import { Committee } from "./committee.js";
import type { Endpoint } from "./endpoint.js";
import { UnverifiableError } from "./errors.js";
import type { Genesis } from "./genesis.js";
import { hashHeader, verifyCertificate } from "./header.js";
import { verifyResults } from "./results.js";
import {
  type CertifiedHeader,
  type Checkpoint,
  committeeSchema,
  handoversSchema,
  type Header,
  headerSchema,
  type Round,
} from "./schema.js";
import { Snapshot } from "./snapshot.js";

/** The source of the handovers and committees that an answer depends on. */
export interface Source {
  endpoint: Endpoint;
  signal: AbortSignal | undefined;
}

function validateCheckpoint({ header, terms }: Checkpoint, genesis: Genesis): void {
  if (header.network_id !== genesis.networkId) {
    throw new UnverifiableError(`checkpoint has network_id ${header.network_id}, expected ${genesis.networkId}`);
  }
  const isConsistent =
    terms[0]?.first_round === 1 &&
    terms[0].committee_hash === genesis.committee.hash &&
    terms.at(-1)?.committee_hash === header.next_committee_hash &&
    terms.every((term, index) => term.first_round > (terms[index - 1]?.first_round ?? 0) && term.first_round <= header.round + 1);
  if (!isConsistent)
    throw new UnverifiableError(`checkpoint terms do not lead from the genesis committee to round ${header.round}`);
}

/**
 * The trusted state: the newest verified header, and the term of each committee up to it.
 * Invariant: the last term's committee is `next_committee_hash` of the newest header.
 */
export class Verifier {
  #newestHeader: Header;
  readonly #terms: Checkpoint["terms"];
  readonly #committees = new Map<string, Committee>();

  constructor(
    readonly genesis: Genesis,
    checkpoint: Checkpoint | undefined,
    readonly now: () => number,
  ) {
    if (checkpoint !== undefined) validateCheckpoint(checkpoint, genesis);
    this.#newestHeader = checkpoint?.header ?? genesis.header;
    this.#terms = checkpoint?.terms ?? [{ first_round: 1, committee_hash: genesis.committee.hash }];
    this.#committees.set(genesis.committee.hash, genesis.committee);
  }

  get newestRound(): number {
    return this.#newestHeader.round;
  }

  getCheckpoint(): Checkpoint {
    return { format_version: 1, header: this.#newestHeader, terms: this.#terms };
  }

  async verifyRound(round: Round, requestedPairs: string[] | undefined, source: Source): Promise<Snapshot> {
    await this.#followHandovers(round, source);
    const committee = await this.#verifyHeader(round, source);
    verifyResults(round, committee, requestedPairs);
    const wasListed = (pair: string) =>
      this.#terms.some(
        (term) => term.first_round <= round.round && this.#committees.get(term.committee_hash)?.pairIndexes.has(pair),
      );
    return new Snapshot(round, { committee, maxAgeMs: this.genesis.maxAgeMs, now: this.now, wasListed });
  }

  /** Verifies handovers until a term has the committee that `header` names. */
  async #followHandovers(header: Header, source: Source): Promise<void> {
    this.#checkNetwork(header);
    while (header.round > this.newestRound && !this.#terms.some((term) => term.committee_hash === header.committee_hash)) {
      const termCount = this.#terms.length;
      const query = { committee: this.#newestHeader.next_committee_hash };
      const { handovers } = await source.endpoint.getJson(handoversSchema, "handovers", query, source.signal);
      for (const handover of handovers) await this.#verifyHeader(handover, source);
      if (this.#terms.length === termCount) {
        throw new UnverifiableError(`no handover leads to committee ${header.committee_hash} of round ${header.round}`);
      }
    }
  }

  async #verifyHeader(header: CertifiedHeader, source: Source): Promise<Committee> {
    this.#checkNetwork(header);
    this.#checkTerm(header);
    const committee = await this.#getCommittee(header.committee_hash, source);
    // A concurrent read may have added a term during the await. The rest of this method is atomic.
    this.#checkTerm(header);
    const hash = hashHeader(header);
    const isVerified = header.round > 0 && hash === hashHeader(this.#newestHeader);
    if (!isVerified) verifyCertificate(header, committee);
    if (hash !== header.hash) throw new UnverifiableError(`round ${header.round} has hash ${header.hash}, expected ${hash}`);
    if (header.round === this.newestRound && !isVerified) {
      throw new UnverifiableError(`round ${header.round} conflicts with the verified header of that round`);
    }
    if (header.round > this.newestRound) {
      this.#newestHeader = v.parse(headerSchema, header); // Drops the certificate and the results.
      if (header.next_committee_hash !== header.committee_hash) {
        this.#terms.push({ first_round: header.round + 1, committee_hash: header.next_committee_hash });
      }
    }
    return committee;
  }

  #checkNetwork(header: Header): void {
    if (header.network_id !== this.genesis.networkId) {
      throw new UnverifiableError(
        `round ${header.round} has network_id ${header.network_id}, expected ${this.genesis.networkId}`,
      );
    }
  }

  /** Restricts each committee to its term, so that retired keys cannot certify a later round or another handover. */
  #checkTerm({ round, committee_hash, next_committee_hash }: Header): void {
    const findCommitteeHash = (termRound: number) =>
      this.#terms.findLast((term) => term.first_round <= termRound)?.committee_hash;
    if (committee_hash !== findCommitteeHash(round)) {
      throw new UnverifiableError(`round ${round} is outside the term of committee ${committee_hash}`);
    }
    if (round <= this.newestRound && next_committee_hash !== findCommitteeHash(round + 1)) {
      throw new UnverifiableError(
        `next_committee_hash ${next_committee_hash} of round ${round} contradicts the verified handovers`,
      );
    }
  }

  async #getCommittee(hash: string, { endpoint, signal }: Source): Promise<Committee> {
    let committee = this.#committees.get(hash);
    if (committee === undefined) {
      committee = new Committee(await endpoint.getJson(committeeSchema, `committees/${hash}`, {}, signal));
      if (committee.hash !== hash) throw new UnverifiableError(`committee document has hash ${committee.hash}, expected ${hash}`);
      this.#committees.set(hash, committee);
    }
    return committee;
  }
}
