package node

import (
	"slices"
	"sync"

	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/support/wakeup"
)

// maxNonMemberSyncJobs is a catch-up, a backfill and a lag proof for each of 256 connections.
// Without it, non-members could queue jobs under any number of keys.
const maxNonMemberSyncJobs = 3 * 256

// syncQueue holds the jobs that the scheduler of the uplink has released faster than the disk serves them.
// The mesh and the non-members take turns, and no peer's job displaces another's.
type syncQueue struct {
	ready wakeup.Signal

	mutex                   sync.Mutex
	meshJobs, nonMemberJobs []blocksync.Job
	wasMeshServed           bool
}

func newSyncQueue() *syncQueue { return &syncQueue{ready: wakeup.New()} }

// putJob replaces a waiting job of the same peer, but not its catch-up with its backfill, nor either with a lag proof.
// It returns false if job is dropped.
func (q *syncQueue) putJob(job blocksync.Job) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	jobs := &q.nonMemberJobs
	if job.IsInMesh {
		jobs = &q.meshJobs
	}
	isReplaced := func(waiting blocksync.Job) bool {
		isSameTask := waiting.Message.GetSyncRequest().GetIsRepair() == job.Message.GetSyncRequest().GetIsRepair()
		isSameBody := (waiting.Message.GetSyncRequest() == nil) == (job.Message.GetSyncRequest() == nil)
		return waiting.Peer == job.Peer && isSameBody && isSameTask
	}
	switch index := slices.IndexFunc(*jobs, isReplaced); {
	case index >= 0:
		(*jobs)[index] = job
	case !job.IsInMesh && len(*jobs) == maxNonMemberSyncJobs:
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
	if len(q.meshJobs) == 0 || q.wasMeshServed && len(q.nonMemberJobs) > 0 {
		jobs = &q.nonMemberJobs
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
