package replica

import (
	"io"
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/blocksync"
	"github.com/pico-markets/oracle/internal/protocol/blocksync/verification"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/signing"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Machine is the interface between a Replica and its driver, the node or the simulator.
// Inputs only record what happened; Advance acts on them. It is not safe for concurrent use.
type Machine interface {
	// Connect reports a new connection to peer, also one that replaces another.
	Connect(now Instant, peer chain.MemberKey)
	Disconnect(peer chain.MemberKey)
	// SetRoundTrip reports the measured round-trip time to a connected peer.
	SetRoundTrip(peer chain.MemberKey, roundTrip time.Duration)
	// Receive handles any message of an authenticated, connected peer. It retains message and never modifies it.
	Receive(now Instant, peer chain.MemberKey, message *wire.Message)
	// SetApprovals replaces the documents that the operator approves. The driver has verified
	// their keys. Stale and expired ones are left out of reports.
	SetApprovals(documents []*chain.Committee)
	// AcceptDataLoss is the operator's statement that the committee with committeeHash is still current. The member then
	// enters its restarts although it may have lost votes or rounds, which can drop certified rounds. It lasts for this process.
	AcceptDataLoss(committeeHash chain.Hash)
	// ReceiveGatewayAnswer handles an answer to Output.GatewayRequest.
	ReceiveGatewayAnswer(now Instant, answer *blocksync.GatewayAnswer)
	// RefundUplink reports that the transport has sent the messages of the last Output in savedSize fewer bytes than their encoding has.
	// It needs no Advance.
	RefundUplink(savedSize int)
	// Advance must follow every batch of inputs, and be called again by Output.WakeAt.
	Advance(now Instant) *Output
	Status() Status
}

// Instant is one reading of both clocks.
type Instant struct {
	// Monotonic counts from an arbitrary origin in the past, and drives all timers.
	Monotonic time.Duration
	// Wall decides when to tick and sample, and sets the fence.
	Wall time.Time
}

// History is read access to the durable round store.
type History = blocksync.History

// Config holds a replica's dependencies and its state on disk.
type Config struct {
	Genesis  *chain.Genesis
	Signer   chain.Signer
	Verifier chain.Verifier
	// Sample returns the report of pairs, from memory.
	Sample func(pairs []string) chain.Report
	// Random supplies salts and nonces, and never fails.
	Random io.Reader
	// History is read by New, once for each missing committee document, and to prove or apply a restart.
	History History
	// Log holds the records since the last reset. It is empty for a newly created log.
	Log []*wire.Record
	// IsLogLost is true if the log was missing or corrupt. The driver must leave it so until the
	// first Output with ResetLog, or another restart would take it for intact.
	IsLogLost bool
	// Checkpoint is the node's, or zero. The member votes at no height up to it, unless a restart supersedes it.
	Checkpoint signing.Checkpoint
	// CheckRetiredKeys, if not nil, returns an error for a header of a retired committee that contradicts the checkpoint.
	CheckRetiredKeys func(*chain.Header) error
	// HandoverProof is the last Output.HandoverProof of an earlier process, or nil.
	HandoverProof *wire.SyncResponse
	// GatewayCount gateways get each Output.GatewayRequest.
	GatewayCount int
	// MinJumpRounds, if at least 2, replaces verification.MinJumpRounds, so that short simulations reach a jump.
	MinJumpRounds uint64
}

// Output lists effects. The driver performs steps 1 to 4 in order, and stops the node if one of
// the writes fails.
type Output struct {
	// SendsFirst means that no message depends on a write. Step 4 may then come first. Unless ResetLog, Records may then wait for
	// the next sync, which an own commit starts in the background.
	SendsFirst bool
	// ExpectedTranscript, if not nil, is that of a block that this member's vote may decide. Storing it now can save that time in step 2.
	ExpectedTranscript *chain.Transcript
	// Committees are stored durably (step 1).
	Committees []*chain.Committee
	// PrecedingRecords are appended to the log and synced (step 1). A certificate in Rounds may hold their votes.
	PrecedingRecords []*wire.Record
	// Truncation, if not nil, is applied before Rounds (step 2).
	Truncation *Truncation
	// Rounds are stored durably after their transcripts, and then served (step 2).
	Rounds []Published
	// Certificates are the verified own ones of stored bases, which had only a restart's. They are stored after Rounds (step 2).
	Certificates []chain.CertifiedHeader
	// Records are appended to the log and synced (step 3). With ResetLog they replace it atomically.
	Records  []*wire.Record
	ResetLog bool
	// Messages are sent (step 4). The receiver of a message that is lost must be reconnected.
	Messages []Envelope
	// SyncJobs are answered with blocksync.Answer after step 2, off the protocol loop.
	SyncJobs []SyncJob
	// Evidence is verified, and new since the replica started.
	Evidence []*chain.Evidence
	// Conflicts are verified off the protocol loop, because no vote or reveal should wait for their pairings, and stored as evidence.
	Conflicts []Conflict
	// Forks are stored durably and reported. Both rounds of each have a valid certificate.
	Forks []Fork
	// HandoverProof, if not nil, shows that the committee of the tip has retired. It is stored durably, for Config.HandoverProof.
	HandoverProof *wire.SyncResponse
	// GatewayRequest, if not nil, is answered off the protocol loop, by each gateway that is not busy with an earlier one.
	GatewayRequest *blocksync.GatewayRequest
	// Mesh, if not nil, replaces the set of keys to stay connected to: the departing, current, pending and approved members.
	Mesh []chain.MemberKey
	// Events are for metrics and traces.
	Events []Event
	// WakeAt is the monotonic time of the next timer.
	WakeAt time.Duration
	// SampleAt, if not zero, is a new estimate of the monotonic time of the next Sample call.
	SampleAt time.Duration
}

// Truncation removes the rounds above Height from the chain, because a restart has dropped them.
type Truncation struct {
	Height uint64
}

// Published is a certified round, or the base of a restart. Transcript is nil if the round was synced without it.
type Published struct {
	Round      *chain.Round
	Transcript *chain.Transcript
	// Jump, if not nil, leads from the previous stored round to Round. The driver backfills the rounds in between.
	Jump *verification.Jump
}

// Fork holds a stored round and a peer's round that contradicts it.
type Fork struct {
	Own, Other *chain.Round
}

// Envelope addresses a message.
type Envelope = peers.Envelope

// SyncJob is a peer's admitted request for stored rounds.
type SyncJob = blocksync.Job

// EventKind names a protocol step or a dropped message.
type EventKind string

// The event kinds. Steps occur at both the seal height and the price height, unless stated.
const (
	// EventTickQuorum is a quorum of ticks for Round.
	EventTickQuorum EventKind = "pulse"
	// EventEntry is this member's commit or reveal.
	EventEntry EventKind = "entry"
	// EventSlowPath means that the height outlasted its grace interval, and the frozen set is announced.
	EventSlowPath EventKind = "slow_path"
	// EventFreeze has the Detail "complete", "grace", "cutoff" or "announced".
	EventFreeze       EventKind = "freeze"
	EventNotarization EventKind = "notarization"
	// EventNullification means that a view failed.
	EventNullification EventKind = "nullification"
	EventDecision      EventKind = "decision"
	// EventRestart means that this member has entered the restart with the number Round.
	EventRestart EventKind = "restart"
	// EventIncarnation means that this node has adopted the decision of that restart.
	EventIncarnation EventKind = "incarnation"
	// EventDrop has one of a few fixed reasons as Detail.
	EventDrop EventKind = "drop"
)

// Event is one observation. Round is the best estimate until the seal is final.
type Event struct {
	Kind   EventKind
	Height uint64
	Round  uint64
	Detail string
}

// State is a node's role, as the status API reports it.
type State string

// The states.
const (
	// StateSyncing has not recovered since it started, or is catching up.
	StateSyncing State = "syncing"
	// StateActive is a member, or a departing member that the new committee may still need.
	StateActive State = "active"
	// StateObserver follows the chain and has never been a member.
	StateObserver State = "observer"
	// StateRetired is a former member that holds a round certified without it.
	StateRetired State = "retired"
)

// Status is a snapshot of a replica.
type Status struct {
	State State
	// IsRecovered is true once a quorum has answered since the start, and the replica holds every round that it may have served.
	IsRecovered bool
	// IsFetching is true while rounds that a peer claims to have are being fetched.
	IsFetching bool
	// WaitReason says why this member does not vote at the height in progress, or cannot finish it. It is empty otherwise.
	WaitReason string
	Height     uint64
	View       uint32
	// Committee signs the height in progress. MemberIndex is -1 outside it.
	Committee   *chain.Committee
	MemberIndex int
	// ClockOffset is the local wall clock minus the weighted median of the members' clocks.
	ClockOffset time.Duration
	// RoundTrip bounds a round trip between timely members, with processing. Timeouts scale with it.
	RoundTrip time.Duration
	Approvals ApprovalStatus
	// NonVoting holds the members, this one included, that run but do not vote.
	NonVoting chain.Bitmap
	// IsBehind is true while an honest member is more rounds ahead than can be in progress at once.
	IsBehind bool

	// Fence is the highest stamp at which this process signs nothing. IsFenced means that it signs nothing in the round in progress.
	Fence    uint64
	IsFenced bool
	// Fenced holds the connected members, this one included, that cannot sign in the round or the restart in progress.
	Fenced chain.Bitmap
	// Incarnation is that of the round in progress. EnteredRestart is the undecided restart that this member has entered, or 0.
	Incarnation, EnteredRestart uint64
	// LostThrough is the highest stamp of a signature that a lost log may have held, or 0 once the chain has passed it.
	LostThrough uint64
	// NeedsDataLossAcceptance means that this member enters no restart until the chain continues, or AcceptDataLoss is called.
	NeedsDataLossAcceptance bool
}
