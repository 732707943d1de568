# Serving thousands of pairs

**Problem.** The caches, pages and slots of the API were sized for 400 pairs. At 16,384, a round is 393 KB on disk, and its tree takes 5 to 7 ms. Resumed subscribers never caught up
([ST601](bugs/ST601-resumed-subscribers-never-catch-up.md)), verified history timed out ([ST602](bugs/ST602-history-pages-time-out.md)), and a backfill stalled ([ST603](bugs/ST603-backfill-from-a-validator-stalls.md)).

## Subscribers that are behind

An event costs about 20 µs once its round is encoded, and a cache miss 300 times as much. So the number of misses must follow the rounds, and not the subscribers. These options were compared by calculation.

| Option | Verdict |
|---|---|
| Cache 64 rounds at any size | 190 MB at 16,384 pairs before any JSON, and the collapse returns after 64 rounds, which are 6 s at 100 ms |
| Prove small selections from the index | Still a read and a sixteenth of the tree for each event, and the last minute is not indexed |
| Share concurrent reads, in the order of arrival | Each group advances one round per cycle through all groups, and groups never merge. With 300 groups, that is about the chain's own rate |
| Always the oldest round first | One stream from round 1 starves all others |
| **Hold a round while anyone needs it, and load in ascending passes** | Chosen. The subscribers of one round join those of the next, and a new request waits for one pass at most |

Slots belong to the round instead of each subscriber. The last 64 rounds have slots of their own, so that history cannot block them, as before.
