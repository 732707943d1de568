// Decodes the codes of prices, bounds and evidence ages, as docs/reference/formats.md specifies them.

const MIN_MANTISSA = 10_000_000;
const CODES_PER_EXPONENT = 90_000_000;
const MAX_PRICE_CODE = 3_240_000_001;

/** Returns the values of the codes 0 to 254. @param {Record<number, number>} stepsByLastCode */
function listCodeValues(stepsByLastCode) {
  const values = [0];
  for (const [lastCode, step] of Object.entries(stepsByLastCode))
    while (values.length <= Number(lastCode)) values.push((values.at(-1) ?? 0) + step);
  return values;
}

const DISTANCES_BPS = listCodeValues({ 100: 1, 150: 2, 180: 10, 205: 20, 225: 100, 239: 500, 254: 10_000 });
const AGES_SECONDS = listCodeValues({ 120: 1, 180: 2, 216: 10, 231: 200, 254: 3600 });

/** @param {number} code A non-zero price code. @returns {string} Its exact decimal text. */
export function formatPriceCode(code) {
  const digits = String(MIN_MANTISSA + ((code - 1) % CODES_PER_EXPONENT));
  const integerLength = Math.floor((code - 1) / CODES_PER_EXPONENT) - 17;
  const integer = integerLength > 0 ? digits.slice(0, integerLength).padEnd(integerLength, "0") : "0";
  const fraction = ("0".repeat(Math.max(0, -integerLength)) + digits.slice(Math.max(0, integerLength))).replace(/0+$/, "");
  return fraction === "" ? integer : `${integer}.${fraction}`;
}

/** @param {number} estimateCode @param {number} distanceCode @param {boolean} isLower @returns {string | undefined} */
function decodeBound(estimateCode, distanceCode, isLower) {
  const distanceBps = DISTANCES_BPS[distanceCode];
  if (distanceBps === undefined) return undefined;

  // `scaled` is the bound's mantissa times 10,000, as an exact integer.
  const offset = (estimateCode - 1) % CODES_PER_EXPONENT;
  const [mantissa, ratioBps] = [BigInt(MIN_MANTISSA + offset), BigInt(10_000 + distanceBps)];
  const scaled = Number(isLower ? (mantissa * 10n ** 8n) / ratioBps : mantissa * ratioBps);
  const excessDigitCount = String(scaled).length - 8;
  const boundMantissa = (isLower ? Math.floor : Math.ceil)(scaled / 10 ** excessDigitCount);
  const code = estimateCode - offset + (excessDigitCount - 4) * CODES_PER_EXPONENT + boundMantissa - MIN_MANTISSA;
  return code >= 1 && code <= MAX_PRICE_CODE ? formatPriceCode(code) : undefined;
}

/**
 * Returns the fields of the JSON API. One that is undefined has no value in the round.
 * @param {number} estimateCode A non-zero price code.
 * @param {number} lowerCode
 * @param {number} upperCode
 * @param {number} ageCode
 */
export function decodeQuote(estimateCode, lowerCode, upperCode, ageCode) {
  const ageSeconds = AGES_SECONDS[ageCode];
  return {
    estimate: formatPriceCode(estimateCode),
    lower_bound: decodeBound(estimateCode, lowerCode, true),
    upper_bound: decodeBound(estimateCode, upperCode, false),
    evidence_age_ms: ageSeconds && 1000 * ageSeconds,
  };
}
