package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// syncServer answers requests for stored rounds off the protocol loop. Members and outsiders have
// separate queues and workers, so outsiders cannot delay a member's catch-up.
type syncServer struct {
	members, outsiders syncQueue
	// mesh belongs to the protocol loop.
	mesh []chain.MemberKey
}

// syncQueue holds at most one job per peer and purpose.
type syncQueue struct {
	// idleFactor is the pause after a job, in multiples of its duration. It keeps the CPU for votes.
	idleFactor time.Duration
	ready      chan struct{}

	mutex sync.Mutex
	jobs  []replica.SyncJob
}

// maxSyncJobs bounds a queue against outsiders that change keys. A dropped request times out and is repeated.
const maxSyncJobs = 2 * chain.MaxMembers

// maxSyncPause keeps a job that was slow for another reason, such as a pause of the process, from stopping the service.
const maxSyncPause = 100 * time.Millisecond

// Responses shrink to minSyncResponseBytes as the send queues approach syncBacklogBytes, so peers
// that read slowly hold little memory, and cannot stop the service for others.
const (
	syncBacklogBytes     = 4 << 20
	minSyncResponseBytes = 128 << 10
)

func newSyncServer() *syncServer {
	return &syncServer{
		members:   syncQueue{idleFactor: 1, ready: make(chan struct{}, 1)},
		outsiders: syncQueue{idleFactor: 4, ready: make(chan struct{}, 1)},
	}
}

func (s *syncServer) setMesh(mesh []chain.MemberKey) { s.mesh = mesh }

// enqueue replaces the peer's waiting job, because a peer awaits only its newest request.
func (s *syncServer) enqueue(job replica.SyncJob) {
	q := &s.outsiders
	if slices.Contains(s.mesh, job.Peer) {
		q = &s.members
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	index := slices.IndexFunc(q.jobs, func(queued replica.SyncJob) bool {
		return queued.Peer == job.Peer && queued.Message.GetSyncRequest().GetIsRepair() == job.Message.GetSyncRequest().GetIsRepair()
	})
	if index >= 0 {
		q.jobs[index] = job
	} else if len(q.jobs) < maxSyncJobs {
		q.jobs = append(q.jobs, job)
	}
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

func (q *syncQueue) pop() (job replica.SyncJob, ok bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.jobs) == 0 {
		return job, false
	}
	job = q.jobs[0]
	q.jobs = slices.Delete(q.jobs, 0, 1)
	return job, true
}

// serve answers jobs until ctx ends.
func (q *syncQueue) serve(ctx context.Context, history replica.History, network *p2p.Network) error {
	for ctx.Err() == nil {
		job, ok := q.pop()
		if !ok {
			select {
			case <-ctx.Done():
			case <-q.ready:
			}
			continue
		}
		targetSize := chooseSyncResponseSize(network.GetBacklog(job.Peer))
		if targetSize == 0 {
			continue
		}
		startedAt := time.Now()
		response := replica.Envelope{To: []chain.MemberKey{job.Peer}, Message: blocksync.Answer(history, job.Message, targetSize)}
		if err := sendEnvelopes(network, response); err != nil {
			return err
		}
		time.Sleep(min(q.idleFactor*time.Since(startedAt), maxSyncPause))
	}
	return nil
}

// chooseSyncResponseSize returns 0, for no response, if the peer has yet to read an earlier one.
func chooseSyncResponseSize(peerBacklogBytes, groupBacklogBytes int) int {
	if peerBacklogBytes >= minSyncResponseBytes/2 {
		return 0
	}
	return min(max(syncBacklogBytes-groupBacklogBytes, minSyncResponseBytes), blocksync.ResponseSize)
}
