import { Decimal } from "decimal.js";

const SIGNIFICANT_DIGITS = 18;

/** 100 digits hold every product and weighted sum of prices exactly. A truncated quotient rounds as the exact one does. */
export const ExactDecimal = Decimal.clone({ defaults: true, precision: 100, rounding: Decimal.ROUND_DOWN });

/** Returns the quotient without an exponent, rounded half up to 18 significant digits. */
export const formatQuotient = (dividend: Decimal, divisor: Decimal.Value): string =>
  dividend.div(divisor).toSignificantDigits(SIGNIFICANT_DIGITS, Decimal.ROUND_HALF_UP).toFixed();
