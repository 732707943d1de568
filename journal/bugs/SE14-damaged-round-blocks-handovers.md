# SE14: one damaged old round blocks verified reads after every later handover

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestDamagedRoundHidesNoOtherHandover` (`internal/api`)

In `serving/damaged_round_blocks_latest_price`, the index of terms needed the first round and every probe of its bisection. It now probes the neighbors of a damaged round, and needs no round to start at genesis.

If the handover itself is damaged, the next committee is found through the `previous_hash` of the later ones. Only that handover, and the answers that depend on it, are then 503. Such an index is rebuilt after 5 s, so it notices a repair. The test damages each round in turn.
