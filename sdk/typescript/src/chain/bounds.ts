import { UnverifiableError } from "../util/errors.js";
import { formatPriceCode, isPriceCode, parsePriceCode, scalePriceCode } from "./price.js";
import type { PairResult } from "./schema.js";

const ABSENT_CODE = 255;
const BPS_PER_UNIT = 10_000;

/** Returns the code of each value. Code 0 is zero, and each further code adds the step of the first range that reaches it. */
function createScale(stepsByLastCode: Record<number, number>): ReadonlyMap<number, number> {
  const codes = new Map([[0, 0]]);
  let value = 0;
  for (const [lastCode, step] of Object.entries(stepsByLastCode))
    while (codes.size <= Number(lastCode)) codes.set((value += step), codes.size);
  return codes;
}

const CODES_BY_DISTANCE_BPS = createScale({ 100: 1, 150: 2, 180: 10, 205: 20, 225: 100, 239: 500, 254: 10_000 });
const CODES_BY_AGE_SECONDS = createScale({ 120: 1, 180: 2, 216: 10, 231: 200, 254: 3600 });

const DISTANCES_BPS = [...CODES_BY_DISTANCE_BPS.keys()];
const AGES_SECONDS = [...CODES_BY_AGE_SECONDS.keys()];

type BoundFields = Pick<PairResult, "lower_bound" | "upper_bound" | "evidence_age_ms">;

/** Returns the fields that the first three `codes` give for an estimate. It is the inverse of `encodeBounds`. */
export function decodeBounds(estimateCode: number, codes: Uint8Array): BoundFields {
  const [lowerBps, upperBps] = [DISTANCES_BPS[codes[0] ?? ABSENT_CODE], DISTANCES_BPS[codes[1] ?? ABSENT_CODE]];
  const lower = lowerBps === undefined ? 0 : scalePriceCode(estimateCode, BPS_PER_UNIT, BPS_PER_UNIT + lowerBps);
  const upper = upperBps === undefined ? 0 : scalePriceCode(estimateCode, BPS_PER_UNIT + upperBps, BPS_PER_UNIT);
  const ageSeconds = AGES_SECONDS[codes[2] ?? ABSENT_CODE];
  const fields: BoundFields = {};
  if (isPriceCode(lower)) fields.lower_bound = formatPriceCode(lower);
  if (isPriceCode(upper)) fields.upper_bound = formatPriceCode(upper);
  if (ageSeconds !== undefined) fields.evidence_age_ms = 1000 * ageSeconds;
  return fields;
}

/** Returns the coded distance between an estimate and its bound. The bound's rounding to 8 digits moves the ratio by under 0.02 bps. */
export const computeDistanceBps = (lower: string, upper: string) =>
  Math.round((Number(upper) / Number(lower) - 1) * BPS_PER_UNIT);

/** Returns the codes that give exactly the bounds and the evidence age of `result`, or throws if there are none. */
export function encodeBounds(estimate: string, result: Partial<PairResult>): number[] {
  const { lower_bound: lower, upper_bound: upper, evidence_age_ms: ageMs } = result;
  const estimateCode = parsePriceCode(estimate);
  const encodeDistance = (bound: string | undefined, isLower: boolean) => {
    if (bound === undefined) return ABSENT_CODE;
    const distanceBps = isLower ? computeDistanceBps(bound, estimate) : computeDistanceBps(estimate, bound);
    if (!CODES_BY_DISTANCE_BPS.has(distanceBps)) return undefined;
    const ratioBps = BPS_PER_UNIT + distanceBps;
    const expectedCode = scalePriceCode(estimateCode, isLower ? BPS_PER_UNIT : ratioBps, isLower ? ratioBps : BPS_PER_UNIT);
    return parsePriceCode(bound) === expectedCode ? CODES_BY_DISTANCE_BPS.get(distanceBps) : undefined;
  };
  const ageCode = ageMs === undefined ? ABSENT_CODE : CODES_BY_AGE_SECONDS.get(ageMs / 1000);
  const codes = [encodeDistance(lower, true), encodeDistance(upper, false), ageCode];
  if (codes.every((code) => code !== undefined)) return codes;
  throw new UnverifiableError(
    `no codes give the bounds and age ${JSON.stringify([lower, upper, ageMs])} from estimate ${estimate}`,
  );
}
