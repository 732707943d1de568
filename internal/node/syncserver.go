package node

import (
	"context"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

const (
	// minSyncPause collects the pauses of small jobs, because an idle process sleeps for at least a millisecond.
	minSyncPause = 2 * time.Millisecond
	// maxSyncPause keeps a job that was slow for another reason, such as a pause of the process, from stopping the service.
	maxSyncPause = 100 * time.Millisecond
	// Responses shrink to minSyncResponseBytes as the send queues approach syncBacklogBytes, so peers
	// that read slowly hold little memory, and cannot stop the service for others.
	syncBacklogBytes     = 4 << 20
	minSyncResponseBytes = 128 << 10
)

// serveSyncJobs answers requests for stored rounds off the protocol loop, until ctx ends.
func serveSyncJobs(ctx context.Context, jobs *syncQueue, history blocksync.History, network *p2p.Network) error {
	var pause time.Duration
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-jobs.ready:
			job, ok := jobs.takeJob()
			if !ok {
				continue
			}
			startedAt := time.Now()
			targetSize := min(job.TargetSize, chooseSyncResponseSize(network.GetBacklog(job.Peer)))
			if targetSize == 0 {
				continue
			}
			response := replica.Envelope{To: []chain.MemberKey{job.Peer}, Message: blocksync.Answer(history, job.Message, targetSize)}
			if err := sendEnvelopes(network, response); err != nil {
				return err
			}
			// Half of the core stays free for votes.
			if pause += time.Since(startedAt); pause >= minSyncPause {
				time.Sleep(min(pause, maxSyncPause))
				pause = 0
			}
		}
	}
}

// chooseSyncResponseSize returns 0, for no response, if the peer has yet to read an earlier one.
func chooseSyncResponseSize(peerBacklogBytes, groupBacklogBytes int) int {
	if peerBacklogBytes >= minSyncResponseBytes/2 {
		return 0
	}
	return min(max(syncBacklogBytes-groupBacklogBytes, minSyncResponseBytes), blocksync.ResponseSize)
}
