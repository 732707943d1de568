package adversary

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// field is one field of wire.Message, at any depth.
type field struct {
	protoreflect.FieldDescriptor
	role
	path string
	// ancestry leads from wire.Message to the field.
	ancestry []protoreflect.FieldDescriptor
	// children are in the order in which they are filled.
	children []*field
}

// role is the meaning of a field. Its first choice is the value that an honest member might send.
type role struct {
	choices []choice
	// phase orders the fields of one message: each may depend on those of earlier phases.
	phase int
}

// choice computes a uint64, a []byte, a [][]byte or a protoreflect.Value. For a field that holds messages it computes their count.
type choice struct {
	name    string
	compute func(b *builder) any
}

// The phases. A signature is made anew whenever a copied message is changed.
const (
	phaseEntries = iota + 1
	phaseHash
	phaseSigners
	phaseSignature
)

// The schema of wire.proto. envelopeFields are those of wire.Message outside its body.
var (
	messageTypes   []string
	envelopeFields []*field
	fieldsByPath   = map[string]*field{}
)

func init() {
	for _, f := range listFields((&wire.Message{}).ProtoReflect().Descriptor(), "", nil) {
		if f.ContainingOneof() != nil {
			messageTypes = append(messageTypes, f.path)
		} else {
			envelopeFields = append(envelopeFields, f)
		}
	}
}

func listFields(message protoreflect.MessageDescriptor, prefix string, ancestry []protoreflect.FieldDescriptor) (fields []*field) {
	for index := range message.Fields().Len() {
		descriptor := message.Fields().Get(index)
		f := &field{FieldDescriptor: descriptor, role: findRole(descriptor), path: prefix + string(descriptor.Name()),
			ancestry: append(slices.Clip(ancestry), descriptor)}
		if descriptor.Message() != nil {
			f.children = listFields(descriptor.Message(), f.path+".", f.ancestry)
		} else {
			f.choices = slices.Concat(f.choices, getCommonChoices(descriptor))
		}
		fields = append(fields, f)
		fieldsByPath[f.path] = f
	}
	slices.SortStableFunc(fields, func(a, b *field) int { return a.phase - b.phase })
	return fields
}

// findRole returns the zero role for a byte string of unknown meaning, which fails TestEveryFieldHasARole.
func findRole(descriptor protoreflect.FieldDescriptor) role {
	switch name, kind := string(descriptor.Name()), descriptor.Kind(); {
	case descriptor.Message() != nil && descriptor.IsList():
		return listRole
	case descriptor.Message() != nil:
		return messageRole
	case kind == protoreflect.BytesKind:
		return byteRoles[name]
	case name == "height":
		return heightRole
	case name == "incarnation" && descriptor.Parent().Name() == "Message":
		return incarnationRole
	case name == "kind":
		return kindRole
	case strings.HasSuffix(name, "view"):
		return viewRole
	case slices.ContainsFunc(roundSuffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) }):
		return roundRole
	case strings.HasSuffix(name, "_ms"):
		return timeRole
	case kind == protoreflect.Fixed64Kind:
		return nonceRole
	default:
		return integerRole
	}
}

// roundSuffixes end the names of the fields that hold a round number.
var roundSuffixes = []string{"tick", "round", "fence", "restart", "bound", "horizon", "incarnation"}

var byteRoles = map[string]role{
	"entry": entryRole, "entries": entriesRole, "fingerprints": fingerprintsRole, "subscriptions": subscriptionsRole,
	"hash": hashRole, "block_hash": hashRole, "incarnation_request": hashRole, "base_certificate_request": hashRole,
	"members": bitmapRole, "entry_request": bitmapRole, "state_request": bitmapRole, "held_reveals": bitmapRole,
	"absent": bitmapRole, "unawaited": subscriptionsRole, "conflicts": conflictsRole,
	"share": shareRole, "shares": sharesRole, "signers": signersRole, "signature": signatureRole,
	"committee": committeeRole, "committees": committeeRole, "committee_request": committeeHashRole, "committee_hash": committeeHashRole,
	"round": publishedRoundRole, "base": publishedRoundRole, "successor": publishedRoundRole, "transcript": transcriptRole,
	"headers": publishedRoundRole, "next_committee_hash": committeeHashRole, "handover_of": committeeHashRole,
	"lag_proof_request": committeeHashRole, "tip_hash": hashRole,
	"history_window": historyWindowRole, "jump_proof": hashRole, "proposals": hashRole, "header_hash": hashRole,
}

func (f *field) findChoice(name string) *choice {
	if index := slices.IndexFunc(f.choices, func(c choice) bool { return c.name == name }); index >= 0 {
		return &f.choices[index]
	}
	return nil
}

// getSpecificChoices returns the choices of the field's role, or else the first common one.
func (f *field) getSpecificChoices() []choice {
	return f.choices[:max(1, len(findRole(f.FieldDescriptor).choices))]
}

// listSubtree returns f and all fields below it.
func (f *field) listSubtree() []*field {
	fields := []*field{f}
	for _, child := range f.children {
		fields = append(fields, child.listSubtree()...)
	}
	return fields
}

// readValue returns the field's value in message, from the first element of each list of messages.
func (f *field) readValue(message *wire.Message) protoreflect.Value {
	value := protoreflect.ValueOfMessage(message.ProtoReflect())
	for _, descriptor := range f.ancestry {
		value = value.Message().Get(descriptor)
		if descriptor.IsList() && descriptor.Message() != nil {
			if value.List().Len() == 0 {
				return protoreflect.Value{}
			}
			value = value.List().Get(0)
		}
	}
	return value
}
