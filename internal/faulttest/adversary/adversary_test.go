package adversary

import (
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

var isLong = flag.Bool("long", false, "also run the stored attacks on 120 members and 400 pairs")

func drawAttack(seed uint64, memberCount int) *Attack {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	g.drawNetwork(NetworkSize{MemberCount: memberCount})
	g.drawRules()
	return &g.Attack
}

func newHealthyAttack(faulty ...int) *Attack {
	return &Attack{Committees: sim.NewConfig(4).Committees, EpochRounds: 4, Rounds: 2, Period: 30 * time.Second,
		Topology: "wan5", Faulty: faulty}
}

func runAttack(t *testing.T, attack *Attack) *sim.Result {
	result, err := attack.Run()
	require.NoError(t, err)
	return result
}

func TestEveryFieldHasARole(t *testing.T) {
	usedNames := map[string]bool{}
	for path, f := range fieldsByPath {
		usedNames[string(f.Name())] = usedNames[string(f.Name())] || f.Kind() == protoreflect.BytesKind
		assert.NotEmpty(t, findRole(f.FieldDescriptor).choices, "add %s to byteRoles, with the values that a faulty member could try", path)
	}
	for name := range byteRoles {
		assert.True(t, usedNames[name], "wire.proto has no byte string %s", name)
	}
}

// Each choice of each field must reach an honest node, and the field must take at least two values.
func TestEveryChoiceOfEveryFieldIsSent(t *testing.T) {
	for _, messageType := range messageTypes {
		for _, f := range append(fieldsByPath[messageType].listSubtree(), envelopeFields...) {
			attack, values, choiceCount := newHealthyAttack(3), map[string]bool{}, 0
			attack.Rules = []Rule{{On: SourceOwn, Action: ActionDrop, Types: []string{messageType}, From: attack.Period + time.Second}}
			for _, choice := range f.choices {
				attack.Rules = append(attack.Rules, Rule{On: SourceTimer, From: 2*attack.Period + 100*time.Millisecond, Action: ActionSend,
					Recipients: []int{0}, Message: messageType, Fields: map[string]string{f.path: choice.name}})
			}
			config, err := attack.BuildConfig()
			require.NoError(t, err)
			config.Intercept = func(packet sim.Packet) time.Duration {
				if packet.From == 3 && packet.To == 0 && packet.SentAt > 2*attack.Period &&
					slices.Contains([]string{messageType, ""}, sim.GetType(packet.Message)) {
					choiceCount++
					values[describeValue(f, packet.Message)] = true
				}
				return 0
			}
			result, err := sim.Run(config)
			require.NoError(t, err)
			require.Nil(t, result.Violation, "%s of %s", f.path, messageType)
			require.Equal(t, len(f.choices), choiceCount, "%s of %s", f.path, messageType)
			require.Greater(t, len(values), 1, "%s of %s", f.path, messageType)
		}
	}
}

func describeValue(f *field, message *wire.Message) string {
	switch value := f.readValue(message); {
	case !value.IsValid():
		return "none"
	case f.Message() != nil:
		return map[bool]string{true: "present"}[value.Message().IsValid()]
	case f.IsList():
		return string(rune(value.List().Len()))
	default:
		return value.String()
	}
}

func TestGeneratorDrawsEveryChoice(t *testing.T) {
	g, drawn := &generator{Rand: rand.New(rand.NewPCG(1, 0)), Attack: *newHealthyAttack(3)}, map[[2]string]bool{}
	// Each field of the schema makes every choice rarer, so the draws end with the last choice.
	const maxDrawCount = 4_000_000
	drawCount := 0
	for _, path := range slices.Sorted(maps.Keys(fieldsByPath)) {
		for _, choice := range fieldsByPath[path].choices {
			for ; !drawn[[2]string{path, choice.name}] && drawCount < maxDrawCount; drawCount++ {
				for path, name := range g.drawRule().Fields {
					drawn[[2]string{path, name}] = true
				}
			}
			assert.True(t, drawn[[2]string{path, choice.name}], "%s = %s", path, choice.name)
		}
	}
}

// The first choices must give valid messages, or the search would exercise only the decoders.
func TestForgedMessagesCanReplaceAReplica(t *testing.T) {
	attack := newHealthyAttack(3)
	attack.Faults = []Fault{{At: time.Second, Nodes: []int{2}, Crash: &sim.Crash{}}}
	attack.Rules = []Rule{
		{On: SourceOwn, Action: ActionReplace, Types: []string{"entry"}, Heights: "seal",
			Fields: map[string]string{"entry": "lowest_price"}},
		{On: SourceOwn, Action: ActionDrop, Types: []string{"vote", "certificate", "frozen", "proposal"}},
		{On: SourceHonest, Action: ActionSend, Types: []string{"vote"}, Message: "vote"},
	}
	config, err := attack.BuildConfig()
	require.NoError(t, err)
	// Two of four nodes are faulty, so the honest two need every forged commit, reveal and vote.
	config.Liveness = sim.LivenessNone
	result, err := sim.Run(config)
	require.NoError(t, err)
	require.Nil(t, result.Violation)
	// The lowest price is one of three, which leaves the estimate without a lower bound.
	require.NotEqual(t, chain.NoPrice, result.FindRound(1).Round.Results[0].Estimate)
	require.True(t, result.FindRound(1).Round.Header.Counted.Has(3))
}

func TestSearchFindsNoViolation(t *testing.T) {
	search := Search{WorkerCount: 1, RunCount: 100, Report: func(finding Finding) error {
		t.Errorf("%v; save this and run `oracle-sim replay FILE --trace`:\n%s", finding.Violation, finding.Attack.Encode())
		return finding.Violation
	}}
	summary, err := search.Run(t.Context())
	require.NoError(t, err)
	require.Greater(t, summary.CheckedRoundCount, 2*search.RunCount)
}

// Each file in testdata is an attack that the search found, and that once succeeded.
func TestStoredAttacksFail(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		attack, err := ReadAttack(path)
		require.NoError(t, err)
		if attack.getNodeCount() >= 120 && attack.Committees[0].PairCount >= 400 && !*isLong {
			t.Logf("%s needs -long", path)
			continue
		}
		assert.Nil(t, runAttack(t, attack).Violation, path)
	}
}

// In slow-late-proposals.json the union view decides every height, so this attack takes the rules of one that reaches a faulty leader.
func TestLateProposalsOfAFaultyLeaderViolateNoInvariant(t *testing.T) {
	attack, err := ReadAttack("testdata/slow-false-proposals.json")
	require.NoError(t, err)
	index := slices.IndexFunc(attack.Rules, func(rule Rule) bool { return slices.Contains(rule.Types, "proposal") })
	attack.Rules[index].Fields, attack.Rules[index].Delay = nil, 301*time.Millisecond

	// The seed draws the leaders, and an honest previous leader leads every later round.
	proposalCount := 0
	for attack.Seed = 0; proposalCount == 0; attack.Seed++ {
		require.Less(t, attack.Seed, uint64(30), "no faulty member leads")
		config, err := attack.BuildConfig()
		require.NoError(t, err)
		config.Intercept = func(packet sim.Packet) time.Duration {
			if packet.Message.GetProposal() != nil && slices.Contains(attack.Faulty, packet.From) {
				proposalCount++
			}
			return 0
		}
		result, err := sim.Run(config)
		require.NoError(t, err)
		require.Nil(t, result.Violation)
	}
}

func TestAttackReplaysFromItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "attack.json")
	for seed := range uint64(20) {
		attack := drawAttack(seed, 4)
		require.NoError(t, os.WriteFile(path, attack.Encode(), 0o600))
		stored, err := ReadAttack(path)
		require.NoError(t, err)
		require.Equal(t, runAttack(t, attack).Digest, runAttack(t, stored).Digest, "seed %d", seed)
	}
}

func TestOutdatedAttackIsAnError(t *testing.T) {
	for expected, rule := range map[string]Rule{
		`no message body "ticket"`:        {On: SourceTimer, Action: ActionSend, Message: "ticket"},
		`field "vote.view" with choice "`: {On: SourceOwn, Action: ActionSend, Fields: map[string]string{"vote.view": "last"}},
		`action "lie"`:                    {On: SourceOwn, Action: "lie"},
	} {
		attack := newHealthyAttack(3)
		attack.Rules = []Rule{rule}
		_, err := attack.Run()
		require.ErrorContains(t, err, expected)
	}
}

func TestShrinkingKeepsOnlyTheCause(t *testing.T) {
	attack := newHealthyAttack(3)
	attack.RoundTrip, attack.Faults = "zero", []Fault{{At: time.Second, Duration: time.Second, Nodes: []int{0}, Pause: &sim.Pause{}}}
	attack.Rules = []Rule{
		{On: SourceTimer, From: time.Second, Action: ActionSend, Message: "status"},
		{On: SourceOwn, Action: ActionReplace, Types: []string{"entry"}, Heights: "seal", Delay: time.Millisecond,
			Fields: map[string]string{"entry": "published_round", "height": "matching"}},
	}
	shrunk := shrinkAttack(attack, listSimplifications, func(simpler *Attack) bool {
		return runAttack(t, simpler).Events["drop "+wire.DropInvalid] > 0
	})
	require.Equal(t, "replace entry", shrunk.Summarize())
	require.Equal(t, map[string]string{"entry": "published_round"}, shrunk.Rules[0].Fields)
	require.Zero(t, shrunk.Rules[0].Delay)
	require.Empty(t, shrunk.RoundTrip)
}

func BenchmarkAttacks(b *testing.B) {
	for seed := uint64(0); b.Loop(); seed++ {
		_, err := drawAttack(seed, 0).Run()
		require.NoError(b, err)
	}
}

// runTactic returns the events of the honest members under count draws of a tactic.
func runTactic(t *testing.T, selected tactic, count uint64) map[string]int {
	events := map[string]int{}
	for seed := range count {
		g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
		g.drawNetwork(NetworkSize{MemberCount: 7})
		g.drawPlainNetwork()
		g.Rules = selected.drawRules(g)

		result := runAttack(t, &g.Attack)
		require.Nil(t, result.Violation, "%s", g.Encode())
		for name, eventCount := range result.Events {
			events[name] += eventCount
		}
	}
	return events
}

func TestTacticsReachTheHonestMembers(t *testing.T) {
	for expectedEvent, drawRules := range map[string]func(*generator) []Rule{
		"nullification": (*generator).drawSplitAnnouncements,
		"drop invalid":  (*generator).drawInvalidShares,
	} {
		require.Positive(t, runTactic(t, tactic{drawRules: drawRules}, 20)[expectedEvent], expectedEvent)
	}
}

// Node 2 is down and node 3 sends no vote, so only a certificate from the adversary can complete a quorum.
func TestAssembledCertificatesAreAccepted(t *testing.T) {
	attack := newHealthyAttack(3)
	attack.Faults = []Fault{{At: time.Second, Nodes: []int{2}, Crash: &sim.Crash{}}}
	attack.Rules = []Rule{{On: SourceOwn, Action: ActionDrop, Types: []string{"vote", "certificate", "sync_response"}}}
	isPublished := func() bool {
		config, err := attack.BuildConfig()
		require.NoError(t, err)
		config.Liveness = sim.LivenessNone
		result, err := sim.Run(config)
		require.NoError(t, err)
		return result.FindRound(1) != nil && len(result.FindRound(1).StoredAt) == 2
	}
	require.False(t, isPublished())

	attack.Rules = append(attack.Rules, Rule{On: SourceQuorum, Action: ActionSend, Message: "certificate",
		Fields: map[string]string{"certificate.block_hash": "most_voted"}})
	require.True(t, isPublished())
}

func TestSendersTakeTheViewsInTurn(t *testing.T) {
	rule := ruleState{Rule: &Rule{SendersPerView: 2}, senders: []int{9, 8, 7, 6, 5}}
	for view, expected := range [][]int{{9, 8}, {7, 6}, {5}, {9, 8}} {
		senders := slices.DeleteFunc(slices.Clone(rule.senders), func(node int) bool { return !rule.isSenderOfView(node, uint32(view)) })
		require.Equal(t, expected, senders, "view %d", view)
	}
}
