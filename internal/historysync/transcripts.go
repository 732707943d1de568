package historysync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxTranscriptAttempts spans about two minutes of RunWithRetries. Each scrub reports a transcript again that no source had.
const maxTranscriptAttempts = 13

// transcriptSource is a Source that can send single transcripts.
type transcriptSource interface {
	// fetchTranscript returns the unverified transcript of header, which committee has signed.
	fetchTranscript(ctx context.Context, header *chain.Header, committee *chain.Committee) (*chain.Transcript, error)
}

func (p *PeerSource) fetchTranscript(ctx context.Context, header *chain.Header, _ *chain.Committee) (*chain.Transcript, error) {
	response, err := p.sendRequest(ctx, header.Height, &wire.SyncRequest{IsProbe: true, WithTranscripts: true})
	if err != nil {
		return nil, err
	}
	if len(response.GetRounds()) == 0 || len(response.GetRounds()[0].GetTranscript()) == 0 {
		return nil, errPeerLacksData
	}
	transcript, err := chain.DecodeTranscript(response.GetRounds()[0].GetTranscript())
	return transcript, trust.MarkUnverifiable(err)
}

func (s HTTPSource) fetchTranscript(ctx context.Context, header *chain.Header, committee *chain.Committee) (*chain.Transcript, error) {
	_, transcript, err := s.GetRoundWithTranscript(ctx, apiclient.FormatRangePath(header.Round, 1)+"&transcripts=true", committee)
	if transcript == nil {
		return nil, cmp.Or(err, trust.ErrPruned)
	}
	return transcript, err
}

// newTranscriptRepair returns a validator's task that replaces damaged transcripts. A gateway has its own, which also fetches
// those that it never held. The task's calls must not overlap.
func (s *Syncer) newTranscriptRepair() func(context.Context) error {
	attemptCounts := map[uint64]int{}
	var ranking Ranking[Source]
	return func(ctx context.Context) (failures error) {
		for _, height := range s.store.TakeDamagedTranscripts() {
			if _, isOpen := attemptCounts[height]; !isOpen {
				attemptCounts[height] = 0
			}
		}
		for _, height := range slices.Sorted(maps.Keys(attemptCounts)) {
			err := s.repairTranscript(ctx, &ranking, height)
			if attemptCounts[height]++; err == nil || attemptCounts[height] == maxTranscriptAttempts {
				delete(attemptCounts, height)
			}
			if err != nil && failures == nil {
				failures = fmt.Errorf("the transcript at height %d stays damaged: %w", height, err)
			}
		}
		return failures
	}
}

// repairTranscript does nothing if a truncation or the retention has removed the round at height, or its transcript is intact again.
func (s *Syncer) repairTranscript(ctx context.Context, ranking *Ranking[Source], height uint64) error {
	if height > s.store.LatestHeight() || height < s.store.FirstHeight() {
		return nil
	}
	round, err := s.store.HeaderAtHeight(height)
	if err != nil || round.Header.Round < s.store.FirstRetainedRound() || s.store.HasTranscript(round.Header.Round) {
		return err
	}
	header := &round.Header
	committee, err := s.store.Committee(header.CommitteeHash)
	if err != nil {
		return err
	}
	return ranking.FetchFromAny(ctx, s.options.ListSources(), func(ctx context.Context, source Source) (int, error) {
		sender, isSupported := source.(transcriptSource)
		if !isSupported {
			return 0, errors.ErrUnsupported
		}
		transcript, err := sender.fetchTranscript(ctx, header, committee)
		if err != nil {
			return 0, err
		}
		if err := transcript.Verify(header, committee); err != nil {
			return 0, trust.MarkUnverifiable(err)
		}
		return 1, s.store.PutTranscript(transcript)
	})
}
