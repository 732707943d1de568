package proposals

import (
	"context"
	"io/fs"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const stepInterval = 100 * time.Millisecond

// Options are a service's dependencies.
type Options struct {
	Genesis *chain.Genesis
	Store   Store
	Self    chain.MemberKey
	// DecisionFile holds the operator's decisions, and AnnouncementDirectory a copy of each member's last announcement.
	DecisionFile, AnnouncementDirectory string
	// WriteFile, if not nil, replaces jsonfile.Write for DecisionFile.
	WriteFile func(path string, value any, mode fs.FileMode) error
	// ListingKeys are the keys whose listings are approved automatically.
	ListingKeys []chain.MemberKey
	// CheckPairs returns an error unless this node's sources price all of pairs.
	CheckPairs func(ctx context.Context, pairs []string) error
	// IsConnected, if not nil, reports whether a node with that key is connected, as a member or not.
	IsConnected func(chain.MemberKey) bool
	// SetDocuments receives the documents to approve in reports whenever they change. Calls do not overlap.
	SetDocuments func(documents []*chain.Committee)
	// Send passes payload to Service.Receive of a peer. It must not block.
	Send   func(peer chain.MemberKey, payload []byte)
	Logger *slog.Logger
}

// Service holds one validator's proposals. Its methods are safe for concurrent use.
type Service struct {
	options   Options
	networkID chain.Hash
	exchange  *exchange
	list      atomic.Pointer[schema.ProposalList]

	mutex     sync.Mutex
	position  position
	planner   *planner
	decisions []decision
	// announcements has the entries of the other members.
	announcements map[chain.MemberKey][]*Entry
	// documents are derived from the proposals. With fileDocuments, they make up listedDocuments and omittedDocuments.
	documents, fileDocuments, listedDocuments, omittedDocuments []*chain.Committee
	// pairChecks has the last attempt to approve each delegated listing.
	pairChecks map[chain.Hash]pairCheck
	// isOutdated is true if an input of refresh has changed.
	isOutdated bool
}

// Open restores the decisions and the announcements. The caller must hold the data directory's lock, and then call Run.
func Open(options Options) (*Service, error) {
	if options.WriteFile == nil {
		options.WriteFile = jsonfile.Write
	}
	s := &Service{options: options, networkID: options.Genesis.NetworkID(), announcements: map[chain.MemberKey][]*Entry{}}
	var err error
	if s.decisions, err = restoreDecisions(&options, s.networkID); err != nil {
		return nil, err
	}
	s.decisions = slices.DeleteFunc(s.decisions, func(d decision) bool {
		return d.IsDelegated && !slices.Contains(options.ListingKeys, d.Entry.Proposal.ListingKey)
	})
	if s.exchange, err = openExchange(&s.options); err != nil {
		return nil, err
	}
	s.list.Store(&schema.ProposalList{Proposals: []schema.Proposal{}})
	s.step(time.Now())
	return s, nil
}

// Connect schedules this node's announcement for a new connection. It does not block.
func (s *Service) Connect(peer chain.MemberKey) { s.exchange.connect(peer) }

// Disconnect does not block. The peer's announcement stays.
func (s *Service) Disconnect(peer chain.MemberKey) { s.exchange.disconnect(peer) }

// Receive takes ownership of a peer's announcement. It does not block.
func (s *Service) Receive(peer chain.MemberKey, payload []byte) { s.exchange.receive(peer, payload) }

// List returns the announced proposals that are open or pending, and those of this node. The result is shared.
func (s *Service) List() *schema.ProposalList { return s.list.Load() }

// Run follows the chain and the peers until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { s.exchange.runSaves(ctx) })
	tasks.Go(func() {
		for len(s.options.ListingKeys) > 0 && ctxtime.Sleep(ctx, stepInterval) {
			if s.approveNextListing(ctx, time.Now()) {
				ctxtime.Sleep(ctx, minPairCheckGap)
			}
		}
	})
	for ctxtime.Sleep(ctx, stepInterval) {
		s.step(time.Now())
	}
}

// step applies new rounds and announcements, and sends the announcements that are due.
func (s *Service) step(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readPosition() != nil {
		return // The node is fetching the current committee.
	}
	for peer, payload := range s.exchange.takeReceived(now) {
		entries, err := decodeAnnouncement(payload, s.networkID)
		if err != nil {
			s.options.Logger.Debug("ignored a member's proposals", "peer", peer, "error", err)
		}
		s.announcements[peer], s.isOutdated = entries, true
	}
	if s.isOutdated {
		s.refresh()
	}
	s.exchange.sendDue(now)
}

// readPosition moves s.position to the newest stored round.
func (s *Service) readPosition() error {
	header, at := s.options.Store.LatestHeader(), &s.position
	if at.lineage == nil || at.current.Hash() != header.NextCommitteeHash {
		current := s.options.Genesis.Committee
		if current.Hash() != header.NextCommitteeHash {
			var err error
			if current, err = s.options.Store.Committee(header.NextCommitteeHash); err != nil {
				return err
			}
		}
		*at, s.planner = position{genesis: s.options.Genesis, lineage: newLineage(s.options.Store, current)}, newPlanner(current)
		s.planner.isConnected = s.options.IsConnected
		for _, peer := range s.exchange.setCommittee(current) {
			delete(s.announcements, peer)
		}
	}
	if at.nextRound != header.Round+1 {
		at.nextRound, at.isExhausted, s.isOutdated = header.Round+1, false, true
	}
	// The switch of formats drops a pending committee.
	at.hasPending = !header.PendingCommitteeHash.IsZero() && header.FormatVersion != chain.Format1
	if !at.hasPending {
		at.pending = nil
	} else if at.pending == nil || at.pending.Hash() != header.PendingCommitteeHash {
		at.pending, _ = s.options.Store.Committee(header.PendingCommitteeHash) // The node may still be fetching it.
	}
	return nil
}

// refresh recomputes the announcement, the approved documents and the list.
func (s *Service) refresh() {
	s.isOutdated = false
	s.exchange.setAnnouncement(s.buildAnnouncement(s.decisions))
	tallies := s.tallyProposals()
	var candidates []candidate
	for _, t := range tallies {
		if t.state.IsActive() && t.own != nil && t.own.Entry.IsApproved {
			candidates = append(candidates, candidate{&t.own.Entry, t.approvers})
		}
	}
	s.documents = s.planner.deriveDocuments(&s.position, candidates)
	s.listDocuments()
	s.list.Store(s.buildList(tallies))
}
