# SE71: At the connection limit, a burst from a second address got 503

- **State:** fixed
- **Found by:** an independent tester (a model)
- **Test:** `TestBurstWaitsOnceForDisplacedConnections` (`internal/api/httpserver`)

**Symptom.** One address held all 600 connections of a gateway on 2 cores. Of 200 that another opened at once, 19 to 130 were refused or reset.

**Cause.** Since 024b110, a connection is refused while 32 displaced ones have not ended, and the accept loop outran their goroutines.

**Fix.** The loop waits up to 100 ms for one to end. After a timeout it refuses at once until one has. In the tester's script, all 200 get an answer in 5 of 5 bursts.

**Cost.** That wait also delays the connections behind it.
