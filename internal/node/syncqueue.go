package node

import (
	"slices"
	"sync"

	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// maxOutsiderSyncJobs is one job per connection. Without it, outsiders could queue jobs under any number of keys.
const maxOutsiderSyncJobs = 256

// syncQueue holds the jobs that the scheduler of the uplink has released faster than the disk serves them.
// The mesh and the outsiders take turns, and no peer's job displaces another's.
type syncQueue struct {
	ready wakeup.Signal

	mutex                  sync.Mutex
	meshJobs, outsiderJobs []blocksync.Job
	wasMeshServed          bool
}

func newSyncQueue() *syncQueue { return &syncQueue{ready: wakeup.New()} }

// putJob replaces a waiting job of the same peer, but not a member's catch-up with its backfill. It returns false if job is dropped.
func (q *syncQueue) putJob(job blocksync.Job) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	jobs := &q.outsiderJobs
	if job.IsInMesh {
		jobs = &q.meshJobs
	}
	isReplaced := func(waiting blocksync.Job) bool {
		isSameTask := waiting.Message.GetSyncRequest().GetIsRepair() == job.Message.GetSyncRequest().GetIsRepair()
		return waiting.Peer == job.Peer && (isSameTask || !job.IsInMesh)
	}
	switch index := slices.IndexFunc(*jobs, isReplaced); {
	case index >= 0:
		(*jobs)[index] = job
	case !job.IsInMesh && len(*jobs) == maxOutsiderSyncJobs:
		return false
	default:
		*jobs = append(*jobs, job)
	}
	q.ready.Notify()
	return true
}

func (q *syncQueue) takeJob() (job blocksync.Job, ok bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	jobs := &q.meshJobs
	if len(q.meshJobs) == 0 || q.wasMeshServed && len(q.outsiderJobs) > 0 {
		jobs = &q.outsiderJobs
	}
	if len(*jobs) == 0 {
		return job, false
	}
	job = (*jobs)[0]
	*jobs = slices.Delete(*jobs, 0, 1)
	q.wasMeshServed = job.IsInMesh
	q.ready.Notify()
	return job, true
}
