# The HTTP routes and the committee tools of format 2

## Proofs beside the latest price

The latest price must stay one cacheable response for all clients, yet each client needs a proof for its own checkpoint.

| Option | Result |
|---|---|
| The client names its checkpoint in the request | One response per checkpoint, so a cache and the encoded round are no longer shared |
| A second request for every read | It doubles the requests of a client that polls each round |
| The last 16 leaves and the frontier before them, in every response that asks for `proof=true` | Chosen. It is encoded once per round, and an older checkpoint needs one more request |

## What the first tests of the routes found

| Fault | Cause | Fix |
|---|---|---|
| No member approved a proposal that changed a pair | The pairs were sorted after their IDs had been assigned | Sort first. The test now calls `CheckSuccessor` |
| A page of one round could be empty in the middle of the chain | JSON omits an uncertified base | Such a range starts at the next certified round |
| A cache could keep a page or an average without a base that later got its certificate | They were `immutable` | They are `no-store` at a restart |
| Member statistics survived a truncation | Their cache was keyed by height | An entry has the store's revision |
| Statistics and risk groups ignored pairs without a firm price | They compared reports with `price` | They use the estimate |

## CL304: `/v1/pairs` was 503 during a change

A node serves the round that schedules a change before it has fetched the new committee: 39 of 20,981 reads failed over 40 changes.
Fetching the document first would delay the latest price, and answering without it would call a pair `listed` that is about to be delisted.
The route now waits for the document, for up to 2 s.

## OP302: a member without sources ranked best

Its mean deviation was zero, and it missed no round. The order now counts abstentions as absence, in whole rounds, so that a few thin pairs do not outrank a real deviation.
