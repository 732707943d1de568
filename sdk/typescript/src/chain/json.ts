import { isSafeNumber, parse as parseLosslessJson } from "lossless-json";
import * as v from "valibot";
import { UnsupportedFormatError, UnverifiableError } from "../util/errors.js";
import { MAX_FORMAT_VERSION, MAX_MEMBER_COUNT } from "./schema.js";

/** Bounds one response or stream event, in characters. A round of 16,384 pairs needs at most 5.8 Mi. */
export const MAX_JSON_LENGTH = 6 * 1024 * 1024;
/** Bounds the memory and the time of JSON.parse, which the length alone does not. A round of 16,384 pairs has 181,000 values. */
const MAX_JSON_VALUE_COUNT = 200_000;
/** A longer document must have the form of an honest one: ASCII without escapes, and few distinct field names. */
export const MAX_SMALL_LENGTH = 128 * 1024;
const MAX_FIELD_NAME_COUNT = 256;
const MAX_MESSAGE_LENGTH = 300;
// The greatest lengths of the parts of an answer. A header has one more character per member, in its four bitmaps.
const MAX_HEADER_LENGTH = 1600;
const MAX_RESULT_LENGTH = 370;
const MAX_PROVEN_RESULT_LENGTH = 2500;
/** The frontier of a whole round has at most 36 hashes. */
const MAX_FRONTIER_LENGTH = 2500;
/** Room for a history proof, and for fields that a later release adds. */
const EXTENSION_LENGTH = 16 * 1024;

/** Returns the greatest length of a round with `pairCount` results, with or without their Merkle paths. */
export function computeRoundLength(memberCount: number, pairCount: number, hasPaths: boolean): number {
  return (
    MAX_HEADER_LENGTH +
    memberCount +
    (hasPaths ? pairCount * MAX_PROVEN_RESULT_LENGTH : pairCount * MAX_RESULT_LENGTH + MAX_FRONTIER_LENGTH)
  );
}

/** Returns the length limit of an answer with `roundCount` headers of any committee, each with `pairs` or else all pairs. */
export function computeMaxLength(roundCount: number, pairs: readonly string[] | undefined): number {
  if (pairs === undefined) return MAX_JSON_LENGTH;
  return Math.min(MAX_JSON_LENGTH, EXTENSION_LENGTH + roundCount * computeRoundLength(MAX_MEMBER_COUNT, pairs.length, true));
}

/** A response exceeds its length limit, or MAX_JSON_VALUE_COUNT. */
export class ResponseTooLargeError extends UnverifiableError {}

/** Quotes and truncates untrusted text for an error message. */
export const quoteText = (text: string) => JSON.stringify(text.slice(0, MAX_MESSAGE_LENGTH));

function decodeJson<Schema extends v.GenericSchema>(schema: Schema, subject: string, parseText: () => unknown) {
  let value: unknown;
  try {
    value = parseText();
  } catch (error) {
    // As a cause, a SyntaxError would keep the whole text in memory. Its excerpt of the text can repeat a URL with a key.
    throw new UnverifiableError(`${subject} is not JSON: ${quoteText(String(error).replace(/".*"/s, "the text"))}`);
  }

  const result = v.safeParse(schema, value, { abortEarly: true });
  if (result.success) return result.output;
  const [issue] = result.issues;
  // Each schema begins with its version, so a newer format is recognized whatever its other fields are.
  const field = String(issue.path?.at(-1)?.key);
  if (/^(format|protocol)_version$/.test(field) && typeof issue.input === "number" && issue.input > MAX_FORMAT_VERSION)
    throw new UnsupportedFormatError(`${subject} has ${field} ${issue.input}, above ${MAX_FORMAT_VERSION}: upgrade the SDK`);
  throw new UnverifiableError(
    `${subject} has an invalid field ${quoteText(v.getDotPath(issue) ?? "")}: ${quoteText(issue.message)}`,
  );
}

// JSON.parse would round an expiry_round above 2^53, and so change the committee hash.
const parseNumber = (text: string) => (isSafeNumber(text) || !/^\d{1,20}$/.test(text) ? Number(text) : BigInt(text));
const quoteExpiryRound = (text: string) => text.replace(/("expiry_round"\s*:\s*)(\d{16,20})(?=\s*[,}])/, '$1"$2"');

/** Parses a file of the caller, and rejects duplicate keys. `subject` names it in the UnverifiableError. */
export function parseFile<Schema extends v.GenericSchema>(schema: Schema, text: string, subject: string): v.InferOutput<Schema> {
  return decodeJson(schema, subject, () => parseLosslessJson(text.replace(/^\uFEFF/, ""), null, parseNumber));
}

/** Takes JSON without escapes. The engine interns each distinct field name, and allocates an array for a numeric one. */
function checkFieldNames(text: string, subject: string): void {
  const names = new Set<string>();
  for (const [, name = "", colon] of text.matchAll(/"([^"]*)"\s*(:)?/g)) {
    if (colon === undefined || names.has(name)) continue;
    if (/^\d/.test(name)) throw new UnverifiableError(`${subject} has a field name that starts with a digit`);
    names.add(name);
    if (names.size > MAX_FIELD_NAME_COUNT)
      throw new UnverifiableError(`${subject} exceeds ${MAX_FIELD_NAME_COUNT} distinct field names`);
  }
}

/** Collects one JSON document of an endpoint, and rejects it as soon as parsing it would take too much time or memory. */
export class ResponseBuffer {
  #text = "";
  #valueCount = 0;
  #isPlainAscii = true;

  /** `subject` names the document in each UnverifiableError. */
  constructor(
    private readonly subject: string,
    private readonly maxLength = MAX_JSON_LENGTH,
  ) {}

  get length(): number {
    return this.#text.length;
  }

  append(chunk: string): void {
    this.#text += chunk;
    if (this.length > this.maxLength) throw new ResponseTooLargeError(`${this.subject} exceeds ${this.maxLength} characters`);

    // One other character doubles the memory of the text, and of the strings that are parsed from it.
    this.#isPlainAscii &&= !/[\\\u0080-\uffff]/.test(chunk);
    if (!this.#isPlainAscii && this.length > MAX_SMALL_LENGTH)
      throw new UnverifiableError(
        `${this.subject} exceeds ${MAX_SMALL_LENGTH} characters, and has an escape or a non-ASCII character`,
      );

    // Every value but the root follows a comma or an opening bracket. Those inside strings count too, and are rare.
    const separatorPattern = /[,[{]/g;
    while (separatorPattern.test(chunk)) this.#valueCount++;
    if (this.#valueCount > MAX_JSON_VALUE_COUNT)
      throw new ResponseTooLargeError(`${this.subject} exceeds ${MAX_JSON_VALUE_COUNT} JSON values`);
  }

  /** The stack trace of an error refers to this object, so the text would live as long as that error. */
  release(): void {
    this.#text = "";
  }

  /** lossless-json would allocate an object for each character of a string. */
  parse<Schema extends v.GenericSchema>(schema: Schema): v.InferOutput<Schema> {
    if (this.length > MAX_SMALL_LENGTH) checkFieldNames(this.#text, this.subject);
    return decodeJson(schema, this.subject, () => JSON.parse(quoteExpiryRound(this.#text)));
  }
}

export function parseResponse<Value>(schema: v.GenericSchema<unknown, Value>, text: string, subject: string): Value {
  const buffer = new ResponseBuffer(subject);
  buffer.append(text);
  return buffer.parse(schema);
}
