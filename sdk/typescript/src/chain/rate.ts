import type { Committee } from "./committee.js";
import { ExactDecimal, formatQuotient } from "./decimal.js";
import type { Price } from "./values.js";

const PREFERRED_INTERMEDIATE = "USD";

/** One listed pair behind a rate. */
export interface RateLeg {
  readonly pair: string;
  /** The rate is divided by the price instead of multiplied. */
  readonly isInverse: boolean;
  readonly price: Price;
}

/** The price of one asset in another, from one or two results of one round. The amounts are rounded half up to 18 digits. */
export interface Rate {
  readonly pair: string;
  readonly value: string;
  /** The least and the greatest rate within the legs' own `low` and `high`. */
  readonly low: string;
  readonly high: string;
  readonly legs: readonly RateLeg[];
  readonly round: number;
  readonly timestampMs: number;
}

type Route = Omit<RateLeg, "price">[];
type Listing = Pick<Committee, "pairs" | "pairIndexes">;

function findLeg({ pairIndexes }: Listing, base: string, quote: string): Route | undefined {
  if (pairIndexes.has(`${base}-${quote}`)) return [{ pair: `${base}-${quote}`, isInverse: false }];
  return pairIndexes.has(`${quote}-${base}`) ? [{ pair: `${quote}-${base}`, isInverse: true }] : undefined;
}

/**
 * Returns the pair itself, its inverse, or two pairs through USD, or else through the first such asset in byte order.
 * The route depends only on the listing, so an unpriced leg never switches a rate to another market.
 */
export function findRoute(listing: Listing, pair: string): Route | undefined {
  const [base = "", quote = ""] = pair.split("-");
  if (base === quote) return undefined;
  const findRouteThrough = (intermediate: string) => {
    const [first, second] = [findLeg(listing, base, intermediate), findLeg(listing, intermediate, quote)];
    return first && second && [...first, ...second];
  };
  const route = findLeg(listing, base, quote) ?? findRouteThrough(PREFERRED_INTERMEDIATE);
  if (route !== undefined) return route;
  const candidates = listing.pairs
    .filter((listedPair) => listedPair.includes(base))
    .flatMap((listedPair) => listedPair.split("-"));
  const intermediate = candidates.sort().find(findRouteThrough);
  return intermediate === undefined ? undefined : findRouteThrough(intermediate);
}

type Amounts = Pick<Rate, "value" | "low" | "high">;

export function computeRate(legs: { isInverse: boolean; price: Amounts }[]): Amounts {
  const multiplyLegs = (isInverse: boolean, field: keyof Amounts) =>
    legs.reduce((product, leg) => (leg.isInverse === isInverse ? product.times(leg.price[field]) : product), new ExactDecimal(1));
  const divideLegs = (factorField: keyof Amounts, divisorField: keyof Amounts) =>
    formatQuotient(multiplyLegs(false, factorField), multiplyLegs(true, divisorField));
  return { value: divideLegs("value", "value"), low: divideLegs("low", "high"), high: divideLegs("high", "low") };
}
