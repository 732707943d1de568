# KN26: a trading halt outlasts the loss of every stream, and a wild outlier removes a bound

- **State:** open
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** None for the halt or the outlier. The slow pings have KE24's expected failure

**Symptom.** If every vendor of a pair reports a halt and then loses its stream, the pair has no price until a stream returns or the validator restarts. An outlier by a factor over 17 removes one bound. Pings of over 1.5 s expire a stream ([KE24](KE24-stream-abstentions.md)).

**Fix to try.** Expire such a halt after new polled orders, and scale a stream's expiry with its round trip.
