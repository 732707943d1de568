package sim

import (
	"fmt"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// tracef writes one line about n, or about the whole network if n is nil.
func (s *simulation) tracef(n *node, format string, arguments ...any) {
	if s.config.Trace == nil {
		return
	}
	name := "*"
	if n != nil {
		name = n.name
	}
	fmt.Fprintf(s.config.Trace, "%11.6f %4s %s\n", s.now.Seconds(), name, fmt.Sprintf(format, arguments...))
}

func (s *simulation) traceConfig() {
	c := &s.config
	if c.Trace == nil {
		return
	}
	s.tracef(nil, "seed %d, period %v, epoch of %d rounds, jitter %v, costs %+v", c.Seed, c.Period, c.EpochRounds, c.Jitter, c.Costs)
	s.tracef(nil, "committees %+v", c.Committees)
	s.tracef(nil, "twins %v, Byzantine %v with %v", c.Twins, c.Byzantine, c.Plan.Behaviors)
	for _, n := range s.nodes {
		s.tracef(n, "has clock offset %v and drift %d ppm", n.wallOffset, n.driftPPM)
	}
}

func (s *simulation) traceReceipt(n, sender *node, message *wire.Message) {
	if s.config.Trace != nil {
		s.tracef(n, "<- %s %s", sender.name, formatMessage(message))
	}
}

func formatVote(vote chain.Vote) string {
	return fmt.Sprintf("%s(view %d, %.8s)", vote.Kind, vote.View, vote.BlockHash)
}

func formatMessage(message *wire.Message) string {
	class, _ := Classify(message)
	if commit, err := chain.DecodeCommit(message.GetEntry()); err == nil {
		return fmt.Sprintf("h%d %s of member %d for round %d, %.8s", message.Height, class, commit.Member, commit.Round, commit.Digest)
	}
	if reveal, err := chain.DecodeReveal(message.GetEntry()); err == nil {
		return fmt.Sprintf("h%d %s of member %d", message.Height, class, reveal.Member)
	}
	return fmt.Sprintf("h%d %s%s", message.Height, class, formatFields(message.ProtoReflect()))
}

// formatFields lists the fields that are set, apart from the height. Long byte strings are cut to 4 bytes.
func formatFields(message protoreflect.Message) string {
	const maxBitmapBytes = 16
	var text strings.Builder
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		switch value := message.Get(field); {
		case !message.Has(field) || field.Name() == "height":
		case field.IsList():
			fmt.Fprintf(&text, " %s=[%d]", field.Name(), value.List().Len())
		case field.Message() != nil:
			fmt.Fprintf(&text, " %s{%s}", field.Name(), strings.TrimSpace(formatFields(value.Message())))
		case field.Kind() != protoreflect.BytesKind:
			fmt.Fprintf(&text, " %s=%v", field.Name(), value)
		case len(value.Bytes()) > maxBitmapBytes:
			fmt.Fprintf(&text, " %s=%.4x", field.Name(), value.Bytes())
		default:
			fmt.Fprintf(&text, " %s=%x", field.Name(), value.Bytes())
		}
	}
	return text.String()
}
