package node

import (
	"context"
	"fmt"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/p2p"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/store/ingest"
)

const bootstrapRetryInterval = 200 * time.Millisecond

// bootstrapStore fetches what the replica cannot start without: the checkpoint's round for an empty store, so that
// it never trusts an earlier committee, or the lost committees of the newest round. It returns nil if ctx ends first.
// It sets peerConfig.DuplicateReports, because a refusal holds for the process and not only for one p2p.Network.
func (d *driver) bootstrapStore(ctx context.Context, h *home.Home, peerConfig *p2p.Config) (err error) {
	if err := d.storeApprovedCommittees(h); err != nil {
		return err
	}
	trusted := d.store.LatestHeader()
	if trusted.Height == 0 && d.checkpoint != nil && d.checkpoint.Header.Height > 0 {
		trusted = &d.checkpoint.Header
	} else if d.store.CheckLatestCommittees() == nil {
		return nil
	}

	listener, err := net.Listen("tcp", h.Config.Peer.Listen)
	if err != nil {
		return fmt.Errorf("peer.listen: %w", err)
	}
	defer listener.Close()
	fetcher := newRoundFetcher(trusted)
	peerConfig.Listener, peerConfig.Handler = listener, fetcher
	network, err := p2p.Start(*peerConfig)
	if err != nil {
		return err
	}
	defer func() {
		network.Close()
		peerConfig.DuplicateReports = network.GetDuplicateReports()
	}()
	mesh := network.ListKnownPeers()
	for _, member := range h.Genesis.Committee.Members {
		mesh = append(mesh, member.PublicKey)
	}
	network.SetMesh(mesh)
	return d.fetchTrustedRound(ctx, network, fetcher)
}

func (d *driver) fetchTrustedRound(ctx context.Context, network *p2p.Network, fetcher *roundFetcher) error {
	progress := rate.Sometimes{Interval: progressInterval}
	for {
		progress.Do(func() { d.logBootstrapProgress(network, fetcher) })
		if err := sendEnvelopes(network, fetcher.newRequest(network.ListConnectedMembers(), time.Now())); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case result := <-fetcher.results:
			return d.storeTrustedRound(result.round, result.committees)
		case <-time.After(bootstrapRetryInterval):
		}
	}
}

func (d *driver) logBootstrapProgress(network *p2p.Network, fetcher *roundFetcher) {
	d.logger.Info("fetching the checkpoint's round or lost committees from the known members and peer.seeds",
		fetcher.getLogAttributes()...)
	if reason := explainRefusals(network.GetDuplicateReports()); reason != "" {
		d.logger.Error(reason)
	}
}

// verifyCheckpointRound checks the first round of response, and returns its store.ListCommitteeHashes documents.
func verifyCheckpointRound(trusted *chain.Header, response *verification.Response) (committees []*chain.Committee, err error) {
	round := response.Rounds[0]
	if round.Header.Hash() != trusted.Hash() {
		return nil, fmt.Errorf("round at height %d has hash %s, the checkpoint has %s", trusted.Height, round.Header.Hash(), trusted.Hash())
	}
	for _, hash := range store.ListCommitteeHashes(trusted) {
		committee := response.FindCommittee(hash)
		if committee == nil {
			return nil, fmt.Errorf("the response lacks committee %s", hash)
		}
		committees = append(committees, committee)
	}
	return committees, round.Verify(trusted.NetworkID, committees[0])
}

func (d *driver) storeTrustedRound(round *chain.Round, committees []*chain.Committee) error {
	for _, committee := range committees {
		if err := d.store.PutCommittee(committee); err != nil {
			return err
		}
	}
	if d.store.LatestHeight() > 0 {
		return nil
	}
	return d.store.StartAt(round)
}

// storeApprovedCommittees supplies the committee that a backup lacks if it overlapped a handover. No peer may have that document.
func (d *driver) storeApprovedCommittees(h *home.Home) error {
	documents, err := admin.ReadApprovals(h.Directory)
	if err != nil {
		return err
	}
	return ingest.StoreCommittees(d.store, documents)
}
