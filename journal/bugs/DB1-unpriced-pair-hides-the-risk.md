# DB1: one unpriced pair hides the "At risk" alert and the spare weight

- **State:** fixed
- **Found by:** a model-made review
- **Test:** "an unpriced pair hides neither the spare weight nor the risk of the others" (`sdk/typescript/test/dashboard/health.test.ts`)

The margin was the least `counted_weight` of all pairs, and an unpriced pair counted as 0. One function returned either the alert for unpriced pairs or that for the margin.
So after the listing of a pair that nobody prices, members could stop down to a bare quorum without a change of the banner.

The margin now covers only the pairs with a firm price, and is at most the counted and connected weight. The two alerts are independent.
