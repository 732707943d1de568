package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/replica"
)

// predictStopImpact assumes that self and the members called otherNames stop. Any goroutine may call it.
func (d *driver) predictStopImpact(ctx context.Context, self chain.MemberKey, otherNames []string) (*admin.StopImpact, error) {
	signerStatus := d.describeSigner()
	if signerStatus != nil && signerStatus.Role == schema.SignerRoleStandby {
		if !signerStatus.IsActiveHealthy {
			return nil, errors.New("this node is a standby, and its signer has no healthy active node")
		}
		if len(otherNames) > 0 {
			return nil, errors.New("this node is a standby: run the command with --with on the active node")
		}
		return &admin.StopImpact{Signer: signerStatus}, nil
	}
	status, err := d.inbox.requestStatus(ctx)
	if err != nil {
		return nil, err
	}
	stopping, err := findStoppingMembers(status.Committee, self, otherNames)
	if err != nil {
		return nil, err
	}
	round := d.store.Latest()
	if round == nil {
		return nil, errors.New("the node has no round yet")
	}
	header, networkTime := &round.Header, d.options.Now().Add(-status.ClockOffset)
	switch {
	case d.genesis.IsStale(header.TimestampMs, networkTime.UnixMilli()):
		return nil, fmt.Errorf("the node's newest round, %d, is stale", header.Round)
	case !header.PendingCommitteeHash.IsZero() || header.CommitteeHash != status.Committee.Hash():
		return nil, errors.New("a committee change is in progress, and the new committee has certified no round yet")
	}
	transcript, err := d.store.Transcript(header.Round)
	if err != nil {
		return nil, fmt.Errorf("read the reveals of round %d: %w", header.Round, err)
	}

	sampledAt := time.Now().Add(time.UnixMilli(header.TimestampMs).Sub(networkTime))
	ready := findReadyMembers(&status, header.Counted, d.network.GetPeers(), sampledAt)
	impact := computeStopImpact(status.Committee, round, transcript.Reveals, ready, stopping)
	impact.Signer = signerStatus
	return impact, nil
}

func findStoppingMembers(committee *chain.Committee, self chain.MemberKey, otherNames []string) (chain.Bitmap, error) {
	stopping := chain.NewBitmap(len(committee.Members))
	if index := committee.FindMember(self); index >= 0 {
		stopping.Set(index)
	}
	for _, name := range otherNames {
		index := slices.IndexFunc(committee.Members, func(member chain.Member) bool { return member.Name == name })
		if index < 0 {
			return stopping, fmt.Errorf("the current committee has no member %q", name)
		}
		stopping.Set(index)
	}
	return stopping, nil
}

// findReadyMembers leaves out a member that has connected since sampledAt. Its counted report may be that of an
// earlier process, and a process that has just started prices fewer pairs.
func findReadyMembers(
	status *replica.Status, counted chain.Bitmap, peers map[chain.MemberKey]p2p.PeerStatus, sampledAt time.Time,
) chain.Bitmap {
	ready := chain.NewBitmap(len(status.Committee.Members))
	for index := range counted.All() {
		peer := peers[status.Committee.Members[index].PublicKey]
		if peer.IsAnswering && peer.ConnectedAt.Before(sampledAt) && !status.NonVoting.Has(index) {
			ready.Set(index)
		}
	}
	return ready
}

// computeStopImpact recomputes round from the reveals of the ready members that do not stop.
func computeStopImpact(
	committee *chain.Committee, round *chain.Round, reveals []*chain.Reveal, ready, stopping chain.Bitmap,
) *admin.StopImpact {
	impact := &admin.StopImpact{Round: round.Header.Round, SpareWeight: -int64(committee.QuorumWeight())}
	for index, member := range committee.Members {
		switch {
		case stopping.Has(index):
		case ready.Has(index):
			impact.SpareWeight += int64(member.Weight)
		default:
			impact.UnreadyMembers = append(impact.UnreadyMembers, member.Name)
		}
	}

	remaining := slices.DeleteFunc(slices.Clone(reveals), func(reveal *chain.Reveal) bool {
		return stopping.Has(reveal.Member) || !ready.Has(reveal.Member)
	})
	for pair, predicted := range chain.ComputeResults(committee, remaining) {
		switch actual := round.Results[pair]; {
		case (actual.HasBounds() || actual.IsPriced()) && !predicted.HasBounds():
			impact.LostPairs = append(impact.LostPairs, committee.Pairs[pair])
		case actual.IsPriced() && !predicted.IsPriced():
			impact.UncertainPairs = append(impact.UncertainPairs, committee.Pairs[pair])
		}
	}
	return impact
}
