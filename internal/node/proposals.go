package node

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/feed"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/proposals"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// pairProbeTimeout limits the wait for the quotes of a listing to be seen to change.
const pairProbeTimeout = 10 * time.Second

// openProposals returns a service that needs d.network only once it runs.
func (d *driver) openProposals(h *home.Home) (*proposals.Service, error) {
	listingKeys := h.Config.Proposals.ListingKeys
	if d.isStandby() {
		listingKeys = nil
	}
	return proposals.Open(proposals.Options{
		Genesis: h.Genesis, Store: d.store, Self: h.GetMemberKey(), Logger: d.logger, ListingKeys: listingKeys,
		WriteFile:             d.writeDecisionFile,
		DecisionFile:          admin.GetDecisionPath(h.Directory),
		AnnouncementDirectory: filepath.Join(h.DataDirectory, "proposals"),
		SetDocuments:          func(documents []*chain.Committee) { d.inbox.put(input{kind: inputApprovals, approvals: documents}, 0) },
		CheckPairs:            func(ctx context.Context, pairs []string) error { return d.probePairs(ctx, h.Config.Feed, pairs) },
		IsConnected:           func(peer chain.MemberKey) bool { return d.sources.findSource(peer) != nil },
		Send: func(peer chain.MemberKey, payload []byte) {
			if d.isStandby() || d.status.isDuplicate() {
				return
			}
			message := &wire.Message{Body: &wire.Message_Proposals{Proposals: payload}}
			_ = sendEnvelopes(d.network, replica.Envelope{To: []chain.MemberKey{peer}, Message: message}) // Bytes always encode.
		},
	})
}

// probePairs returns an error unless a separate feed has an estimate for each of pairs. A closed market has none.
func (d *driver) probePairs(ctx context.Context, config feed.Config, pairs []string) error {
	committee, err := d.store.Committee(d.store.LatestHeader().NextCommitteeHash)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, pairProbeTimeout)
	defer cancel()
	inspection, err := feed.Probe(ctx, config, feed.Options{Period: d.genesis.Period(), RunningFeed: d.feed}, pairs, committee.Pairs)
	if err != nil {
		// The note of a proposal is public, and a source's error can name a vendor.
		d.logger.Warn("cannot read the sources for a listing", "error", err)
		return fmt.Errorf("the sources of %d pairs could not be read", len(pairs))
	}
	isPriced := map[string]bool{}
	for _, status := range inspection.Pairs {
		isPriced[status.Pair] = status.HasEstimate()
	}
	if index := slices.IndexFunc(pairs, func(pair string) bool { return !isPriced[pair] }); index >= 0 {
		return fmt.Errorf("the sources have no price for %s", pairs[index])
	}
	return nil
}
