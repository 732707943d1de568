package historysync

import (
	"context"
	"fmt"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxAnswerHandovers bounds the unverified committees of one answer.
const maxAnswerHandovers = 4

// FetchSyncResponse returns what a peer with the rounds of s up to latestRound would answer to request: the next rounds, else the next
// handovers, else a jump to latestRound. Nothing in it is verified.
func (s HTTPSource) FetchSyncResponse(
	ctx context.Context, request blocksync.GatewayRequest, latestRound uint64,
) (*wire.SyncResponse, error) {
	tip := request.Tip
	latest, err := s.fetchTarget(ctx, tip, latestRound)
	if err != nil {
		return nil, err
	}
	if latest.Header.CommitteeHash != request.CommitteeHash {
		return s.fetchSuccession(ctx, request.CommitteeHash, latest)
	}
	if request.CommitteeHash == tip.NextCommitteeHash && latest.Header.Height < tip.Height+2*verification.MinJumpRounds {
		rounds, err := s.FetchRounds(ctx, getNextPosition(tip), verification.MinJumpRounds)
		if err == nil && rounds[0].Header.CheckParent(tip) == nil {
			return s.encodeRounds(ctx, takeFirstTerm(rounds))
		}
	}

	response, err := s.encodeRounds(ctx, []*chain.Round{latest})
	if err != nil {
		return nil, err
	}
	if tip.Height > 0 && latest.Header.Height > tip.Height {
		proof, err := s.GetHistoryProof(ctx, latest.Header.HistorySize(), tip.HistorySize())
		if err == nil {
			_, err = latest.Header.VerifyAncestor(tip, *proof)
			// Only a restart explains a proof that fails. Any other one goes to the replica, which refuses it.
			if err == nil || !latest.Header.Supersedes(tip) {
				response.JumpProof = blocksync.EncodeJumpProof(proof)
			}
		}
	}
	response.IsUnprovenJump = len(response.JumpProof) == 0
	return response, nil
}

// fetchTarget returns latestRound, but for an empty store the oldest certified one: a store never fetches the rounds before its first.
func (s HTTPSource) fetchTarget(ctx context.Context, tip *chain.Header, latestRound uint64) (*chain.Round, error) {
	if tip.Height == 0 {
		oldest, err := s.FetchOldestRound(ctx)
		if err != nil || oldest.Header.Height == firstHeight || verification.NewFallbackRange(0, 0).Contains(oldest) {
			return oldest, err
		}
	}
	return fetchRound(ctx, s, Position{Round: latestRound})
}

// fetchSuccession returns the first handovers from the committee with committeeHash toward latest, and one later header.
func (s HTTPSource) fetchSuccession(ctx context.Context, committeeHash chain.Hash, latest *chain.Round) (*wire.SyncResponse, error) {
	headers, err := s.FetchHandovers(ctx, committeeHash, maxAnswerHandovers+1)
	if err != nil {
		return nil, err
	}
	headers = slices.DeleteFunc(headers, func(handover chain.CertifiedHeader) bool { return handover.Height >= latest.Header.Height })
	if count := len(headers); count > 0 && headers[count-1].NextCommitteeHash == latest.Header.CommitteeHash {
		headers = append(headers, chain.NewCertifiedHeader(latest))
	}
	if len(headers) < 2 {
		return nil, trust.NewUnverifiableError("no handovers lead from committee %s to round %d", committeeHash, latest.Header.Round)
	}
	response := new(wire.SyncResponse)
	var hashes []chain.Hash
	for _, header := range headers {
		response.Headers = append(response.Headers, (&chain.Round{Header: header.Header, Certificate: header.Certificate}).Encode())
		hashes = append(hashes, header.CommitteeHash)
	}
	return response, s.addCommittees(ctx, response, hashes[1:]...)
}

// encodeRounds returns rounds, of which only the last may hand over, with the next committee.
func (s HTTPSource) encodeRounds(ctx context.Context, rounds []*chain.Round) (*wire.SyncResponse, error) {
	response := new(wire.SyncResponse)
	for _, round := range rounds {
		response.Rounds = append(response.Rounds, &wire.SyncedRound{Round: round.Encode()})
	}
	if last := &rounds[len(rounds)-1].Header; last.IsHandover() {
		return response, s.addCommittees(ctx, response, last.NextCommitteeHash)
	}
	return response, nil
}

func (s HTTPSource) addCommittees(ctx context.Context, response *wire.SyncResponse, hashes ...chain.Hash) error {
	for _, hash := range hashes {
		committee, err := s.FetchCommittee(ctx, hash)
		if err != nil {
			return fmt.Errorf("committee %s: %w", hash, err)
		}
		response.Committees = append(response.Committees, committee.Encode())
	}
	return nil
}
