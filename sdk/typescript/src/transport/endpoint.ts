import { createParser } from "eventsource-parser";
import pLimit, { type LimitFunction } from "p-limit";
import type * as v from "valibot";
import { raceSignal, RequestScope, yieldToEventLoop } from "../util/cancellation.js";
import {
  type EndpointError,
  NotPublishedError,
  OracleError,
  PrunedError,
  UnavailableError,
  UnverifiableError,
} from "../util/errors.js";
import { MAX_JSON_LENGTH, MAX_SMALL_LENGTH, quoteText, ResponseBuffer } from "../chain/json.js";
import { apiErrorSchema } from "../chain/schema.js";

/** A response above MAX_SMALL_LENGTH is read only while it holds a slot, so that concurrent reads do not multiply MAX_JSON_LENGTH. */
const LARGE_RESPONSE_SLOT_COUNT = 2;
const HISTORY_PATH_PATTERN = /^rounds(\/\d+)?$/;

/** All clients of a process share the slots of an endpoint, because they share its memory. */
const slotsByKey = new Map<string, LimitFunction>();

/** History has slots of its own, so that it cannot delay the latest value. */
function getSlots(baseUrl: URL, path: string): LimitFunction {
  const key = `${baseUrl.href} ${HISTORY_PATH_PATTERN.test(path) ? "history" : "other"}`;
  const slots = slotsByKey.get(key) ?? pLimit(LARGE_RESPONSE_SLOT_COUNT);
  slotsByKey.set(key, slots);
  return slots;
}

export type Query = Record<string, number | string[] | string | undefined>;

/** Where one attempt gets its answer, and the handovers and committees that the answer depends on. */
export interface Source {
  endpoint: Endpoint;
  signal: AbortSignal | undefined;
  /** The read may depend on the endpoint's history, unlike one of the latest round. */
  isHistoryRead?: boolean;
}

export interface EventChunk {
  /** The data of each event that the chunk completes. */
  events: string[];
  /** The chunk ends within a further event. */
  isPartial: boolean;
}

export const hasApiCode = (error: unknown, ...codes: string[]) =>
  error instanceof UnavailableError && error.apiCode !== undefined && codes.includes(error.apiCode);

async function readApiError(response: Response, signal: AbortSignal): Promise<EndpointError> {
  const { status } = response;
  let code: string, message: string, nextRound: number | undefined;
  try {
    const body = new ResponseBuffer("error response", MAX_SMALL_LENGTH);
    await readChunksInto(body, readChunks(response, signal));
    ({ code, message, next_round: nextRound } = body.parse(apiErrorSchema).error);
  } catch (cause) {
    return new UnavailableError(`HTTP status ${status}`, { cause });
  }
  const description = `HTTP status ${status}, code ${quoteText(code)}: ${quoteText(message)}`;
  if (code === "not_published") return new NotPublishedError(description);
  if (code === "pruned") return Object.assign(new PrunedError(description), { nextRound });
  return Object.assign(new UnavailableError(description), { apiCode: code });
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
  readonly #baseUrl: URL;

  constructor(
    readonly url: string,
    readonly requestTimeoutMs: number,
    /** Takes the header field `Oracle-Min-Round` of each response that has one. An error rejects the response. */
    private readonly checkMinRoundHeader?: (field: string, source: Source) => Promise<void>,
  ) {
    if (!/^https?:\/\/[^?#@]+$/i.test(url) || !URL.canParse(url)) {
      throw new TypeError(`endpoint ${JSON.stringify(url)} is not an http or https URL without credentials, query and fragment`);
    }
    this.#baseUrl = new URL(url.replace(/\/*$/, "/v1/"));
  }

  async getJson<Schema extends v.GenericSchema>(
    schema: Schema,
    path: string,
    query: Query,
    signal: AbortSignal | undefined,
    maxLength = MAX_JSON_LENGTH,
  ): Promise<v.InferOutput<Schema>> {
    const scope = new RequestScope(signal);
    const body = new ResponseBuffer(`response to /v1/${path}`, maxLength);
    const parseBody = async () => {
      scope.stopTimeout();
      await yieldToEventLoop(signal);
      return body.parse(schema);
    };

    try {
      scope.startTimeout(this.requestTimeoutMs);
      const chunks = readChunks(await this.#sendRequest(path, query, scope.signal), scope.signal);
      await readChunksInto(body, chunks, MAX_SMALL_LENGTH);
      if (body.length <= MAX_SMALL_LENGTH) return await parseBody();

      // The wait for a slot is not the endpoint's delay. Flow control holds back the rest of the body until then.
      scope.stopTimeout();
      const runInSlot = getSlots(this.#baseUrl, path);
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

  /** Yields the server-sent events of each received chunk. The caller aborts `signal` to release the connection. */
  async *readEvents(query: Query, signal: AbortSignal): AsyncGenerator<EventChunk, never> {
    let tail = "";
    const events: string[] = [];
    const parser = createParser({
      maxBufferSize: MAX_JSON_LENGTH,
      onEvent: (event) => events.push(event.data),
      onError: (cause) => {
        throw new UnverifiableError(`invalid event stream: ${quoteText(cause.message)}`, { cause });
      },
    });
    for await (const chunk of readChunks(await this.#sendRequest("stream", query, signal), signal)) {
      parser.feed(chunk);
      tail = (tail + chunk.slice(-4)).slice(-4);
      yield { events: events.splice(0), isPartial: !/\n\r?\n$/.test(tail) };
    }
    throw new UnavailableError("the endpoint closed the stream");
  }

  async #sendRequest(path: string, query: Query, signal: AbortSignal): Promise<Response> {
    const url = new URL(path, this.#baseUrl);
    for (const [name, value] of Object.entries(query)) {
      if (value !== undefined) url.searchParams.set(name, String(value));
    }
    // A browser would keep an unverifiable answer that is marked immutable.
    const response = await fetch(url, { signal, redirect: "error", cache: "no-store" }).catch((cause: unknown) => {
      throw convertTransportError(cause);
    });
    if (!response.ok) throw await readApiError(response, signal);
    const field = response.headers.get("oracle-min-round");
    if (field !== null)
      await this.checkMinRoundHeader?.(field, { endpoint: this, signal }).catch((error: unknown) => {
        void response.body?.cancel().catch(() => undefined);
        // `signal` also ends with the timeout of this request.
        throw error instanceof OracleError ? error : convertTransportError(error);
      });
    return response;
  }
}
