import { bytesToHex, hexToBytes } from "@noble/hashes/utils.js";
import { Committee } from "./committee.js";
import { encodeTag, encodeText, encodeU64, hashBytes, ZERO_HASH } from "./encoding.js";
import { UnverifiableError } from "../util/errors.js";
import { parseFile } from "./json.js";
import { FORMAT_1_DEFAULTS, type GenesisDocument, genesisSchema, type Header } from "./schema.js";

/** A parsed genesis file: the root of trust. */
export class Genesis {
  readonly networkId: string;
  readonly committee: Committee;
  readonly periodMs: number;
  readonly maxClockSkewMs: number;
  /** A price with a greater age is stale. */
  readonly maxAgeMs: number;
  /** A round whose sample time is further ahead of the local clock is in the future. */
  readonly maxLeadMs: number;
  /** The parent of the first round. */
  readonly header: Header;
  readonly #document: GenesisDocument;

  constructor(text: string) {
    const document = parseFile(genesisSchema, text, "genesis");
    if (document.committee.previous_hash !== ZERO_HASH) {
      throw new UnverifiableError(`genesis committee has a non-zero previous_hash ${document.committee.previous_hash}`);
    }
    this.#document = document;
    this.committee = new Committee(document.committee);
    this.periodMs = document.period_ms;
    this.maxClockSkewMs = document.max_clock_skew_ms;
    this.maxAgeMs = 2 * document.period_ms + document.max_clock_skew_ms;
    this.maxLeadMs = document.period_ms + document.max_clock_skew_ms;
    const parameters = [document.genesis_time_ms, document.period_ms, document.epoch_rounds, document.max_clock_skew_ms];
    this.networkId = bytesToHex(
      hashBytes(
        encodeTag(1, "genesis"),
        encodeText(document.network_name),
        ...parameters.map(encodeU64),
        hexToBytes(this.committee.hash),
      ),
    );
    this.header = {
      format_version: 1,
      network_id: this.networkId,
      height: 0,
      round: 0,
      previous_round: 0,
      previous_hash: ZERO_HASH,
      timestamp_ms: 0,
      committee_hash: ZERO_HASH,
      next_committee_hash: this.committee.hash,
      pending_committee_hash: ZERO_HASH,
      activation_round: 0,
      seal_hash: ZERO_HASH,
      sealed: "",
      counted: "",
      suspected: "",
      results_root: ZERO_HASH,
      ...FORMAT_1_DEFAULTS,
    };
  }

  getSampleTimeMs(round: number): number {
    return this.#document.genesis_time_ms + round * this.periodMs;
  }

  /** Returns the newest round whose sample time is at most `timeMs`, or 0. */
  getRoundAt(timeMs: number): number {
    return Math.floor(Math.max(0, timeMs - this.#document.genesis_time_ms) / this.periodMs);
  }

  isInFuture(round: number, nowMs: number): boolean {
    return this.getSampleTimeMs(round) - nowMs > this.maxLeadMs;
  }

  /** Returns the time from which a round's age counts. Faulty members can move `timestamp_ms` past the samples behind the prices. */
  getQuoteTimeMs(header: Pick<Header, "round" | "timestamp_ms">): number {
    return Math.min(header.timestamp_ms, this.getSampleTimeMs(header.round));
  }
}
