import type { EndpointErrorHandler } from "./failover/pool.js";
import type { PairWindow } from "./failover/series.js";
import { MAX_PAIR_COUNT, parsePair } from "./chain/schema.js";
import type { TruncatedError } from "./util/errors.js";

/** The greatest time of a Date. */
export const MAX_TIME_MS = 8.64e15;

export interface ClientOptions {
  /** The text of the genesis file, from a source that you trust. */
  genesis: string;
  /** The ID that `oracle genesis verify` printed. It pins the genesis file, and saves the slow check of its keys. */
  networkId?: string;
  /** Base URLs of gateways or validators, in order of preference. They need not be trusted. */
  endpoints: readonly string[];
  /** The text that `exportCheckpoint` returned, or that of a checkpoint file of the Go SDK. */
  checkpoint?: string | undefined;
  /** The text that `exportCommittee` returned. It saves the first read its largest request, and is ignored unless it is current. */
  committee?: string | undefined;
  /** The age limit of the root of trust: the newest verified round, or else the genesis file. Default: 14 days. */
  maxCheckpointAgeMs?: number;
  /** Lifts that limit, so that the keys of retired members can mislead the client. Use it only with nodes that you run. */
  trustExpiredCheckpoint?: boolean;
  /** How long a read of one round waits before it also asks the next endpoint. Default: 500 ms. */
  hedgeDelayMs?: number;
  /** The timeout of each HTTP request. A range or an average also asks the next endpoint after half of it. Default: 5 s. */
  requestTimeoutMs?: number;
  /** Observes the failures that a failover hides. The name of the endpoint omits the path of its URL, which can hold a key. */
  onEndpointError?: EndpointErrorHandler;
  /** Is called once when a restart of the network has dropped a round that the client had verified. */
  onTruncation?: (truncation: TruncatedError) => void;
  /** The clock for staleness checks, in Unix milliseconds. Default: `Date.now`. */
  now?: () => number;
}

export interface ReadOptions {
  /** Aborts the call, which then throws the signal's reason. */
  signal?: AbortSignal;
}

export interface UpdateOptions extends ReadOptions {
  /** Default: the latest round. */
  round?: number;
  /** Adds the keys of the members that have not signed. A verifier needs them until `storeKeys` has stored all keys. */
  includeKeys?: boolean;
}

export interface RoundOptions extends ReadOptions {
  /** Restricts the snapshot to at most 512 pairs, each verified by its Merkle path. Default: all pairs. */
  pairs?: readonly string[];
}

export interface SubscribeOptions extends RoundOptions {
  /** Starts at the first published round from this one on. Default: the latest round, once it is fresh. */
  from?: number;
}

export function checkInteger(name: string, value: number, max: number): number {
  if (!Number.isInteger(value) || value < 1 || value > max)
    throw new RangeError(`${name} is ${value}, expected an integer from 1 to ${max}`);
  return value;
}

/** An invalid URL is named by its index, because it can hold a key. */
export function checkEndpoints(urls: readonly string[]): void {
  if (urls.length === 0) throw new RangeError("endpoints is empty, expected at least one URL");
  const index = urls.findIndex((url) => !/^https?:\/\/[^?#@]+$/i.test(url) || !URL.canParse(url));
  if (index >= 0) throw new TypeError(`endpoints[${index}] is not an http or https URL without credentials, query and fragment`);
}

export function parsePairs(pairs: readonly string[] | undefined): string[] | undefined {
  if (pairs === undefined) return undefined;
  const uniquePairs = [...new Set(pairs.map(parsePair))];
  checkInteger("pairs.length", uniquePairs.length, MAX_PAIR_COUNT);
  return uniquePairs;
}

/** Clamps the end to the times that the API accepts. */
export function parseWindow(pair: string, from: Date | number, to: Date | number): PairWindow {
  const window = { pair: parsePair(pair), fromMs: parseTime("from", from), toMs: Math.min(parseTime("to", to), 2 ** 48) };
  if (window.fromMs <= 1e10 || window.fromMs >= window.toMs)
    throw new RangeError(
      `from is ${window.fromMs} and to is ${window.toMs}, expected Unix milliseconds after 1970, in that order`,
    );
  return window;
}

export function parseTime(name: string, time: Date | number): number {
  return checkInteger(name, time instanceof Date ? time.getTime() : time, MAX_TIME_MS);
}
