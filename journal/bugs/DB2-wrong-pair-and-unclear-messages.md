# DB2: the dashboard selects the wrong pair, and has unclear messages

- **State:** fixed
- **Found by:** a model, in Chromium
- **Tests:** in `sdk/typescript/test/dashboard`, as the table names them

| Fault | Cause and fix | Test |
|---|---|---|
| `usdt` and Enter opened USD-TRY | A search ignored the separator, and took the first match. It now ranks the whole name, the base, the quote, a prefix and then the rest | "an exact symbol ranks first ..." |
| A handover changed the pair of a page without a fragment | The default was the first pair, and a proposal sorts them. It is now BTC-USD, or else the first pair shown, while that is listed | "a page without a fragment keeps its pair ..." |
| A new gateway showed "Prices are stale" beside "1 s ago", and "catching up" beside "has caught up" | The `stale` flag also means that a node has not confirmed its latest round. For a recent round the page now says only that | "a node that has just started ..." |
| The Reveals panel named no pair | Its heading does | "an exact symbol ranks first ..." |
| A pruned round or time named no first round | The page holds the node's first round, and names its number and time | "a pruned round or time opens ..." |
| Four alerts had not been tried in a browser | Each has a test of its badge and banner | "a fork is the only alert ...", "... warns of a deviating one ...", "a validator that waits ...", "a gateway without an upstream ..." |
