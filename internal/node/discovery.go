package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/internal/historysync"
	"github.com/pico-markets/oracle/internal/home"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	handoverProofFileName = "handover-proof.bin"
	// gatewayStatusTimeout lets a second attempt start within the replica's wait for the gateways.
	gatewayStatusTimeout = 2 * time.Second
	// recentMembersLifetime is how late a former member's expiry is noticed.
	recentMembersLifetime = time.Hour
)

// discovery connects the replica with the nodes outside the mesh that can know later rounds than an old disk.
type discovery struct {
	proofPath string
	gateways  []gateway

	// recentMembers are those of the unexpired committees up to that with committeeHash. Only needsFormerPeer uses these fields.
	recentMembers map[chain.MemberKey]bool
	committeeHash chain.Hash
	listedAt      time.Time
}

type gateway struct {
	source historysync.HTTPSource
	// requests holds the newest one that the gateway has not started.
	requests chan blocksync.GatewayRequest
}

// configureDiscovery creates the clients of the gateways, and sets the fields of config that belong to the discovery.
func (d *driver) configureDiscovery(h *home.Home, config *replica.Config) error {
	d.discovery = discovery{proofPath: filepath.Join(h.DataDirectory, handoverProofFileName)}
	for _, url := range h.Config.Peer.Gateways {
		client, err := apiclient.New(url, apiclient.Options{})
		if err != nil {
			return err
		}
		d.discovery.gateways = append(d.discovery.gateways,
			gateway{historysync.HTTPSource{Client: client}, make(chan blocksync.GatewayRequest, 1)})
	}
	config.GatewayCount = len(d.discovery.gateways)

	proof := new(wire.SyncResponse)
	encoded, err := os.ReadFile(d.discovery.proofPath)
	if err == nil {
		err = proto.Unmarshal(encoded, proof)
	}
	if err == nil {
		config.HandoverProof = proof
	} else if !errors.Is(err, fs.ErrNotExist) {
		d.logger.Warn("ignoring the saved proof of a handover", "file", d.discovery.proofPath, "error", err)
	}
	return nil
}

// performDiscovery performs the parts of output that belong to the discovery. No vote depends on them.
func (d *driver) performDiscovery(output *replica.Output) {
	if output.HandoverProof != nil {
		d.logger.Warn("another node has proven a later handover, so this member enters no restart of its committee",
			"latest_round", d.store.LatestHeader().Round)
		encoded, err := proto.Marshal(output.HandoverProof)
		if err == nil {
			err = renameio.WriteFile(d.discovery.proofPath, encoded, 0o600)
		}
		if err != nil {
			d.logger.Error("cannot save the proof of a handover", "file", d.discovery.proofPath, "error", err)
		}
	}
	if output.GatewayRequest == nil {
		return
	}
	for _, g := range d.discovery.gateways {
		select {
		case <-g.requests:
		default:
		}
		g.requests <- *output.GatewayRequest
	}
}

// askGateways answers the replica's requests until ctx ends. Each gateway has its own goroutine, so that a hung one delays no other.
func (d *driver) askGateways(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for index, g := range d.discovery.gateways {
		tasks.Go(func() {
			defer g.source.CloseIdleConnections()
			warning := rate.Sometimes{Interval: waitLogInterval}
			for {
				select {
				case <-ctx.Done():
					return
				case request := <-g.requests:
					if err := d.askGateway(ctx, index, request); err != nil && ctx.Err() == nil {
						warning.Do(func() {
							d.logger.Warn("cannot ask a gateway for later rounds", "gateway", g.source.Name(), "error", err)
						})
					}
				}
			}
		})
	}
}

// askGateway reports the gateway's latest round first, so that the replica waits for the download.
func (d *driver) askGateway(ctx context.Context, index int, request blocksync.GatewayRequest) error {
	source := d.discovery.gateways[index].source
	statusCtx, cancel := context.WithTimeout(ctx, gatewayStatusTimeout)
	defer cancel()
	status, err := source.FetchStatus(statusCtx, d.genesis.NetworkID())
	if err != nil {
		return err
	}
	answer := blocksync.GatewayAnswer{GatewayRequest: request, GatewayIndex: index, LatestRound: status.LatestRound}
	d.inbox.put(input{kind: inputGatewayAnswer, gatewayAnswer: new(answer)}, 0)
	if status.LatestRound <= request.Tip.Round {
		return nil
	}
	// No jump passes the checkpoint, whose round the node must compare.
	targetRound := status.LatestRound
	if trusted := &d.root.Checkpoint.Header; trusted.Round > request.Tip.Round && trusted.Height > request.Tip.Height {
		targetRound = min(targetRound, trusted.Round)
	}
	if answer.Response, err = source.FetchSyncResponse(ctx, request, targetRound); err == nil {
		d.inbox.put(input{kind: inputGatewayAnswer, gatewayAnswer: &answer}, 0)
	}
	return err
}

// listHistorySources returns the connected members, and then the gateways, which may alone hold the rounds that a jump has skipped.
func (d *driver) listHistorySources() []historysync.Source {
	sources := d.sources.listMembers()
	for _, g := range d.discovery.gateways {
		sources = append(sources, g.source)
	}
	return sources
}

// needsFormerPeer implements p2p.Config.NeedsFormerPeer. A fenced node may have an old disk, and asks everyone. Any other
// node informs the members that can start from one, which an expired committee rules out.
func (d *driver) needsFormerPeer(key chain.MemberKey) bool {
	if status := d.status.get(); status.IsFenced || !status.IsRecovered {
		return true
	}
	state, committeeHash := &d.discovery, d.store.LatestHeader().NextCommitteeHash
	if committeeHash != state.committeeHash || time.Since(state.listedAt) >= recentMembersLifetime {
		state.recentMembers, state.committeeHash, state.listedAt = d.listRecentMembers(committeeHash), committeeHash, time.Now()
	}
	return state.recentMembers == nil || state.recentMembers[key]
}

// listRecentMembers returns the members from the oldest unexpired committee to that with hash, or nil if the store lacks one of those.
func (d *driver) listRecentMembers(hash chain.Hash) map[chain.MemberKey]bool {
	if unknown, err := d.store.FindCommitteeWithoutHandover(); unknown != nil || err != nil {
		return nil
	}
	members := map[chain.MemberKey]bool{}
	for oldestHash := d.store.FindOldestUnexpiredCommittee(); ; {
		committee, err := d.store.Committee(hash)
		if err != nil {
			return nil
		}
		for _, member := range committee.Members {
			members[member.PublicKey] = true
		}
		if hash == oldestHash {
			return members
		}
		hash = committee.PreviousHash
	}
}
