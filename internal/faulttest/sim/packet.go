package sim

import (
	"time"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// Packet is one message on its way to one node.
type Packet struct {
	SentAt   time.Duration
	From, To int
	Class    Class
	// View is 0 unless the message is a nomination, a proposal, a vote or a certificate.
	View    uint32
	Message *wire.Message
}

// Class groups messages by their role in the protocol.
type Class uint8

// The classes. The zero value matches no message.
const (
	ClassStatus Class = iota + 1
	ClassCommit
	ClassReveal
	ClassFrozen
	ClassProposal
	ClassNotarize
	ClassNullify
	ClassFinalize
	ClassNotarization
	ClassNullification
	ClassFinalization
	// ClassFetch is a request for state, entries, a block or a committee, or a block or a committee.
	ClassFetch
	ClassSync
	ClassFence
	ClassNomination
	ClassMalformed
	// ClassRestart is a message of a restart other than ClassRestartFinalize, which is a finalize vote there.
	ClassRestart
	ClassRestartFinalize
	ClassClock
	// ClassClose is a close vote, ClassClosure its certificate, and ClassAbsence an absence notice.
	ClassClose
	ClassClosure
	ClassAbsence
)

var classNames = []string{"none", "status", "commit", "reveal", "frozen", "proposal", "notarize", "nullify", "finalize",
	"notarization", "nullification", "finalization", "fetch", "sync", "fence", "nomination", "malformed", "restart", "restart_finalize",
	"clock", "close", "closure", "absence"}

func (c Class) String() string { return classNames[c] }

// Classify returns the class of message, and its view or 0.
func Classify(message *wire.Message) (Class, uint32) {
	switch body := message.GetBody().(type) {
	case *wire.Message_Status:
		return ClassStatus, 0
	case *wire.Message_ClockRequest, *wire.Message_ClockAnswer:
		return ClassClock, 0
	case *wire.Message_Entry:
		if wire.IsSealHeight(message.Height) {
			return ClassCommit, 0
		}
		return ClassReveal, 0
	case *wire.Message_Frozen:
		return ClassFrozen, 0
	case *wire.Message_Proposal:
		return ClassProposal, body.Proposal.GetView()
	case *wire.Message_Absent:
		return ClassAbsence, 0
	case *wire.Message_Nomination:
		return ClassNomination, body.Nomination.GetView()
	case *wire.Message_Vote:
		return classifyKind(ClassNotarize, ClassClose, body.Vote.GetKind()), body.Vote.GetView()
	case *wire.Message_Certificate:
		return classifyKind(ClassNotarization, ClassClosure, body.Certificate.GetKind()), body.Certificate.GetView()
	case *wire.Message_SyncRequest, *wire.Message_SyncResponse:
		return ClassSync, 0
	case *wire.Message_FenceRequest, *wire.Message_FenceAnswer:
		return ClassFence, 0
	case *wire.Message_Restart:
		if vote := body.Restart.GetVote(); vote.GetKind() == uint32(chain.Finalize) {
			return ClassRestartFinalize, vote.GetView()
		}
		return ClassRestart, body.Restart.GetVote().GetView()
	case nil:
		return ClassMalformed, 0
	default:
		return ClassFetch, 0
	}
}

// classifyKind relies on the classes from first on being in the order of the vote kinds.
func classifyKind(first, closeClass Class, kind uint32) Class {
	if kind == uint32(chain.Close) {
		return closeClass
	}
	if kind < uint32(chain.Notarize) || kind > uint32(chain.Finalize) {
		return ClassMalformed
	}
	return first + Class(kind-uint32(chain.Notarize))
}

// GetType returns the name of the field of wire.proto that holds the body of message, or "".
func GetType(message *wire.Message) string {
	reflected := message.ProtoReflect()
	if field := reflected.WhichOneof(reflected.Descriptor().Oneofs().ByName("body")); field != nil {
		return string(field.Name())
	}
	return ""
}
