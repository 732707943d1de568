# KN26: a trading halt outlasts the loss of every stream, and a wild outlier removes a bound

- **State:** open
- **Found by:** a model, by reading the manual and the journal of 0.3.0
- **Test:** The expected failures `TestKnownHaltOutlastsTheLossOfEveryStream` and `TestKnownWildOutlierRemovesABound` (`internal/feed`). The slow pings have KE24's

**Symptom.** If every vendor of a pair reports a halt and then loses its stream, the pair has no price until a stream returns or the validator restarts. An outlier by a factor over 17 removes one bound. Pings of over 1.5 s expire a stream ([KE24](KE24-stream-abstentions.md)).

**The halt.** Expiring it after new polled orders would bring back [SO240](SO240-two-halted-vendors-resume.md). A post-only market accepts orders too, so the polls of two such markets equal those of two that have resumed.
Their true price is unknown, so no bounds are right in both runs. A fix needs another input, such as the vendor's status over REST.

**The outlier.** Its input equals a rise by that factor beside frozen books, and the format has no bound that far from the estimate.

**Fix to try** for the slow pings: scale a stream's expiry with its round trip.
