# Cached polls, and saves during slow rounds

A model-made trial of 9cdf2d5 found both bugs.

## SO300: a response states its age

Two vendors without timestamps, behind a cache that was 45 s late, outvoted a current vendor. Their responses had an `Age` header (RFC 9111), which the poller ignored.

The header now counts as the quote's least delay, because it depends on no clock. Polls also send `Cache-Control: no-cache`, which alone would not suffice, since a cache may ignore it.
The new request header is left out of a source's key in `quotes.bin`, or the upgrade would have discarded every polled source's history.

| Real processes, mock vendors | Errors of the certified price |
|---|---|
| 9cdf2d5 | 462 or 463 bps in 4 of 5 rounds |
| With the header | None: 4 of 4 rounds were `no_price` |

A cache that sends no `Age` still looks like a current vendor.

## SO301: the history was never saved

A save waited, without a timeout, for a pause of a quarter period between rounds. Rounds that took over three quarters of the period left none, so a crash lost all quote history.

A save now waits one period for such a pause, a second period for any pause, and then runs. The last case can compete with a round for the disk; that cost is not measured.
