# SO56: `binance` and `binance.com` have two votes

- **State:** fixed
- **Found by:** the tester of clients and connectors (a model). Its script was lost, so the case was rebuilt from its summary
- **Test:** `TestSpellingsOfOneVendorShareAVote` (`internal/feed`)

Real validators certified a price from these two alone. The fix for SO48 compared a domain only with a default name, and the relation was not transitive.

A label now also stands for its `.com` domain, and for the domains of its preset and of its source's URL. A domain stands for its hosts. Sources that a third one links share a vote. `binance` and `binance.us` stay two vendors.
