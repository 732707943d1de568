import { isSafeNumber, parse as parseLosslessJson } from "lossless-json";
import * as v from "valibot";
import { UnverifiableError } from "./errors.js";

/** Bounds one response or stream event, in characters. A round of 16,384 pairs needs at most 3.5 Mi. */
export const MAX_JSON_LENGTH = 4 * 1024 * 1024;
/** Bounds the memory and the time of JSON.parse, which the length alone does not. A round of 16,384 pairs has 115,000 values. */
const MAX_JSON_VALUE_COUNT = 200_000;
const MAX_MESSAGE_LENGTH = 300;

/** A response exceeds MAX_JSON_LENGTH or MAX_JSON_VALUE_COUNT. */
export class ResponseTooLargeError extends UnverifiableError {}

/** Quotes and truncates untrusted text for an error message. */
export const quoteText = (text: string) => JSON.stringify(text.slice(0, MAX_MESSAGE_LENGTH));

/** Every value but the root follows a comma or an opening bracket. Those inside strings count too, and are rare. */
function checkValueCount(text: string, subject: string): void {
  const separatorPattern = /[,[{]/g;
  for (let valueCount = 0; separatorPattern.test(text); valueCount++) {
    if (valueCount === MAX_JSON_VALUE_COUNT)
      throw new ResponseTooLargeError(`${subject} exceeds ${MAX_JSON_VALUE_COUNT} JSON values`);
  }
}

function decodeJson<Schema extends v.GenericSchema>(schema: Schema, subject: string, parseText: () => unknown) {
  let value: unknown;
  try {
    value = parseText();
  } catch (cause) {
    throw new UnverifiableError(`${subject} is not JSON: ${quoteText(String(cause))}`, { cause });
  }

  const result = v.safeParse(schema, value, { abortEarly: true });
  if (result.success) return result.output;
  const [issue] = result.issues;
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

/** Parses an endpoint's text in bounded time and memory. lossless-json would allocate an object for each character of a string. */
export function parseResponse<Schema extends v.GenericSchema>(
  schema: Schema,
  text: string,
  subject: string,
): v.InferOutput<Schema> {
  checkValueCount(text, subject);
  return decodeJson(schema, subject, () => JSON.parse(quoteExpiryRound(text)));
}
