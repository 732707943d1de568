package relayer

import (
	"context"
	"errors"
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/relay/internal/contract"
)

// EncodeAncestor returns the call of submitAncestor that proves round by the oracle's latest header, to a verifier in state.
func EncodeAncestor(ctx context.Context, options client.Options, state *contract.State, round uint64) (_ []byte, err error) {
	source, err := newSource(options)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, source.Close()) }()
	latest, err := source.getLatestRound(ctx)
	if err != nil {
		return nil, err
	}
	header := contract.SignedHeader{CertifiedHeader: new(chain.NewCertifiedHeader(latest.WireRound())), Committee: latest.Committee,
		HasStoredKeys: state.HasKeysOf(latest.Header.CommitteeHash)}
	switch {
	case round == 0 || round >= header.Round:
		return nil, fmt.Errorf("round is %d, expected one before the latest round, %d", round, header.Round)
	case header.CommitteeHash != state.CommitteeHash || header.Incarnation != state.Incarnation:
		return nil, fmt.Errorf("the verifier lacks a handover or restart before round %d, which a relayer must submit first", header.Round)
	}
	ancestor, err := source.getFirstHeader(ctx, header.CertifiedHeader, round)
	if err != nil {
		return nil, err
	}
	if ancestor.Round != round {
		return nil, fmt.Errorf("round %d is not in the chain, whose next round is %d", round, ancestor.Round)
	}
	return contract.SubmitAncestor.Encode(header, &ancestor.Header, ancestor.proof)
}
