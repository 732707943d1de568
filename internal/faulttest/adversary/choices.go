package adversary

import (
	"cmp"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pico-markets/oracle/chain"
)

const year = 365 * 24 * time.Hour

// largeValue just fits the transport's limit on a message.
var largeValue = make([]byte, 120<<10)

func newConstant[T uint64 | []byte | [][]byte](name string, value T) choice {
	return choice{name, func(*builder) any { return value }}
}

// ownChoice is the value in the latest message of this type from the sender's replica.
var ownChoice = choice{"own", func(b *builder) any { return b.field.readValue(b.nodes[b.sender].latest[b.messageType]) }}

// getCommonChoices returns the choices that need no knowledge of a field's meaning.
func getCommonChoices(descriptor protoreflect.FieldDescriptor) []choice {
	observed := choice{"observed", func(b *builder) any {
		if recent := b.recent[b.messageType]; len(recent) > 0 {
			return b.field.readValue(recent[b.rule.random.IntN(len(recent))])
		}
		return protoreflect.Value{}
	}}
	if descriptor.Kind() != protoreflect.BytesKind {
		return []choice{observed, newConstant("zero", uint64(0)), newConstant("one", uint64(1)),
			newConstant("maximum", uint64(math.MaxUint64)),
			{"random", func(b *builder) any { return b.rule.random.Uint64() >> b.rule.random.IntN(64) }}}
	}
	return []choice{observed, newConstant("empty", []byte{}), newConstant("large", largeValue), {"corrupted", func(b *builder) any {
		value, _ := b.field.choices[0].compute(b).([]byte)
		value = slices.Clone(value)
		if len(value) == 0 || b.rule.random.IntN(4) == 0 {
			return append(value, 1)
		}
		value[b.rule.random.IntN(len(value))] ^= 1 << b.rule.random.IntN(8)
		return value
	}}}
}

// newOffsets returns choices that add constants to a base.
func newOffsets(getBase func(b *builder) uint64, names []string, offsets ...int64) (choices []choice) {
	for index, offset := range offsets {
		choices = append(choices, choice{names[index], func(b *builder) any { return getBase(b) + uint64(offset) }})
	}
	return choices
}

var (
	messageRole = role{choices: []choice{newConstant("present", uint64(1)), newConstant("absent", uint64(0))}}
	listRole    = role{choices: []choice{newConstant("one", uint64(1)), newConstant("none", uint64(0)),
		newConstant("several", uint64(16)), newConstant("many", uint64(300))}}
	nonceRole = role{choices: []choice{{"recipient", func(b *builder) any { return b.nodes[b.recipient].nonce }}}}

	incarnationRole = role{choices: newOffsets(func(b *builder) uint64 { return b.nodes[b.recipient].incarnation },
		[]string{"recipient", "next", "previous"}, 0, 1, -1)}

	heightRole = role{choices: append(newOffsets((*builder).getMatchingHeight,
		[]string{"matching", "next", "previous", "two_ahead", "two_behind", "far"}, 0, 1, -1, 2, -2, 1000),
		choice{"recipient", func(b *builder) any { return b.nodes[b.recipient].height }},
		choice{"rising", func(b *builder) any { return b.getMatchingHeight() + uint64(b.repetition) }})}

	viewRole = role{choices: append(newOffsets((*builder).getMatchingView,
		[]string{"matching", "next", "previous", "two_ahead", "two_behind", "five_ahead", "far"}, 0, 1, -1, 2, -2, 5, 1<<30),
		choice{"rising", func(b *builder) any { return b.getMatchingView() + uint64(b.repetition) }})}

	kindRole = role{choices: []choice{
		{"matching", func(b *builder) any { return uint64(cmp.Or(b.trigger.kind, uint32(chain.Notarize))) }},
		newConstant("notarize", uint64(chain.Notarize)), newConstant("nullify", uint64(chain.Nullify)),
		newConstant("finalize", uint64(chain.Finalize)), newConstant("close", uint64(chain.Close))}}

	roundRole = role{choices: slices.Concat([]choice{ownChoice},
		newOffsets((*builder).getPresentRound, []string{"present", "next", "previous", "two_ahead", "far"}, 0, 1, -1, 2, 1_000_000))}

	timeRole = role{choices: newOffsets(func(b *builder) uint64 { return uint64(b.getWallTimeMs()) },
		[]string{"present", "ahead", "behind", "year_ahead", "year_behind"},
		0, 15_000, -15_000, year.Milliseconds(), -year.Milliseconds())}

	// An integer of another meaning is a flag, a count, or a member's index, which may count from 1.
	integerRole = role{choices: slices.Concat([]choice{ownChoice,
		{"colluder", func(b *builder) any { return uint64(b.findMember(b.getColluder())) }}},
		newOffsets(func(b *builder) uint64 { return uint64(b.findMember(b.sender)) }, []string{"sender", "after_sender"}, 0, 1),
		newOffsets(func(b *builder) uint64 { return uint64(b.findMember(b.recipient)) }, []string{"recipient", "after_recipient"}, 0, 1),
		newOffsets(func(b *builder) uint64 { return uint64(len(b.tip.Committee.Members)) },
			[]string{"member_count", "after_member_count"}, 0, 1))}
)

func (b *builder) getMatchingHeight() uint64 {
	return cmp.Or(b.trigger.height, b.nodes[b.recipient].height)
}

// getMatchingView gives the votes of one list different views.
func (b *builder) getMatchingView() uint64 {
	view := b.known.views[b.recipient]
	if b.trigger.kind != 0 || b.trigger.view != 0 {
		view = b.trigger.view
	}
	return uint64(view) + uint64(b.elementIndex)
}
