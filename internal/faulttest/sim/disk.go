package sim

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// disk is a node's durable state. It implements replica.History and blocksync.Prover.
type disk struct {
	committees []*chain.Committee
	// rounds[i] has height 2i + 2. Its Round is nil in a gap, which the round of a Jump follows.
	rounds    []replica.Published
	log       []*wire.Record
	isLogLost bool
	// knownHeaders supplies the hashes of the gaps, which stand for the stored proofs of the jumps.
	knownHeaders map[chain.Hash]*publishedRound
	// unsyncedCount records at the end of log do not survive a power loss.
	unsyncedCount int
	// prunedCount rounds at the start of rounds are unreadable. Their hashes and handovers stay.
	prunedCount int
}

func (d *disk) getSyncedLog() []*wire.Record { return d.log[:len(d.log)-d.unsyncedCount] }

func (d *disk) dropUnsyncedRecords() { d.log, d.unsyncedCount = d.getSyncedLog(), 0 }

func (d *disk) LatestHeight() uint64 { return 2 * uint64(len(d.rounds)) }

func (d *disk) RoundAtHeight(height uint64) (*chain.Round, error) {
	if height == 0 || height%2 == 1 || height > d.LatestHeight() || d.IsInGap(height) {
		return nil, fmt.Errorf("no round is stored at height %d", height)
	}
	return d.rounds[height/2-1].Round, nil
}

// ListUncertifiedHeights stands for the list in the store's manifest.
func (d *disk) ListUncertifiedHeights() (heights []uint64) {
	for _, published := range d.rounds {
		if round := published.Round; round != nil && !round.IsCertified() {
			heights = append(heights, round.Header.Height)
		}
	}
	return heights
}

func (d *disk) Transcript(round uint64) (*chain.Transcript, error) {
	for _, published := range d.rounds[d.prunedCount:] {
		if published.Transcript != nil && published.Round.Header.Round == round {
			return published.Transcript, nil
		}
	}
	return nil, fmt.Errorf("no transcript is stored for round %d", round)
}

func (d *disk) Committee(hash chain.Hash) (*chain.Committee, error) {
	for _, committee := range d.committees {
		if committee.Hash() == hash {
			return committee, nil
		}
	}
	return nil, fmt.Errorf("committee %s is not stored", hash)
}

func (d *disk) getLatestRound() uint64 {
	if len(d.rounds) == 0 {
		return 0
	}
	return d.rounds[len(d.rounds)-1].Round.Header.Round
}

func (d *disk) takeSnapshot() disk {
	return disk{
		committees: slices.Clone(d.committees), rounds: slices.Clone(d.rounds), log: slices.Clone(d.getSyncedLog()), isLogLost: d.isLogLost,
		knownHeaders: d.knownHeaders, prunedCount: d.prunedCount,
	}
}

// getLogStart returns the start record that counts, or nil.
func (d *disk) getLogStart() *wire.LogStart {
	for _, record := range slices.Backward(d.log) {
		if start := record.GetStart(); start != nil {
			return start
		}
	}
	return nil
}

// hasRecord reports whether the log holds a synced record of height that satisfies isMatch.
func (d *disk) hasRecord(height uint64, isMatch func(record *wire.Record) bool) bool {
	for _, record := range slices.Backward(d.getSyncedLog()) {
		if record.Height == height && isMatch(record) {
			return true
		}
	}
	return false
}

// syncAnswer is a response, with the request and the stored data that it came from.
type syncAnswer struct {
	job            blocksync.Job
	response       *wire.Message
	rounds         []replica.Published
	committeeCount int
}

// answerSyncJob reuses the previous response if it can. Encoding 1 MiB for each of many equal requests would dominate a run.
func (n *node) answerSyncJob(job blocksync.Job) *wire.Message {
	last := &n.lastAnswer
	isSameJob := proto.Equal(last.job.Message, job.Message) && last.job.TargetSize == job.TargetSize
	if !isSameJob || !slices.Equal(last.rounds, n.disk.rounds) || last.committeeCount != len(n.disk.committees) {
		response := blocksync.Answer(&n.disk, job.Message, job.TargetSize)
		*last = syncAnswer{job, response, slices.Clone(n.disk.rounds), len(n.disk.committees)}
	}
	return last.response
}
