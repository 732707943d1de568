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
	// maxSyncJobs covers a stall of the disk, since the scheduler of the uplink paces the jobs. A dropped one is requested again.
	maxSyncJobs = 256
	// maxSyncPause keeps a job that was slow for another reason, such as a pause of the process, from stopping the service.
	maxSyncPause = 100 * time.Millisecond
	// Responses shrink to minSyncResponseBytes as the send queues approach syncBacklogBytes, so peers
	// that read slowly hold little memory, and cannot stop the service for others.
	syncBacklogBytes     = 4 << 20
	minSyncResponseBytes = 128 << 10
)

// serveSyncJobs answers requests for stored rounds off the protocol loop, until ctx ends.
func serveSyncJobs(ctx context.Context, jobs <-chan blocksync.Job, history blocksync.History, network *p2p.Network) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case job := <-jobs:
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
			time.Sleep(min(time.Since(startedAt), maxSyncPause))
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
