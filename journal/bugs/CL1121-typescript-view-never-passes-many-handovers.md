# CL1121: a TypeScript view never got a round after many handovers on a distant link

- **State:** fixed
- **Found by:** an independent tester (a model), on real processes
- **Test:** `sdk/typescript/test/many-handovers.test.ts`

**Symptom.** The checkpoint preceded 30 handovers, and the round trip was 200 ms. A view and a subscription delivered no round in 60 s, because each connection timed out.

**Cause.** Each handover needs a history proof under the latest header. That header changes between attempts, so each attempt requested every proof again.

**Fix.** The SDK proves the last handover under the latest header, and the earlier ones under that handover, whose proofs it keeps. It needs no more requests than before.
If the last handover has format 1, it has no history root, and the attempts still keep no proof. Concurrent requests alone would only have raised the number of handovers that fit in one timeout.

**On real processes.** On three overloaded cores, the view then had a round after 35 s, and the control without a delay after 34 s. A subscription with `from` still had none after 60 s in that one run.

**Second cause.** Every connection repeats the requests for the stream, the latest round, the handovers and the last one's proof, and a pairing for the new latest round.
Where those alone exceed the deadline, as on a starved processor, no attempt ever completes. In a trace on less loaded cores, each attempt kept its progress, and the subscription had a round after 25 s.

**Second fix.** After such a timeout with a stale checkpoint, the SDK reads the latest round in the background, as Go does. Only that read's single requests have a timeout.
It also requests 8 proofs of handovers at a time. The tester's script then passed.

Downloading committees ahead, with a window that grows by one for each verified handover, was built too ([the patch](../variants/typescript-committee-prefetch.patch)). It leaves the second cause,
and its one run, on overloaded cores, took 31 s. It was dropped, because it also requests documents that no verified header names.

**MaxListenersExceededWarning.** Each request and wait added its own listener to its parent's signal, and Node.js warns at 11. The concurrent proofs reach that, as do 11 concurrent reads with one signal.
All callbacks of a signal now share one listener, and a test requires that it is removed at the end.
