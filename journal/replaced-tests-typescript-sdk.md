# Replaced tests of the TypeScript SDK

The files are in `sdk/typescript/test`. [History proofs](typescript-history-proofs.md) removed the mechanisms of these tests, and their faults remain covered.

| Deleted | Its fault is now in |
|---|---|
| `branch-checks`, `hidden-branches`, `required-checks`; the branch checks of `forks` and `isolation` | `forks`: "no proxy hides the branch ...", "... raises the alarm at ... checkpoint", "a subscription yields no round ...", "after an alarm ..."; `history-proofs`: "... without its proof is refused", "an endpoint just behind ..."; `upgrade`: "a checkpoint with the pending checks ..." |
| `branch-check-isolation` | `forks`: "neither an authentic round ..."; `transport`: "a process exits ..." |
| `hash-links`; "retired keys cannot answer for the start of the next term" | `retired-keys`; `history-proofs`: "the proof of a lagging endpoint's ...", "a cached round ..."; `isolation`: "a linked round of a past term ..." |
| `header-pages` | `history-proofs`: "one lost request ...", "a hung proof ..." |
| `lagging-endpoint-restored` | Its duplicates: "an average fails over ..." (`isolation`), "a short page is returned ..." (`lagging-endpoint`) |
| The old `last-price`; "... make the last price regress"; "one endpoint's denial ..." | `last-price`: "an endpoint that ... hides no last price" |
| The repeated searches for delistings; the forged entries of `/v1/pairs`, which the SDK no longer reads | `upgrade`: "an old committee that hangs ...", "a pair that was delisted in format 1 ..."; `delistings`: "an endpoint cannot invent ..." |

These expectations or inputs changed:

- A branch with a missing or different handover, and a node's report of a fork by keys that retired before the checkpoint, are refused without the alarm (KP11).
- A latest round below a verified one is `unavailable`, because without `min_round` an honest endpoint sends it too. So is a stale round of a committee that has handed over; two tests of `stale` now lag at another round.
- "a short page is returned ..." lets its refusing endpoint serve proofs, since a page without one is refused.
- "a stale last price needs no answer of a second endpoint" starts from a current checkpoint, since a stale one asks every endpoint.
- Oversized bodies exceed the new limit of 6 MiB, which a round of 16,384 pairs with bounds needs.
- "Enter in the search opens the exact match, or else the first" expected STETH-USD for `eth`, which was the bug. "an exact symbol ranks first ..." replaces it.
- The dashboard's tests of a moving order sort by bounds, because a phone no longer shows the spread. Its mock network has format 2; the vectors and `live/upgrade` cover format 1.
- "the bounds of the vectors have their codes" expects code 255 for a bound outside the range of prices, as an encoder must give.
- The mock node returns all consecutive handovers in one page, as a real one does. One test keeps two pages.

## Independent check

An independent model-made review compared the changed assertions of every test that kept its title, and accepts the changes above. It matched the deleted tests to their replacements by title, and did not read each pair.
It restored three faults in `retired-keys`: "retired keys cannot answer for the start of the next term", "a branch of an invented committee raises no alarm", and the two concurrent reads of "a stale checkpoint hides no retirement ...".

Two more expectations have changed. That last test now expects the honest round instead of the alarm. A round of long-retired keys is now refused even with `trustExpiredCheckpoint`, which is stricter.
