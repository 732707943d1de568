import { createParser, type EventSourceMessage } from "eventsource-parser";
import pLimit, { type LimitFunction } from "p-limit";
import type * as v from "valibot";
import { raceSignal, RequestScope, type Signal, yieldToEventLoop } from "../util/cancellation.js";
import { EndpointError, NotPublishedError, PrunedError, UnavailableError, UnverifiableError } from "../util/errors.js";
import { MAX_JSON_LENGTH, MAX_SMALL_LENGTH, quoteText, ResponseBuffer } from "../chain/json.js";
import { apiErrorSchema } from "../chain/schema.js";
import { RequestPriority } from "./priority.js";
import { EventDecoder, STREAM_HEADERS, type StreamEvent } from "./stream-events.js";

/** A response above MAX_SMALL_LENGTH is read only while it holds a slot, so that concurrent reads do not multiply MAX_JSON_LENGTH. */
const LARGE_RESPONSE_SLOT_COUNT = 2;
/** Bounds how long one refusal keeps the client from an endpoint. */
const MAX_RETRY_DELAY_MS = 60_000;

/** Each class has its own slots and retry time, so that no limit on history or streams delays the latest value or its proofs. */
const REQUEST_CLASSES = ["history", "stream", "certificate", "latest"] as const;
type RequestClass = (typeof REQUEST_CLASSES)[number];

function classifyRequest({ path, query = {} }: ApiRequest): RequestClass {
  if (/^(rounds(\/\d+)?|history\/leaves|(candles|series)\/.*)$/.test(path) || "round" in query) return "history";
  if (path.endsWith("/certificate")) return "certificate";
  return path === "stream" ? "stream" : "latest";
}

/** All clients of a process share the slots of an endpoint, because they share its memory. */
const slotsByKey = new Map<string, LimitFunction>();

function getSlots(key: string): LimitFunction {
  const slots = slotsByKey.get(key) ?? pLimit(LARGE_RESPONSE_SLOT_COUNT);
  slotsByKey.set(key, slots);
  return slots;
}

export type Query = Record<string, number | string[] | string | undefined>;
type ApiRequest = { path: string; query?: Query; maxLength?: number };

/** Where one attempt gets its answer, and the handovers and committees that the answer depends on. */
export interface Source {
  endpoint: Endpoint;
  signal: Signal;
}

export interface EventChunk {
  events: StreamEvent[];
  /** A further event has begun to arrive. */
  isPartial: boolean;
}

export const hasApiCode = (error: unknown, ...codes: string[]) =>
  error instanceof UnavailableError && error.apiCode !== undefined && codes.includes(error.apiCode);

/** Rethrows anything but the failure of an endpoint, such as an abort or a fork. */
export function ignoreEndpointError(error: unknown): undefined {
  if (!(error instanceof EndpointError)) throw error;
}

/** A proxy can repeat `basePath` in its message, with any key in it. */
async function readApiError(response: Response, signal: AbortSignal, basePath: string): Promise<EndpointError> {
  const { status } = response;
  let code: string, message: string, nextRound: number | undefined;
  try {
    const body = new ResponseBuffer("error response", MAX_SMALL_LENGTH);
    await readChunksInto(body, readChunks(response, signal));
    ({ code, message, next_round: nextRound } = body.parse(apiErrorSchema).error);
  } catch (cause) {
    return new UnavailableError(`HTTP status ${status}`, { cause });
  }
  const description = `HTTP status ${status}, code ${quoteText(code)}: ${quoteText(message.replaceAll(basePath, "/v1/"))}`;
  if (code === "not_published") return new NotPublishedError(description);
  if (code === "pruned") return Object.assign(new PrunedError(description), { nextRound });
  return Object.assign(new UnavailableError(description), { apiCode: code });
}

/** Returns the delay that the header field Retry-After states in seconds or as a date, or 0. */
function parseRetryDelayMs({ headers }: Response): number {
  const field = headers.get("retry-after") ?? "";
  const delayMs = /^\d+$/.test(field) ? 1000 * Number(field) : Date.parse(field) - Date.now();
  return delayMs > 0 ? Math.min(delayMs, MAX_RETRY_DELAY_MS) : 0;
}

function convertTransportError(cause: unknown): UnavailableError {
  const detail = cause instanceof Error && cause.cause instanceof Error ? cause.cause : cause;
  return new UnavailableError(`request failed: ${String(detail)}`, { cause });
}

async function* readChunks(response: Response, signal: AbortSignal): AsyncGenerator<string> {
  if (response.body === null) return;
  const reader = response.body.getReader();
  const decoder = new TextDecoder();
  // Node.js links a signal to its fetch by a weak reference, so a garbage collection can detach it from the body.
  const cancelRead = () => void reader.cancel().catch(() => undefined);
  signal.addEventListener("abort", cancelRead, { once: true });
  try {
    signal.throwIfAborted();
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read())
      yield decoder.decode(chunk.value, { stream: true });
    signal.throwIfAborted();
  } catch (cause) {
    throw convertTransportError(cause);
  } finally {
    signal.removeEventListener("abort", cancelRead);
    cancelRead();
  }
}

/** Reads until the end, or until `body` is longer than `stopLength`. `chunks` stays open, and ends with its signal. */
async function readChunksInto(body: ResponseBuffer, chunks: AsyncIterator<string>, stopLength = Infinity): Promise<void> {
  while (body.length <= stopLength) {
    const chunk = await chunks.next();
    if (chunk.done) return;
    body.append(chunk.value);
  }
}

/** The HTTP transport to one untrusted node. Every failure is an EndpointError. */
export class Endpoint {
  /** Identifies the endpoint in errors. It omits the URL's path, which can hold a key. */
  readonly name: string;
  readonly #baseUrl: URL;
  readonly #priority: RequestPriority;
  /** On the monotonic clock. */
  readonly #retryTimesMs: Record<RequestClass, number> = { history: 0, stream: 0, certificate: 0, latest: 0 };

  constructor(
    url: string,
    readonly requestTimeoutMs: number,
    hedgeDelayMs: number,
  ) {
    this.#baseUrl = new URL(url.replace(/\/*$/, "/v1/"));
    this.name = this.#baseUrl.origin + (this.#baseUrl.pathname === "/v1/" ? "" : "/...");
    this.#priority = new RequestPriority(hedgeDelayMs);
  }

  getJson<Value>(schema: v.GenericSchema<unknown, Value>, request: ApiRequest, signal: Signal): Promise<Value> {
    const send = (requestSignal: Signal) => this.#readJson(schema, request, requestSignal);
    if (/^(rounds$|candles|series)/.test(request.path)) return this.#priority.runRange(signal, send);
    return classifyRequest(request) === "latest" ? this.#priority.prioritizeRequest(send(signal)) : send(signal);
  }

  async #readJson<Value>(schema: v.GenericSchema<unknown, Value>, request: ApiRequest, signal: Signal): Promise<Value> {
    const scope = new RequestScope(signal);
    const body = new ResponseBuffer(`response to /v1/${request.path}`, request.maxLength ?? MAX_SMALL_LENGTH);
    const parseBody = async () => {
      scope.stopTimeout();
      await yieldToEventLoop(signal);
      return body.parse(schema);
    };

    try {
      scope.startTimeout(this.requestTimeoutMs);
      const chunks = readChunks(await this.#sendRequest(request, scope.signal), scope.signal);
      await readChunksInto(body, chunks, MAX_SMALL_LENGTH);
      if (body.length <= MAX_SMALL_LENGTH) return await parseBody();

      // The wait for a slot is not the endpoint's delay. Flow control holds back the rest of the body until then.
      scope.stopTimeout();
      const runInSlot = getSlots(`${this.#baseUrl.href} ${classifyRequest(request)}`);
      const document = runInSlot(async () => {
        scope.signal.throwIfAborted();
        scope.startTimeout(this.requestTimeoutMs);
        await readChunksInto(body, chunks);
        return parseBody();
      });
      return await raceSignal(document, signal);
    } finally {
      scope.close();
      body.release();
    }
  }

  /** Yields the server-sent events one at a time, because each can expand. The caller aborts `signal` to release the connection. */
  async *readEvents(query: Query, signal: AbortSignal): AsyncGenerator<EventChunk, never> {
    let tail = "";
    const messages: EventSourceMessage[] = [];
    const decoder = new EventDecoder();
    const parser = createParser({
      maxBufferSize: MAX_JSON_LENGTH,
      onEvent: (message) => messages.push(message),
      onError: (cause) => {
        throw new UnverifiableError(`invalid event stream: ${quoteText(cause.message)}`, { cause });
      },
    });
    for await (const chunk of readChunks(await this.#sendRequest({ path: "stream", query }, signal), signal)) {
      parser.feed(chunk);
      tail = (tail + chunk.slice(-4)).slice(-4);
      const isPartial = !/\n\r?\n$/.test(tail);
      // Decoding can span several tasks, during which a reader must know of the backlog.
      yield { events: [], isPartial: isPartial || messages.length > 0 };
      for (const [index, message] of messages.entries())
        yield { events: [await decoder.decodeEvent(message, signal)], isPartial: isPartial || index < messages.length - 1 };
      messages.length = 0;
    }
    throw new UnavailableError("the endpoint closed the stream");
  }

  async #sendRequest(request: ApiRequest, signal: AbortSignal): Promise<Response> {
    const requestClass = classifyRequest(request);
    const retryDelayMs = Math.ceil(this.#retryTimesMs[requestClass] - performance.now());
    if (retryDelayMs > 0) throw new UnavailableError(`the endpoint's Retry-After ends in ${retryDelayMs} ms`);

    const url = new URL(request.path, this.#baseUrl);
    for (const [name, value] of Object.entries(request.query ?? {})) {
      if (value !== undefined) url.searchParams.set(name, String(value));
    }
    const headers = requestClass === "stream" ? STREAM_HEADERS : {};
    // A browser would keep an unverifiable answer that is marked immutable.
    const response = await fetch(url, { signal, headers, redirect: "error", cache: "no-store" }).catch((cause: unknown) => {
      throw convertTransportError(cause);
    });
    if (response.ok) return response;

    const error = await readApiError(response, signal, this.#baseUrl.pathname);
    // A node's other refusals concern one request, and a new round can end them at any moment.
    const isOverloaded = error instanceof UnavailableError && (error.apiCode ?? "overloaded") === "overloaded";
    const retryTimeMs = performance.now() + parseRetryDelayMs(response);
    const blockedClasses = response.status === 429 ? REQUEST_CLASSES : isOverloaded ? [requestClass] : [];
    for (const blocked of blockedClasses) this.#retryTimesMs[blocked] = Math.max(this.#retryTimesMs[blocked], retryTimeMs);
    throw error;
  }
}
