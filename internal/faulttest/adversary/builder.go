package adversary

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// builder builds one message of one rule for one recipient.
type builder struct {
	*engine
	rule                          *ruleState
	trigger                       *trigger
	sender, recipient, repetition int

	message     *wire.Message
	messageType string
	// height is the message's, or the recipient's if the chain has not reached that. tip and known belong to it.
	height uint64
	tip    *chain.Tip
	known  *heightObservations
	// field is being filled in parent, which is element elementIndex if it is in a list.
	field        *field
	parent       protoreflect.Message
	elementIndex int
}

func (b *builder) buildMessage() *wire.Message {
	message, isCopy := new(wire.Message), b.rule.Message == "" && b.trigger.message != nil
	b.messageType = b.rule.Message
	if isCopy {
		if len(b.rule.Fields) == 0 {
			return b.trigger.message
		}
		message = proto.CloneOf(b.trigger.message)
		b.messageType = b.trigger.messageType
	}
	b.message = message
	b.setHeight(b.nodes[b.recipient].height)
	for _, f := range envelopeFields {
		b.fillField(message.ProtoReflect(), f, isCopy)
	}
	b.setHeight(message.Height)
	if body := fieldsByPath[b.messageType]; body != nil {
		b.fillField(message.ProtoReflect(), body, isCopy)
	}
	return message
}

func (b *builder) setHeight(height uint64) {
	if tip := b.FindTip(height); tip != nil {
		b.height, b.tip, b.known = height, tip, b.getHeight(height)
	} else if b.tip == nil {
		b.setHeight(1)
	}
}

func (b *builder) fillField(parent protoreflect.Message, f *field, isCopy bool) {
	selected := f.findChoice(b.rule.Fields[f.path])
	if b.isReplacedInOneof(f) {
		return
	}
	if selected == nil && isCopy && f.phase != phaseSignature {
		b.fillChildren(parent, f, true)
		return
	}
	b.parent = parent
	b.field = f
	value := cmp.Or(selected, &f.choices[0]).compute(b)
	parent.Clear(f.FieldDescriptor)
	if f.Message() == nil {
		setValue(parent, f, value)
		return
	}
	for range value.(uint64) {
		if mutable := parent.Mutable(f.FieldDescriptor); f.IsList() {
			mutable.List().AppendMutable()
		}
	}
	b.fillChildren(parent, f, false)
}

// isReplacedInOneof reports whether the rule sets another field of the oneof of f, and not f itself. Filling f would clear that field.
func (b *builder) isReplacedInOneof(f *field) bool {
	oneof, isReplaced := f.ContainingOneof(), false
	if oneof == nil || len(f.ancestry) == 1 {
		return false
	}
	for path := range b.rule.Fields {
		ancestry := fieldsByPath[path].ancestry
		if slices.Contains(ancestry, f.FieldDescriptor) {
			return false
		}
		isReplaced = isReplaced || slices.ContainsFunc(ancestry, func(other protoreflect.FieldDescriptor) bool {
			return other.ContainingOneof() == oneof
		})
	}
	return isReplaced
}

func (b *builder) fillChildren(parent protoreflect.Message, f *field, isCopy bool) {
	if f.Message() == nil || !parent.Has(f.FieldDescriptor) {
		return
	}
	fillMessage := func(message protoreflect.Message) {
		for _, child := range f.children {
			b.fillField(message, child, isCopy)
		}
	}
	value := parent.Mutable(f.FieldDescriptor)
	if !f.IsList() {
		fillMessage(value.Message())
		return
	}
	for b.elementIndex = range value.List().Len() {
		fillMessage(value.List().Get(b.elementIndex).Message())
	}
	b.elementIndex = 0
}

// setValue converts the result of a choice to the type of f. A list takes a single value as its only element.
func setValue(parent protoreflect.Message, f *field, result any) {
	var values []protoreflect.Value
	switch typed := result.(type) {
	case uint64:
		values = append(values, convertInteger(f.Kind(), typed))
	case []byte:
		values = append(values, protoreflect.ValueOfBytes(typed))
	case [][]byte:
		for _, element := range typed {
			values = append(values, protoreflect.ValueOfBytes(element))
		}
	case protoreflect.Value:
		if !f.IsList() && typed.IsValid() {
			values = append(values, typed)
		}
		for index := 0; f.IsList() && typed.IsValid() && index < typed.List().Len(); index++ {
			values = append(values, typed.List().Get(index))
		}
	}
	for _, value := range values {
		if f.IsList() {
			parent.Mutable(f.FieldDescriptor).List().Append(value)
		} else {
			parent.Set(f.FieldDescriptor, value)
		}
	}
}

func convertInteger(kind protoreflect.Kind, value uint64) protoreflect.Value {
	switch kind {
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(value%2 == 1)
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind:
		return protoreflect.ValueOfUint32(uint32(value))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(int64(value))
	default:
		return protoreflect.ValueOfUint64(value)
	}
}

// getStatement returns what the vote or certificate that is being filled states.
func (b *builder) getStatement() (vote chain.Vote) {
	if statement, ok := b.parent.Interface().(interface {
		GetKind() uint32
		GetView() uint32
		GetBlockHash() []byte
	}); ok {
		vote.Kind = chain.VoteKind(statement.GetKind())
		vote.View = statement.GetView()
		copy(vote.BlockHash[:], statement.GetBlockHash())
	}
	return vote
}

// signVote returns a share that does not verify if node is honest.
func (b *builder) signVote(node int, vote chain.Vote) chain.Share {
	if !b.isFaulty[node] {
		return chain.Share{1}
	}
	scope, height := b.tip.Scope(), b.height
	if restart := b.message.GetRestart(); restart != nil {
		scope.Incarnation, height = restart.Incarnation, chain.RestartHeight
	}
	return b.GetSigner(node).SignShare(vote.Message(scope, height))
}

func (b *builder) findMember(node int) int { return b.tip.Committee.FindMember(sim.NewMemberKey(node)) }

// getColluder returns the same faulty member for all senders.
func (b *builder) getColluder() int { return append(slices.Clip(b.attack.Faulty), b.sender)[0] }

func (b *builder) getWallTimeMs() int64 { return b.tip.Genesis.GenesisTimeMs + b.Now().Milliseconds() }

func (b *builder) getPresentRound() uint64 { return uint64(b.Now() / b.attack.Period) }

func (b *builder) drawHonestNode() int { return b.honestNodes[b.rule.random.IntN(len(b.honestNodes))] }

func selectMembers(committee *chain.Committee, isSelected func(member, node int) bool) chain.Bitmap {
	members := chain.NewBitmap(len(committee.Members))
	for member := range committee.Members {
		if isSelected(member, sim.GetKeyNode(committee.Members[member].PublicKey)) {
			members.Set(member)
		}
	}
	return members
}
