# SO146: the halt of a dead stream blocks its vendor's other sources

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestHaltOutlastsTheFailureOfItsSource`, `TestHaltLastsWithoutEvidenceOfItsEnd` (`internal/feed`)

The cost of SO125: only a restart ended the halt. Another source of that vendor now votes once it has a new order over 4 minutes after the stream's last heartbeat, while no quote of the last 4 minutes rejects it.

A later order alone is no proof, because a post-only market accepts orders. The last condition keeps such a book from outvoting a right vendor. Its cost is that this source outvotes no wrong vendor either, and has no vote among dispersed venues, until the stream returns or the validator restarts. The heartbeat of any connection of the stream confirms the halt. Shown in virtual time only.
