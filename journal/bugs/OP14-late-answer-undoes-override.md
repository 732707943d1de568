# OP14: two halts after an override

- **State:** fixed. The override is deleted. A restart abandons the interrupted round, so late votes for it have no effect.
- **Found by:** an independent tester (a model)
- **Test:** `TestDiskFaultsOnAnyShareOfTheMembersContradictNoAnswer` (`test`)

The notes below predate [the fence](../recovery-without-forensics.md).

**How it showed.** `operator/late_answer_undoes_override`: an answer for the price height marked the votes lost again. In a variant the members split over two seals, silently.

**Cause.** The override covered one height, and the overridden members began to vote as soon as they had answered each other.

**Fix.** The override covers both heights, and waits for every member's height, so a decided seal is taken over. After its timeout, the member takes no seal certificate
from a late member that had passed the seal. Statuses name the seal, and the messages of a member on another one are dropped.

An intact third member could still take the old seal from the late one while the others finalized the new one. It now defers a finalization that contradicts its highest notarization for T.
Without an override, no other block is notarized from the view of a finalization on, so the rule drops only invalid certificates, and agreement, progress and inclusion are unchanged.
It changes no vote, and was shown only on replicas in virtual time.

**What remains.** After T, that member takes the old seal. If neither side is a quorum, the price height never decides.
Two rules were rejected on paper. If a locked member refuses a contradicting finalization for good, the chain halts when only some are locked. Changing the seal means voting twice at the price height.
An override without a timeout would avoid the second seal, but could never resume beside a dead member.

**Wrong guess.** The first test resumed the member at fixed times, which missed the overridden round, and passed without the two filters. It now resumes at each step.

**Cost.** An override at a price height waits two periods, and at least 20 s.
