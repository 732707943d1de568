import { Endpoint } from "./endpoint.js";
import { CheckpointExpiredError, SkippedError, UnverifiableError } from "./errors.js";
import { type EndpointErrorHandler, EndpointPool } from "./failover.js";
import { Genesis } from "./genesis.js";
import { readLatestRound, readRound } from "./reads.js";
import { checkpointSchema, MAX_ROUND, parseDocument, parsePair } from "./schema.js";
import type { Price, Snapshot } from "./snapshot.js";
import { Subscription } from "./subscription.js";
import { Verifier } from "./verifier.js";

const DEFAULT_REQUEST_TIMEOUT_MS = 5000;
const DEFAULT_MAX_CHECKPOINT_AGE_MS = 14 * 86_400_000;
const MAX_PAIR_COUNT = 512;

export interface ClientOptions {
  /** The text of the genesis file, from a source that you trust. */
  genesis: string;
  /** The ID that `oracle genesis verify` printed. It pins the genesis file, and saves the slow check of its keys. */
  networkId?: string;
  /** Base URLs of gateways or validators, in order of preference. They need not be trusted. */
  endpoints: readonly string[];
  /** The text that `exportCheckpoint` returned, or that of a checkpoint file of the Go SDK. */
  checkpoint?: string | undefined;
  /** Default: 14 days. */
  maxCheckpointAgeMs?: number;
  /** The timeout of each HTTP request. Default: 5 s. */
  requestTimeoutMs?: number;
  /** Observes the failures that a failover hides. */
  onEndpointError?: EndpointErrorHandler;
  /** The clock for staleness checks, in Unix milliseconds. Default: `Date.now`. */
  now?: () => number;
}

export interface ReadOptions {
  /** Aborts the call, which then throws the signal's reason. */
  signal?: AbortSignal;
}

export interface RoundOptions extends ReadOptions {
  /** Restricts the snapshot to at most 512 pairs, each verified by its Merkle path. Default: all pairs. */
  pairs?: readonly string[];
}

export interface SubscribeOptions extends RoundOptions {
  /** Starts at the first published round from this one on. Default: the latest round, once it is fresh. */
  from?: number;
}

function checkInteger(name: string, value: number, max: number): number {
  if (!Number.isInteger(value) || value < 1 || value > max)
    throw new RangeError(`${name} is ${value}, expected an integer from 1 to ${max}`);
  return value;
}

function parsePairs(pairs: readonly string[] | undefined): string[] | undefined {
  if (pairs === undefined) return undefined;
  const uniquePairs = [...new Set(pairs.map(parsePair))];
  checkInteger("pairs.length", uniquePairs.length, MAX_PAIR_COUNT);
  return uniquePairs;
}

/** Reads from untrusted nodes, and returns only what it has verified from the genesis file. */
export class OracleClient {
  readonly #verifier: Verifier;
  readonly #pool: EndpointPool;

  /** Throws UnverifiableError for an invalid genesis file or checkpoint, and CheckpointExpiredError. */
  constructor(options: ClientOptions) {
    const {
      now = Date.now,
      requestTimeoutMs = DEFAULT_REQUEST_TIMEOUT_MS,
      maxCheckpointAgeMs = DEFAULT_MAX_CHECKPOINT_AGE_MS,
    } = options;
    checkInteger("requestTimeoutMs", requestTimeoutMs, 2 ** 31 - 1);
    checkInteger("maxCheckpointAgeMs", maxCheckpointAgeMs, Number.MAX_SAFE_INTEGER);
    if (options.endpoints.length === 0) throw new RangeError("endpoints is empty, expected at least one URL");
    if (typeof options.genesis !== "string")
      throw new TypeError(`genesis has type ${typeof options.genesis}, expected the text of the file`);
    const endpoints = options.endpoints.map((url) => new Endpoint(url, requestTimeoutMs));
    const checkpoint =
      options.checkpoint === undefined ? undefined : parseDocument(checkpointSchema, options.checkpoint, "checkpoint");
    this.#pool = new EndpointPool(endpoints, options.onEndpointError);
    const genesis = new Genesis(options.genesis);
    if (options.networkId !== undefined && options.networkId !== genesis.networkId) {
      throw new UnverifiableError(`genesis has network ID ${genesis.networkId}, expected networkId ${options.networkId}`);
    }
    // The network ID covers the keys, and both options name the ID of a genesis file that was verified before.
    if (options.networkId === undefined && checkpoint === undefined) genesis.committee.verifyKeys();
    this.#verifier = new Verifier(genesis, checkpoint, now);
    if (checkpoint !== undefined && checkpoint.header.round > 0) {
      const ageMs = now() - checkpoint.header.timestamp_ms;
      if (ageMs > maxCheckpointAgeMs)
        throw new CheckpointExpiredError(`checkpoint age ${ageMs} ms exceeds maxCheckpointAgeMs ${maxCheckpointAgeMs}`);
    }
  }

  get networkId(): string {
    return this.#verifier.genesis.networkId;
  }

  /** Returns the newest verified header and the verified handovers as JSON, for `ClientOptions.checkpoint`. */
  exportCheckpoint(): string {
    return JSON.stringify(this.#verifier.getCheckpoint());
  }

  /** Returns the newest round, never older than one verified before the call. Throws StaleError if no endpoint has a fresh one. */
  async getLatestRound(options: RoundOptions = {}): Promise<Snapshot> {
    const pairs = parsePairs(options.pairs);
    return this.#pool.readWithFailover(options.signal, (source) => readLatestRound(this.#verifier, source, pairs));
  }

  /** Returns a round whatever its age. Throws SkippedError if it was never published. */
  async getRound(round: number, options: RoundOptions = {}): Promise<Snapshot> {
    checkInteger("round", round, MAX_ROUND);
    const pairs = parsePairs(options.pairs);
    const result = await this.#pool.readWithFailover(options.signal, (source) => readRound(this.#verifier, source, round, pairs));
    if (result instanceof SkippedError) throw result;
    return result;
  }

  /** Returns one pair of the newest round. Throws StaleError, NoPriceError, DelistedError or NotListedError. */
  async getPrice(pair: string, options: ReadOptions = {}): Promise<Price> {
    return (await this.getLatestRound({ ...options, pairs: [pair] })).getPrice(pair);
  }

  /** Returns one pair of a past round. Throws SkippedError, NoPriceError, DelistedError or NotListedError. */
  async getPriceAt(pair: string, round: number, options: ReadOptions = {}): Promise<Price> {
    return (await this.getRound(round, { ...options, pairs: [pair] })).getHistoricalPrice(pair);
  }

  /**
   * Yields each published round once and in order, across reconnects and failovers, until the loop exits or
   * `signal` aborts. It yields stale rounds while it catches up, and nothing during a partition.
   */
  subscribe(options: SubscribeOptions = {}): AsyncGenerator<Snapshot, never> {
    const from = options.from === undefined ? undefined : checkInteger("from", options.from, MAX_ROUND);
    return new Subscription(this.#verifier, this.#pool, from, parsePairs(options.pairs)).readSnapshots(options.signal);
  }
}
