import { readFile } from "node:fs/promises";
import type { ServerResponse } from "node:http";
import { extname } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import type { Browser, BrowserContextOptions, Page } from "playwright-core";
import { encodeBytes, encodeList, encodeU16, encodeU32, encodeU64, encodeU8 } from "../../src/chain/encoding.js";
import { parsePriceCode } from "../../src/chain/price.js";
import { type PairResult, REASONS } from "../../src/chain/schema.js";
import { decodeBounds } from "../support/bounds.js";
import { sendError, startServer } from "../support/mock-node.js";

const GENESIS_TIME_MS = Date.parse("2027-01-08T00:00:00Z");
const PERIOD_MS = 30_000;
const CONTENT_TYPES: Record<string, string> = {
  ".html": "text/html",
  ".js": "text/javascript",
  ".css": "text/css",
  ".svg": "image/svg+xml",
};

const createZeros = (byteCount: number) => new Uint8Array(byteCount);
const encodePrice = (price: string | undefined) => encodeU32(price === undefined ? 0 : parsePriceCode(price));
const encodeFrame = (kind: number, ...parts: Uint8Array[]) => {
  const payload = concatBytes(encodeU16(2), ...parts);
  return concatBytes(encodeU8(kind), encodeU32(payload.length), payload);
};

const TOLERANCE_BPS = 50;
const PRICED_STATUS = 128;

function encodeBitmap(indexes: number[], size: number): Uint8Array {
  const bitmap = createZeros(Math.ceil(size / 8));
  for (const index of indexes) bitmap[index >> 3] = (bitmap[index >> 3] ?? 0) | (1 << (index % 8));
  return bitmap;
}

/** An unsigned network of members of weight 1 that a test changes at will. Its clock stands 1 s after the latest round. */
export class MockNetwork {
  names = Array.from({ length: 10 }, (_, index) => `validator-${index}`);
  pairs = ["BTC-USD", "ETH-USD", "SOL-USD", "EUR-USD"];
  formerPairs: string[] = [];
  /** The page loads the names and pairs once for each hash. */
  committeeHash = "00".repeat(32);
  latestRound = 1325;
  skippedRounds: number[] = [];
  uncountedIndexes: number[] = [];
  closedPairs: string[] = [];
  /** The rounds between its base and its incarnation are not in the chain. */
  restart = { baseRound: 0, incarnation: 0, isBaseCertified: true };
  /** The codes of the lower bound, the upper bound and the evidence age. */
  getBounds: (round: number, pair: string) => [number, number, number] = () => [2, 3, 1];
  /** Overrides fields of `/v1/status`. */
  status: Record<string, unknown> = {};
  /** Undefined is an abstention. */
  getReport: (round: number, pair: string, memberIndex: number) => string | undefined = (round) => String(round);
  /** Handles a request instead of the mock if it returns true. */
  intercept: (url: URL, response: ServerResponse) => boolean = () => false;
  /** Delays each answer of the API. */
  latencyMs = 0;
  /** How long after its sample time each round is stamped. */
  timestampOffsetMs = 0;
  requestCount = 0;

  getTimeMs = (round: number) => GENESIS_TIME_MS + round * PERIOD_MS + this.timestampOffsetMs;

  #listCountedIndexes = () => [...this.names.keys()].filter((index) => !this.uncountedIndexes.includes(index));

  #findReport = (round: number, pair: string, memberIndex: number) =>
    this.closedPairs.includes(pair) ? undefined : this.getReport(round, pair, memberIndex);

  #computeResult(round: number, pair: string): Omit<PairResult, "pair"> {
    const reports = this.#listCountedIndexes().flatMap((index) => this.#findReport(round, pair, index) ?? []);
    const unpriced = { status: "no_price", last_priced_round: 1000 } as const;
    if (3 * reports.length <= 2 * this.names.length)
      return { ...unpriced, reason: this.closedPairs.includes(pair) ? "market_closed" : "no_sources" };
    reports.sort((left, right) => Number(left) - Number(right));
    const price = reports[(reports.length - 1) >> 1] ?? "";
    const [lowerCode, upperCode, ageCode] = this.getBounds(round, pair);
    const bounds = decodeBounds(price, [lowerCode, upperCode, ageCode]);
    if (Math.max(lowerCode, upperCode) > TOLERANCE_BPS) return { ...bounds, ...unpriced, reason: "too_uncertain" };
    const third = Math.ceil(this.names.length / 3);
    return {
      ...bounds,
      status: "priced",
      price,
      low: reports[third - 1],
      high: reports.at(-third),
      counted_weight: reports.length,
    };
  }

  #encodeBitmap = () => encodeBitmap(this.#listCountedIndexes(), this.names.length);

  #isUncertified = (round: number) => round === this.restart.baseRound && !this.restart.isBaseCertified;

  #encodeRound(round: number, previousRound: number): Uint8Array {
    const bitmap = encodeBytes(this.#encodeBitmap());
    const results = this.pairs.map((pair) => {
      const { estimate, reason, low, high, counted_weight, last_priced_round } = this.#computeResult(round, pair);
      return concatBytes(
        encodePrice(estimate),
        Uint8Array.from(estimate === undefined ? [0, 0, 0] : this.getBounds(round, pair)),
        encodeU8(reason === undefined ? PRICED_STATUS : REASONS.indexOf(reason) + 1),
        ...[low, high].map(encodePrice),
        encodeU64(counted_weight ?? last_priced_round ?? 0),
      );
    });
    const header = [
      createZeros(40),
      encodeU64(round),
      encodeU64(previousRound),
      createZeros(32),
      encodeU64(this.getTimeMs(round)),
    ];
    const incarnation = encodeU64(round > this.restart.baseRound ? this.restart.incarnation : 0);
    header.push(
      hexToBytes(this.committeeHash),
      createZeros(104),
      bitmap,
      bitmap,
      bitmap,
      createZeros(32),
      incarnation,
      createZeros(40),
    );
    const certificate = [encodeU8(this.#isUncertified(round) ? 4 : 3), createZeros(52), bitmap];
    if (this.#isUncertified(round)) certificate.push(encodeU64(this.restart.incarnation));
    return encodeFrame(1, ...header, ...certificate, encodeList(results), encodeList([]));
  }

  #encodeTranscript(round: number): Uint8Array {
    const reveals = this.#listCountedIndexes().map((index) =>
      concatBytes(
        encodeU16(index),
        createZeros(42),
        encodeList(this.pairs.map((pair) => encodePrice(this.#findReport(round, pair, index)))),
        createZeros(3 * this.pairs.length),
        encodeBitmap(
          this.closedPairs.map((pair) => this.pairs.indexOf(pair)),
          this.pairs.length,
        ),
      ),
    );
    return encodeFrame(2, createZeros(26), encodeList(reveals));
  }

  #createStatus() {
    const timestampMs = this.getTimeMs(this.latestRound);
    return {
      ...{ role: "gateway", state: "observer", stale: false, network_id: "00", network_name: "mock" },
      ...{ latest_round: this.latestRound, latest_timestamp_ms: timestampMs, time_ms: timestampMs + 1000, clock_offset_ms: 0 },
      ...{ connected_weight: 0, needed_weight: 0, total_weight: this.names.length, missing_members: [] },
      quorum_weight: Math.floor((2 * this.names.length) / 3) + 1,
      ...{ genesis_time_ms: GENESIS_TIME_MS, period_ms: PERIOD_MS, max_clock_skew_ms: 15_000 },
      incarnation: this.restart.incarnation,
      public_key: `key of ${String(this.status.member_name)}`,
      ...this.status,
    };
  }

  #encodeRange(name: string | undefined, query: URLSearchParams): Uint8Array | string {
    const published = Array.from({ length: this.latestRound }, (_, index) => index + 1).filter(
      (round) => !this.skippedRounds.includes(round) && (round <= this.restart.baseRound || round >= this.restart.incarnation),
    );
    const roundAtTime = published.findLast((round) => this.getTimeMs(round) <= Number(query.get("from_ms"))) ?? 1;
    const from = Number(name ?? query.get("from") ?? roundAtTime);
    const rounds = published.filter((round) => round >= from).slice(0, Number(query.get("limit") ?? 1));
    const pair = query.get("pairs");
    if (pair === null) {
      const frames = rounds.flatMap((round) => [
        this.#encodeRound(round, published.findLast((other) => other < round) ?? 0),
        ...(query.has("transcripts") ? [this.#encodeTranscript(round)] : []),
      ]);
      return concatBytes(...frames);
    }
    const header = { committee_hash: this.committeeHash, counted: Buffer.from(this.#encodeBitmap()).toString("hex") };
    const getResult = (round: number) =>
      this.pairs.includes(pair) ? this.#computeResult(round, pair) : { status: "unknown_pair" };
    return JSON.stringify({
      rounds: rounds
        .filter((round) => !this.#isUncertified(round))
        .map((round) => ({
          ...header,
          round,
          previous_round: published.findLast((other) => other < round) ?? 0,
          incarnation: round > this.restart.baseRound ? this.restart.incarnation : 0,
          timestamp_ms: this.getTimeMs(round),
          prices: [getResult(round)],
        })),
    });
  }

  async #createBody({ pathname, searchParams }: URL, response: ServerResponse): Promise<Uint8Array | string> {
    const [, , resource, name] = pathname.split("/");
    if (pathname.startsWith("/v1/")) await setTimeout(this.latencyMs);
    if (resource === "status") return JSON.stringify(this.#createStatus());
    if (resource === "restarts") {
      const { baseRound, incarnation } = this.restart;
      return JSON.stringify({
        restarts: [{ incarnation, previous_round: baseRound, timestamp_ms: this.getTimeMs(incarnation) }],
      });
    }
    if (resource === "rounds") return this.#encodeRange(name, searchParams);
    if (resource === "committees")
      return JSON.stringify({
        members: this.names.map((memberName) => ({ name: memberName, public_key: `key of ${memberName}`, weight: 1 })),
        pairs: this.pairs,
        former_pairs: this.formerPairs.map((pair) => ({ pair })),
      });
    const path = pathname === "/" ? "/index.html" : pathname;
    response.setHeader("Content-Type", CONTENT_TYPES[extname(path)] ?? "");
    return readFile(new URL(`../../../../internal/api/dashboard${path}`, import.meta.url));
  }

  /** Opens the dashboard at `fragment`. The test fails on any uncaught error of the page. */
  async openPage(context: TestContext, browser: Browser, fragment = "", options: BrowserContextOptions = {}): Promise<Page> {
    const origin = await startServer(context, (request, response) => {
      const url = new URL(request.url ?? "", "http://127.0.0.1");
      this.requestCount++;
      if (this.intercept(url, response)) return;
      this.#createBody(url, response).then(
        (body) => response.end(body),
        () => sendError(response, 404, "not_found"),
      );
    });
    const page = await browser.newPage({ viewport: { width: 1280, height: 860 }, ...options });
    const errors: Error[] = [];
    page.on("pageerror", (error) => errors.push(error)).setDefaultTimeout(30_000);
    context.after(async () => {
      await page.close();
      if (errors.length > 0) throw new AggregateError(errors, errors.join());
    });
    await page.goto(`${origin}/${fragment}`);
    return page;
  }
}
