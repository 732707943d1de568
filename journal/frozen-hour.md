# A freeze of an hour on real processes

`oracle-lab run scenarios/market-frozen-hour.toml --out DIR`, on a loaded machine: 10 validators with five vendors each, 400 pairs and a period of 30 s.
Three of ten vendors freeze and send outliers, as does a fourth, clocks are up to 15 s off, and the market falls by 20%.
The polled runs omit `model`, `streams` and `max_quiet_ms`. No run had a price over 50 bps off, or a wrongful or missed liquidation.

| Commit | Rounds | Streamed books: priced, largest error | Polled trades |
|---|--:|---|---|
| 49bd1a4 | 128 | 86.5%, 23.9 bps | 100%, 7.0 bps |
| 1af47ff | 128 | 86.4%, 24.4 bps | 100%, 6.5 bps |
| 6ce3273 | 60 | 86.7%, 17.2 bps | 100%, 6.2 bps |

`market-frozen-vendors` with 20 validators priced every pair at 1af47ff, within 21.0 bps.
