# CO40: a refused copy took over on slow links

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestOnlyAMessageOfAMemberEndsTheExclusionOfRefusers` (`internal/node`)

**How it showed.** `network/refusal_counts_as_acceptance`: with 100 ms of delay, no checkpoint, and at most a third of the other genesis weight running,
a copy took over when the original restarted.

**Cause.** The side with the lower key registers a connection while its peer still pings the original. The copy took that open connection for an acceptance,
and stopped avoiding the peers that had refused it.

**Fix.** Only a protocol message of a member counts. A peer sends none before it has registered the connection, and a status as soon as it has.

**Cost.** None.
