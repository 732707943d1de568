package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func TestNonMemberJobsDoNotDisplaceTheJobOfAMember(t *testing.T) {
	f := newFixture(t)
	f.start()
	f.publishRounds(1)
	nonMember, address := f.startPeer(9, f.signOwnAddress())
	f.waitForMetric("oracle_p2p_connected_outsiders 1")
	request := &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{}}}
	output := new(replica.Output)
	for range 2 * maxNonMemberSyncJobs {
		output.SyncJobs = append(output.SyncJobs, blocksync.Job{Peer: address.PublicKey, Message: request, TargetSize: 1})
	}
	output.SyncJobs = append(output.SyncJobs, blocksync.Job{Peer: peerKey, IsInMesh: true, Message: request, TargetSize: 1})
	f.machine.emit(output)
	require.Len(t, receiveFrom(t, f.peer.received).GetSyncResponse().GetRounds(), 1)
	require.Len(t, receiveFrom(t, nonMember.received).GetSyncResponse().GetRounds(), 1)
}

func TestMeshAndNonMemberJobsAlternate(t *testing.T) {
	queue := newSyncQueue()
	for index := range maxNonMemberSyncJobs {
		require.True(t, queue.putJob(blocksync.Job{Peer: chain.MemberKey{byte(index), byte(index >> 8)}}))
	}
	require.False(t, queue.putJob(blocksync.Job{Peer: chain.MemberKey{0, 0, 1}}))
	for _, key := range []chain.MemberKey{nodeKey, peerKey, nodeKey} {
		require.True(t, queue.putJob(blocksync.Job{Peer: key, IsInMesh: true}))
	}
	for _, expected := range []chain.MemberKey{nodeKey, {0}, peerKey, {1}, {2}} {
		job, _ := queue.takeJob()
		require.Equal(t, expected, job.Peer)
	}
}

func TestBackfillDoesNotReplaceTheCatchUpOfANonMember(t *testing.T) {
	newJob := func(height uint64, isRepair bool) blocksync.Job {
		request := &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{IsRepair: isRepair}}
		return blocksync.Job{Peer: peerKey, Message: &wire.Message{Height: height, Body: request}}
	}
	queue := newSyncQueue()
	for _, job := range []blocksync.Job{newJob(20, false), newJob(4, true), newJob(22, false), newJob(2, true)} {
		require.True(t, queue.putJob(job))
	}
	var heights []uint64
	for job, ok := queue.takeJob(); ok; job, ok = queue.takeJob() {
		heights = append(heights, job.Message.GetHeight())
	}
	require.Equal(t, []uint64{22, 2}, heights)
}
