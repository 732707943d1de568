# CO752: the fastest gateway decided where the history of an empty validator starts

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `TestEmptyMemberLetsASourceOfRoundOneAnswerBeforeItJumps` (`internal/protocol/replica`)

**How it showed.** Empty validators listed a complete gateway, and a nearer one that had started from a checkpoint. They answered `pruned` before that checkpoint, for good.

**Cause.** The first jump from the genesis won, and a store never fetches the rounds before its first.

**Fix.** An empty store accepts a jump only once every gateway has responded, or 4 s after its start. That is below the stall timeout, so a hung gateway cannot make a restart drop the rounds of the others. A complete gateway that needs longer is still passed over, and keeps its rounds.

**Cost.** Up to 4 s for an empty validator with an unreachable gateway.
