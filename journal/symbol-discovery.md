# Symbol discovery

## Problem

Each of 120 operators had to map hundreds of pairs at up to twelve vendors by hand. Nothing showed a ticker that means another asset at one of them.

## Where the result goes

| Option | Result |
|---|---|
| Edit `config.toml` or the policy file | The TOML library drops comments, and the policy file is shared between operators |
| A marked block in the policy file | TOML forbids defining `[sources.binance]` twice, so the block would collide with the operator's table |
| **A separate `symbols.toml`, below both** | Nothing of the operator's is rewritten, deleting the file undoes everything, and SIGHUP reloads it |

Only the third was built.

## Which asset a ticker means

Books are sorted, and split at gaps above 5%. A majority vote was rejected: with three vendors of one asset and two of another, the fusion gives wide bounds,
and excluding the minority would turn those into a firm price of a guessed asset. So only vendors that agree with no other are excluded. Two groups exclude everything
until the operator maps a symbol of one.

A [review](review-vendors-and-codings.md#findings) found that two against one was still such a vote, and tightened the rule (SO421).

- A unit multiple such as `1000PEPEUSDT` is shown with its entry, and is not mapped.
- A mapping needs a second vendor, and a conversion a rate with two. A rate with one would make all converted quotes count as that vendor.
- A failed source writes nothing, because its prices could split or join the groups. A match without evidence keeps its earlier entry, so a delisting elsewhere lifts no exclusion.
- A stream with its own `url` needs `listing_url`. The default would compare another vendor's listing, or dial a real one from a simulation.

Prices cannot separate two assets within 5% of each other, such as two stablecoins, or show that every vendor means another asset than the committee.
A listing's age is not checked. The 5% and the limit of 20% on a spread are not fitted to real listings.

## Time

On a shared, loaded host with two threads, over loopback. Nine exchanges listed 4,000 symbols each, and three currency vendors 13. One exchange had 40 pairs 20% off,
and exactly 40 were flagged.

| Command | Time |
|---|---|
| 4,000 pairs, writing 20,585 mappings (1.5 MB) | 0.44, 0.36 and 0.29 s |
| The same with `--json`, over the existing file | 0.80 s |
| One pair, over that file | 0.62 s |

So many explicit mappings exposed a cost in the feed: the check for ambiguous symbols compiled a regular expression for each, under the lock that a sample takes.
Testing for a unit prefix first cut a change of pairs with 16,000 mappings from 175 to 267 ms to 30 to 36 ms (`BenchmarkPlanWithDiscoveredSymbols`; three runs of each, in sequence).
