# RV802: the lab took an overloaded host's input queue for a clock offset

- **State:** fixed
- **Found by:** `oracle-lab check` on [300 members on 123 machines](../limits-on-machines.md), run by a model
- **Test:** `TestInputQueueOfAnOverloadedHostIsNoClockOffset` (`internal/faulttest/lab/report`)

**Symptom.** The lab reported that a report had left before its seal was closed, which violates `secrecy`. It had corrected a host's clock by 1,407 ms, although all clocks had just been set from one machine.
On the uncorrected clocks, all 10,257 reports of the run left after a quorum's votes, and that one 838 ms after them.

**Cause.** An offset is half the difference of two one-way delays. The host read its messages seconds late, and half of that counted as a lead. The same error made such a host look more punctual than it was.

**Fix.** Exchanges whose two delays add up to over 500 ms are ignored. With that rule, `print_table.py` finds offsets of at most 73 ms in the same run. The run's records were no longer available for another check.
