// Decodes bounds as docs/reference/formats.md specifies, with decimal arithmetic that the SDK's encoder does not use.
import { Decimal } from "decimal.js";
import { ExactDecimal } from "../../src/chain/decimal.js";
import type { PairResult } from "../../src/chain/schema.js";

const DISTANCE_STEPS = { 100: 1, 150: 2, 180: 10, 205: 20, 225: 100, 239: 500, 254: 10_000 };
const AGE_STEPS = { 120: 1, 180: 2, 216: 10, 231: 200, 254: 3600 };

function decodeValue(code: number, steps: Record<number, number>): number {
  const [, step = NaN] = Object.entries(steps).find(([lastCode]) => code <= Number(lastCode)) ?? [];
  return code === 0 ? 0 : step + decodeValue(code - 1, steps);
}

/** Returns the API's fields for the three `codes`. */
export function decodeBounds(
  estimate: string,
  [lowerCode = 0, upperCode = 0, ageCode = 0]: Iterable<number>,
): Partial<PairResult> {
  const getRatio = (code: number) => new ExactDecimal(decodeValue(code, DISTANCE_STEPS)).div(10_000).plus(1);
  const lower = new ExactDecimal(estimate).div(getRatio(lowerCode)).toSignificantDigits(8, Decimal.ROUND_DOWN);
  const upper = new ExactDecimal(estimate).times(getRatio(upperCode)).toSignificantDigits(8, Decimal.ROUND_UP);
  return {
    estimate,
    ...(lower.gte(1e-18) && { lower_bound: lower.toFixed() }),
    ...(upper.lte(1e18) && { upper_bound: upper.toFixed() }),
    ...(ageCode < 255 && { evidence_age_ms: 1000 * decodeValue(ageCode, AGE_STEPS) }),
  };
}
