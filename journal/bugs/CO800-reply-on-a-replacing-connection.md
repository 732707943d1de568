# CO800: a reply to a request of a replaced connection closed the new one

- **State:** fixed
- **Found by:** a model, in the logs of [120 validators on separate machines](../limits-on-machines.md)
- **Test:** `TestReplacingConnectionCarriesNoReplyToAnEarlierRequest` (`internal/protocol/peers`)

**Symptom.** Honest members that were catching up closed connections to honest members with `oversized: message has at least 163840 bytes, the limit is 131072`.
That happened once at 4,000 pairs, and 17 times at 16,384 pairs, after full send queues had closed other connections. Each time cost a reconnection and a reply.

**Cause.** A request entitles its own connection to one large reply. A disconnection cancels the peer's waiting transfers, but a connection that replaces another is reported without one.
The reply then left on the new connection, which had no such credit. That was found by reading, as the only path to the message that fits the logs. The logs do not show which connections were replaced.

**Fix.** `Table.Connect` cancels the waiting transfers too. A reply that has already left the scheduler can still meet a new connection, with the same cost.
Later runs on machines had no such message, but the fixes of CO830 had also removed their full queues.
