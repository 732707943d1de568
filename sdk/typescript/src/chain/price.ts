import { UnverifiableError } from "../util/errors.js";

const SIGNIFICANT_DIGITS = 8;
const MIN_MANTISSA = 10_000_000;
const CODES_PER_EXPONENT = 90_000_000;
const MIN_EXPONENT = -18;
const MAX_CODE = 3_240_000_001;
const OUTPUT_TEXT = /^(0|[1-9]\d{0,18})(?:\.(\d{0,24}[1-9]))?$/;

/**
 * Returns the code of a price in output text. It never rounds: the caller receives `text`, so no other
 * text may have the certified code.
 */
export function parsePriceCode(text: string): number {
  const [, integerDigits = "", fractionDigits = ""] = OUTPUT_TEXT.exec(text) ?? [];
  const digits = integerDigits + fractionDigits;
  const firstDigitIndex = digits.search(/[1-9]/);
  const significantDigits = digits.slice(firstDigitIndex).replace(/0+$/, "");
  const exponent = integerDigits.length - 1 - firstDigitIndex;
  const mantissa = Number(significantDigits.padEnd(SIGNIFICANT_DIGITS, "0"));
  const code = 1 + (exponent - MIN_EXPONENT) * CODES_PER_EXPONENT + (mantissa - MIN_MANTISSA);
  if (firstDigitIndex < 0 || significantDigits.length > SIGNIFICANT_DIGITS || code < 1 || code > MAX_CODE) {
    throw new UnverifiableError(`price ${JSON.stringify(text)} is not a canonical decimal from 1e-18 to 1e18`);
  }
  return code;
}

export const isPriceCode = (code: number) => code >= 1 && code <= MAX_CODE;

/** Returns the output text of a price code. */
export function formatPriceCode(code: number): string {
  if (!isPriceCode(code)) throw new UnverifiableError(`price code ${code} is outside 1 to ${MAX_CODE}`);
  const integerLength = Math.floor((code - 1) / CODES_PER_EXPONENT) + MIN_EXPONENT + 1;
  let mantissa = MIN_MANTISSA + ((code - 1) % CODES_PER_EXPONENT);
  while (mantissa % 10 === 0) mantissa /= 10;
  const digits = String(mantissa);
  if (integerLength <= 0) return `0.${"0".repeat(-integerLength)}${digits}`;
  if (integerLength >= digits.length) return digits.padEnd(integerLength, "0");
  return `${digits.slice(0, integerLength)}.${digits.slice(integerLength)}`;
}

/**
 * Returns the code of price `code` times `numerator / denominator`, rounded away from that price. It can lie outside the range of
 * prices. Both integers are from 10,000 to 170,000, so each product is exact, and no quotient rounds to another integer.
 */
export function scalePriceCode(code: number, numerator: number, denominator: number): number {
  const mantissaOffset = (code - 1) % CODES_PER_EXPONENT;
  let [dividend, divisor, exponentShift] = [(MIN_MANTISSA + mantissaOffset) * numerator, denominator, 0];
  for (; dividend < MIN_MANTISSA * divisor; exponentShift--) dividend *= 10;
  for (; dividend >= 10 * MIN_MANTISSA * divisor; exponentShift++) divisor *= 10;
  const mantissa = numerator < denominator ? Math.floor(dividend / divisor) : Math.ceil(dividend / divisor);
  return code - mantissaOffset + exponentShift * CODES_PER_EXPONENT + (mantissa - MIN_MANTISSA);
}
