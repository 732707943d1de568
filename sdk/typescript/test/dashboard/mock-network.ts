import { readFile } from "node:fs/promises";
import type { ServerResponse } from "node:http";
import { extname } from "node:path";
import type { TestContext } from "node:test";
import { setTimeout } from "node:timers/promises";
import { concatBytes } from "@noble/hashes/utils.js";
import type { Browser, BrowserContextOptions, Page } from "playwright-core";
import { encodeBytes, encodeList, encodeU16, encodeU32, encodeU64, encodeU8 } from "../../src/chain/encoding.js";
import { parsePriceCode } from "../../src/chain/price.js";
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
  const payload = concatBytes(encodeU16(1), ...parts);
  return concatBytes(encodeU8(kind), encodeU32(payload.length), payload);
};

/** An unsigned network of members of weight 1 that a test changes at will. Its clock stands 1 s after the latest round. */
export class MockNetwork {
  names = Array.from({ length: 10 }, (_, index) => `validator-${index}`);
  pairs = ["BTC-USD", "ETH-USD", "SOL-USD", "EUR-USD"];
  latestRound = 1325;
  skippedRounds: number[] = [];
  uncountedIndexes: number[] = [];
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

  #computeResult(round: number, pair: string) {
    const reports = this.#listCountedIndexes().flatMap((index) => this.getReport(round, pair, index) ?? []);
    if (3 * reports.length <= 2 * this.names.length) return { status: "no_price", weight: 0 };
    reports.sort((left, right) => Number(left) - Number(right));
    const third = Math.ceil(this.names.length / 3);
    return {
      status: "priced",
      price: reports[(reports.length - 1) >> 1],
      low: reports[third - 1],
      high: reports.at(-third),
      weight: reports.length,
    };
  }

  #encodeBitmap(): Uint8Array {
    const bitmap = createZeros(Math.ceil(this.names.length / 8));
    for (const index of this.#listCountedIndexes()) bitmap[index >> 3] = (bitmap[index >> 3] ?? 0) | (1 << (index % 8));
    return bitmap;
  }

  #encodeRound(round: number, previousRound: number): Uint8Array {
    const bitmap = encodeBytes(this.#encodeBitmap());
    const results = this.pairs.map((pair) => {
      const { price, low, high, weight } = this.#computeResult(round, pair);
      return concatBytes(...[price, low, high].map(encodePrice), encodeU64(weight));
    });
    const header = [
      createZeros(40),
      encodeU64(round),
      encodeU64(previousRound),
      createZeros(32),
      encodeU64(this.getTimeMs(round)),
    ];
    return encodeFrame(1, ...header, createZeros(136), bitmap, bitmap, bitmap, createZeros(85), bitmap, encodeList(results));
  }

  #encodeTranscript(round: number): Uint8Array {
    const reveals = this.#listCountedIndexes().map((index) =>
      concatBytes(
        encodeU16(index),
        createZeros(42),
        encodeList(this.pairs.map((pair) => encodePrice(this.getReport(round, pair, index)))),
      ),
    );
    return encodeFrame(2, createZeros(50), encodeList(reveals));
  }

  #createStatus() {
    const timestampMs = this.getTimeMs(this.latestRound);
    return {
      ...{ role: "gateway", state: "observer", stale: false, network_id: "00", network_name: "mock" },
      ...{ latest_round: this.latestRound, latest_timestamp_ms: timestampMs, time_ms: timestampMs + 1000, clock_offset_ms: 0 },
      ...{ connected_weight: 0, needed_weight: 0, total_weight: this.names.length, missing_members: [] },
      quorum_weight: Math.floor((2 * this.names.length) / 3) + 1,
      ...{ genesis_time_ms: GENESIS_TIME_MS, period_ms: PERIOD_MS, max_clock_skew_ms: 15_000 },
      public_key: `key of ${String(this.status.member_name)}`,
      ...this.status,
    };
  }

  #encodeRange(name: string | undefined, query: URLSearchParams): Uint8Array | string {
    const published = Array.from({ length: this.latestRound }, (_, index) => index + 1).filter(
      (round) => !this.skippedRounds.includes(round),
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
    const header = { committee_hash: "00".repeat(32), counted: Buffer.from(this.#encodeBitmap()).toString("hex") };
    const getResult = (round: number) =>
      this.pairs.includes(pair) ? this.#computeResult(round, pair) : { status: "unknown_pair" };
    return JSON.stringify({
      rounds: rounds.map((round) => ({ ...header, round, timestamp_ms: this.getTimeMs(round), prices: [getResult(round)] })),
    });
  }

  async #createBody({ pathname, searchParams }: URL, response: ServerResponse): Promise<Uint8Array | string> {
    const [, , resource, name] = pathname.split("/");
    if (pathname.startsWith("/v1/")) await setTimeout(this.latencyMs);
    if (resource === "status") return JSON.stringify(this.#createStatus());
    if (resource === "rounds") return this.#encodeRange(name, searchParams);
    if (resource === "committees")
      return JSON.stringify({
        members: this.names.map((memberName) => ({ name: memberName, public_key: `key of ${memberName}`, weight: 1 })),
        pairs: this.pairs,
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
