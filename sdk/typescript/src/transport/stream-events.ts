import type { EventSourceMessage } from "eventsource-parser";
import { CompactDecoder } from "../chain/compact.js";
import { parseResponse } from "../chain/json.js";
import { type PackedResults, type Round, roundSchema } from "../chain/schema.js";
import type { Signal } from "../util/cancellation.js";
import { UnverifiableError } from "../util/errors.js";

/** Asks for packed results. A node of an earlier release ignores it, and a browser sends it without a preflight request. */
export const STREAM_HEADERS = { accept: "application/vnd.pico-oracle.compact.v1, */*" };
/** Above the base64 of the compact results of 16,384 pairs, and of any multiproof. */
const MAX_PACKED_LENGTH = 640 * 1024;

export interface StreamEvent {
  /** A round as JSON. */
  data: string;
  packed?: PackedResults;
}

/** Takes one or more padded parts, such as the words of a multiproof. */
function decodeBase64(text: string): Uint8Array {
  let characters: string;
  try {
    characters = text.replace(/[^=]+=*/g, (part) => atob(part));
  } catch {
    throw new UnverifiableError("the results of a stream event are not base64");
  }
  const bytes = new Uint8Array(characters.length);
  for (let index = 0; index < bytes.length; index++) bytes[index] = characters.charCodeAt(index);
  return bytes;
}

/** Decodes every event of one connection, in order, because compact results depend on the previous ones. */
export class EventDecoder {
  readonly #compact = new CompactDecoder();

  async decodeEvent({ event: kind, data }: EventSourceMessage, signal: Signal): Promise<StreamEvent> {
    if (kind !== "compact" && kind !== "multiproof") return { data };
    const length = data.indexOf("\n");
    if (length < 0 || length > MAX_PACKED_LENGTH)
      throw new UnverifiableError(`${kind} event lacks a first data line of at most ${MAX_PACKED_LENGTH} characters`);
    const bytes = decodeBase64(data.slice(0, length));
    return {
      data: data.slice(length + 1),
      packed: { kind, bytes: kind === "compact" ? await this.#compact.decodeResults(bytes, signal) : bytes },
    };
  }
}

/** Returns the unverified round of an event. */
export const parseEvent = ({ data, packed }: StreamEvent): Round => ({
  ...parseResponse(roundSchema, data, "stream event"),
  ...(packed && { packed }),
});
