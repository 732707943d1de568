package p2p

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"

	"golang.org/x/time/rate"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/timer"
)

// MaxReplyBytes limits a message that the receiver asked for with Message.ExpectsLargeReply.
const MaxReplyBytes = 6 << 20

// frameCostBytes is charged per frame against the non-members' shared read rate, so that it bounds the number of
// frames too: a small frame costs about as much CPU as this many bytes.
const frameCostBytes = 8 << 10

// peerLimits apply to one connection.
type peerLimits struct {
	// An unsolicited message is a reveal of up to 115 KiB, or a proposal with a commit per member.
	messageBytes, messageBytesPerMember int
	// readRate and readBurst are in bytes.
	readRate, frameRate                   rate.Limit
	forwardedReadRate, forwardedFrameRate rate.Limit
	readBurst, frameBurst                 int
	// queueBytes and queueLength bound the send queue.
	queueBytes, queueLength int
}

type limits struct {
	// member applies to peers in the mesh, non-member to all others.
	member, nonMember peerLimits
	nonMemberCount    int
	// These bound the queued messages that have one recipient, which are those that a peer can draw.
	allMembersQueueBytes, allNonMembersQueueBytes int
	// jointReportBytes bounds the reports that Send writes together with its urgent messages.
	jointReportBytes int
	// largeReplyCount bounds the non-members that are sending more than their messageBytes.
	largeReplyCount int
	// allMembersReplyBytes bounds the unfinished messages of members that exceed their messageBytes.
	allMembersReplyBytes int
	// allNonMembersReadRate is shared, with a burst of one second.
	allNonMembersReadRate int
	// handshakeCount bounds unfinished inbound handshakes, in addition to one per peer in the mesh.
	// With nonMemberCount it must leave the store a part of the 512 files that the API does not use.
	handshakeCount   int
	handshakeTimeout time.Duration
	// writeTimeout is the time in which a peer must accept batchBytes. It exceeds the pauses that the protocol tolerates.
	writeTimeout time.Duration
	// floodTimeout is how long a member can stay at its frame rate. Closing its connection then discards
	// a backlog that would delay its messages for minutes after the flood.
	floodTimeout time.Duration
	// monitorInterval is the resolution at which idle peers and pauses of this process are found.
	monitorInterval time.Duration
	// idleTimeout is how long a member can be silent before it is pinged. It exceeds the period, so a
	// network that publishes rounds sends no pings.
	idleTimeout time.Duration
	// answerTimeout is the time in which a running peer answers a ping.
	answerTimeout time.Duration
	// proofBurst is the number of pings that can correct a round trip before proofInterval applies.
	proofBurst int
}

var defaultLimits = limits{
	jointReportBytes: timer.MaxJointRevealBytes,
	member: peerLimits{messageBytes: 128 << 10, messageBytesPerMember: 128, readRate: 512 << 10, readBurst: 4 << 20,
		frameRate: 48, frameBurst: 128, queueBytes: 16 << 20, queueLength: 4 * chain.MaxMembers},
	nonMember: peerLimits{messageBytes: 128 << 10, readRate: 1 << 20, readBurst: 2 << 20, frameRate: 128, frameBurst: 256,
		queueBytes: 8 << 20, queueLength: 1024},
	nonMemberCount:          256,
	allMembersQueueBytes:    12 << 20,
	allNonMembersQueueBytes: 12 << 20,
	largeReplyCount:         4,
	allMembersReplyBytes:    8 << 20,
	allNonMembersReadRate:   16 << 20,
	handshakeCount:          128,
	handshakeTimeout:        20 * time.Second,
	writeTimeout:            20 * time.Second,
	floodTimeout:            3 * time.Second,
	monitorInterval:         2 * time.Second,
	idleTimeout:             time.Second,
	answerTimeout:           2 * time.Second,
	proofBurst:              3,
}

// A member's rates grow by these amounts per round. An honest one sends about 12 frames of its own, and a
// reveal of up to 115 KiB. The amounts for forwarded messages, times the square root of the mesh size, are lower bounds.
const (
	forwardedFramesPerRound = 8
	forwardedBytesPerRound  = 64 << 10
	framesPerRound          = 24
	bytesPerRound           = 128 << 10
)

// Below minSteadyPeriod, failing views can queue rounds, and an honest member then sends backlogFramesPerRound more.
const (
	minSteadyPeriod       = 500 * time.Millisecond
	backlogFramesPerRound = 12
)

func newLimits(period time.Duration) limits {
	scaled := defaultLimits
	scaled.idleTimeout += period
	scaled.member.frameRate += rate.Limit(framesPerRound / period.Seconds())
	if period < minSteadyPeriod {
		scaled.member.frameRate += rate.Limit(backlogFramesPerRound / period.Seconds())
	}
	scaled.member.readRate += rate.Limit(bytesPerRound / period.Seconds())
	scaled.member.forwardedFrameRate = rate.Limit(forwardedFramesPerRound / period.Seconds())
	scaled.member.forwardedReadRate = rate.Limit(forwardedBytesPerRound / period.Seconds())
	return scaled
}

// failure is a counted reason for refusing or closing a connection.
type failure int

const (
	failureHandshake failure = iota
	failureMismatch
	failureAdmission
	failureMalformed
	failureOversized
	failureQueueOverflow
	failureWriteTimeout
	failureFlood
	failureDuplicate
	failureCount
)

var failureNames = [failureCount]string{"handshake", "mismatch", "admission", "malformed", "oversized", "queue_overflow", "write_timeout",
	"flood", "duplicate_key"}

var errSuperseded = errors.New("a newer connection to the peer exists")

func (f failure) Error() string { return failureNames[f] }

func (f failure) wrap(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", f, fmt.Errorf(format, arguments...))
}

// reportFailure counts and logs why a connection ended. Warnings are rate-limited, because any host can cause them.
func (n *Network) reportFailure(peer chain.MemberKey, address net.Addr, err error) {
	level := slog.LevelDebug
	if reason, isFailure := errors.AsType[failure](err); isFailure && n.ctx.Err() == nil {
		n.counters.failures[reason].Add(1)
		if n.admission.warnings[reason].Allow() {
			level = slog.LevelWarn
		}
	}
	n.config.Logger.Log(n.ctx, level, "peer connection closed", "peer", peer, "address", address, "error", err)
}
