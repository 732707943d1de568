package api

import (
	"cmp"
	_ "embed" // For openapi.yaml.
	"net/http"
	"sync"
	"time"

	"go.yaml.in/yaml/v3"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

var probeBody = []byte(`{"status":"ok"}`)

// The values of Status.State.
const (
	StateSyncing  = "syncing"
	StateActive   = "active"
	StateObserver = "observer"
	StateRetired  = "retired"
)

// Status is the state of the node that runs a Server.
type Status struct {
	State string
	// IsRecovered is true once the node has caught up since its start. Until then, latest values
	// are marked stale, or refused if RefusesLatest.
	IsRecovered, RefusesLatest bool
	// WaitReason says why a member does not vote, or why a gateway gets no rounds.
	WaitReason string
	// ClockOffset is the local wall clock minus the members' median. It is 0 at a gateway.
	ClockOffset time.Duration
	// Restarts is zero at a gateway, whose incarnation is that of its newest round.
	Restarts schema.RestartStatus
	// Signer is nil without a separate signer.
	Signer *schema.SignerStatus
}

// Description holds what only the node that runs a Server knows about itself and its peers.
type Description struct {
	Release string
	// ProtocolVersion is that of the peer protocol, and 0 at a gateway.
	ProtocolVersion uint16
	// PublicKey is zero at a gateway.
	PublicKey chain.MemberKey
	// Peers is nil if the connections are unknown. Otherwise, a member without an entry is disconnected.
	Peers map[chain.MemberKey]Peer
	// PeersAge is the time since a validator reported the Peers that a gateway relays.
	PeersAge time.Duration
}

// Peer is a node's view of one member.
type Peer struct {
	// IsConnected is true if the member has answered recently.
	IsConnected bool
	// LastAnswerMs is 0 if the member has not answered since the node started.
	LastAnswerMs int64
	Release      string
	// RefusedVersion is the peer protocol of a member that is refused for it.
	RefusedVersion uint16
}

// serveStatus runs on a worker, because its cost grows with the committee.
func (s *Server) serveStatus(w http.ResponseWriter, r *request) error {
	var body []byte
	err := s.workers.RunStep(r.Context(), func() error {
		status, err := s.buildStatus()
		body = encodeJSON(status)
		return err
	})
	if err == nil {
		writeBody(w, contentJSON, cacheNever, body)
	}
	return err
}

func (s *Server) buildStatus() (*schema.Status, error) {
	status, latest, genesis, nowMs := s.options.Status(), s.store.LatestHeader(), s.options.Genesis, s.options.Now().UnixMilli()
	committee, err := s.store.Committee(latest.NextCommitteeHash)
	if err != nil {
		return nil, err
	}
	signers, err := s.store.Committee(cmp.Or(latest.CommitteeHash, latest.NextCommitteeHash))
	if err != nil {
		return nil, err
	}
	description := s.options.Describe()
	body := schema.Status{
		State: status.State, LatestRound: latest.Round, LatestTimestampMs: latest.TimestampMs,
		Stale:       !status.IsRecovered || s.isStaleNow(latest, nowMs),
		TotalWeight: committee.TotalWeight(), ClockOffsetMs: status.ClockOffset.Milliseconds(),
		TimeMs: nowMs, CommitteeHash: committee.Hash(), NetworkID: s.networkID, NetworkName: genesis.NetworkName,
		GenesisTimeMs: genesis.GenesisTimeMs, PeriodMs: genesis.PeriodMs, MaxClockSkewMs: genesis.MaxClockSkewMs,
		Role: schema.RoleGateway, Release: description.Release, ProtocolVersion: description.ProtocolVersion,
		WaitReason: status.WaitReason, QuorumWeight: committee.QuorumWeight(), Signer: status.Signer,
	}
	if description.PublicKey != (chain.MemberKey{}) {
		body.Role = schema.RoleValidator
		body.PublicKey = description.PublicKey
	}
	if index := signers.FindMember(description.PublicKey); index >= 0 && latest.Round > 0 {
		body.Counted = new(latest.Counted.Has(index))
	}
	describeMembers(&body, &description, committee, func(key chain.MemberKey) bool {
		index := signers.FindMember(key)
		return index >= 0 && latest.Counted.Has(index)
	})
	if incomingRound := s.store.GetIncomingRound(); incomingRound > latest.Round {
		body.UnwrittenRound = incomingRound
	}
	body.IsWritingCommittee = new(s.store.IsWritingCommittee())
	body.RestartStatus, body.LastOrphanRound = status.Restarts, s.store.GetLastOrphanRound()
	body.Incarnation = max(body.Incarnation, latest.Incarnation)
	if s.options.ListProposals != nil {
		body.ProposalCount = s.options.ListProposals().ProposalCount
	}
	body.HasUnreadableRounds = s.store.HasUnreadableTail()
	body.HasDamagedRounds = s.store.HasDamagedRounds()
	if forks := s.store.Forks(); len(forks) > 0 {
		body.ForkRound, body.Stale = forks[0].GetRound(), true
	}
	return &body, nil
}

// describeMembers derives the weights from the same peers as the list, so that they always agree.
func describeMembers(body *schema.Status, description *Description, committee *chain.Committee, isCounted func(chain.MemberKey) bool) {
	body.Members, body.MissingMembers = make([]schema.MemberStatus, len(committee.Members)), []string{}
	connectedWeight := committee.TotalWeight()
	for index, member := range committee.Members {
		peer := description.Peers[member.PublicKey]
		entry := schema.MemberStatus{Name: member.Name, Weight: member.Weight, LastAnswerMs: peer.LastAnswerMs, Release: peer.Release,
			RefusedVersion: peer.RefusedVersion, Counted: isCounted(member.PublicKey)}
		switch {
		case member.PublicKey == description.PublicKey:
			entry.Connection, entry.Release, body.MemberName = schema.ConnectionSelf, description.Release, member.Name
		case description.Peers == nil:
			entry.Connection = schema.ConnectionUnknown
		case peer.IsConnected:
			entry.Connection = schema.ConnectionConnected
		default:
			entry.Connection = schema.ConnectionDisconnected
			body.MissingMembers = append(body.MissingMembers, member.Name)
			connectedWeight -= member.Weight
		}
		body.Members[index] = entry
	}
	if description.Peers != nil {
		body.ConnectedWeight = connectedWeight
		body.ConnectionsAgeMs = description.PeersAge.Milliseconds()
		body.NeededWeight = committee.QuorumWeight() - min(connectedWeight, committee.QuorumWeight())
	}
}

func serveHealth(w http.ResponseWriter, _ *request) error {
	writeBody(w, contentJSON, cacheNever, probeBody)
	return nil
}

func (s *Server) serveReadiness(w http.ResponseWriter, r *request) error {
	round, age, err := s.getLatestRound(0)
	if err != nil {
		return err
	}
	if age == stale {
		return newError(http.StatusServiceUnavailable, schema.CodeStale, "round %d is stale", round.Header.Round)
	}
	return serveHealth(w, r)
}

//go:embed openapi.yaml
var openAPISource []byte

var getOpenAPIBody = sync.OnceValues(func() ([]byte, error) {
	var document map[string]any
	if err := yaml.Unmarshal(openAPISource, &document); err != nil {
		return nil, err
	}
	return encodeJSON(document), nil
})

func serveOpenAPI(w http.ResponseWriter, _ *request) error {
	body, err := getOpenAPIBody()
	if err == nil {
		writeBody(w, contentJSON, cacheRevalidate, body)
	}
	return err
}
