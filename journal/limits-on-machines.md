# Limits on machines

## Questions

What breaks first beyond [the measured scenarios](time-table.md): 16,384 pairs, a period of 100 ms, 300 members, slow disks, an MTU of 1,500, or a handover with restarts and power losses? Does the network recover by itself after an overload?
One machine cannot answer that: 120 validators saturate its cores and its disk at a fraction of these loads, its links have no congestion control, and a killed process keeps its page cache.

The machines are those of the table. [The scenarios](scripts/time-table/limits) run with the same scripts.
