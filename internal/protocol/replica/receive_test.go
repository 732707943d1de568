package replica_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/faulttest/byzantine"
	"github.com/pico-markets/oracle/internal/faulttest/sim"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

const (
	faultyMember = 3
	nonMember    = 4
)

// newInjectionConfig has sender send getMessages to all peers, offset after the sample time of round 2.
func newInjectionConfig(sender int, offset time.Duration, getMessages func() []*wire.Message) sim.Config {
	config := newLANConfig(5)
	config.Committees[0] = sim.NewCommittee(5, sim.ListNodes(0, 4))
	config.Byzantine = []int{faultyMember, nonMember}
	config.Faults = []sim.Fault{{At: 2*period + offset, Nodes: []int{sender}, Effect: sim.Inject{GetMessages: getMessages}}}
	return config
}

func TestBadMessagesAreDroppedAndCounted(t *testing.T) {
	hash, share := bytes.Repeat([]byte{1}, 32), make([]byte, 96)
	nullify := &wire.Message_Vote{Vote: &wire.Vote{Kind: uint32(chain.Nullify), View: 1, Share: share}}
	for name, test := range map[string]struct {
		sender  int
		message *wire.Message
		reason  string
	}{
		"no body": {faultyMember, &wire.Message{Height: 3}, wire.DropMalformed},
		"vote of no kind": {faultyMember, &wire.Message{Height: 3,
			Body: &wire.Message_Vote{Vote: &wire.Vote{Kind: 9, Share: share}},
		}, wire.DropMalformed},
		"short share": {faultyMember, &wire.Message{Height: 3,
			Body: &wire.Message_Vote{Vote: &wire.Vote{Kind: uint32(chain.Nullify), Share: hash}},
		}, wire.DropMalformed},
		"oversized bitmap": {faultyMember, &wire.Message{Height: 3,
			Body: &wire.Message_EntryRequest{EntryRequest: make([]byte, 100<<10)},
		}, wire.DropMalformed},
		"empty proposal": {faultyMember, &wire.Message{Height: 3,
			Body: &wire.Message_Proposal{Proposal: &wire.Proposal{View: 1}},
		}, wire.DropMalformed},
		"oversized entry": {faultyMember, &wire.Message{Height: 3,
			Body: &wire.Message_Entry{Entry: make([]byte, 100<<10)},
		}, wire.DropInvalid},
		"oversized, early": {faultyMember, &wire.Message{Height: 4,
			Body: &wire.Message_Entry{Entry: make([]byte, 100<<10)},
		}, wire.DropFuture},
		"empty entries": {faultyMember, &wire.Message{Height: 4,
			Body: &wire.Message_Block{Block: &wire.Block{Entries: make([][]byte, 4000)}},
		}, wire.DropFuture},
		"unsigned commit": {faultyMember, &wire.Message{Height: 3,
			Body: &wire.Message_Entry{Entry: (&chain.Commit{Round: 2}).Encode()},
		}, wire.DropInvalid},
		"distant view": {faultyMember, &wire.Message{Height: 3,
			Body: &wire.Message_Vote{Vote: &wire.Vote{Kind: uint32(chain.Nullify), View: 1000, Share: share}},
		}, wire.DropFuture},
		"distant height": {faultyMember, &wire.Message{Height: 1<<64 - 1, Body: nullify}, wire.DropFuture},
		"height zero":    {faultyMember, &wire.Message{Body: nullify}, wire.DropOld},
		"invalid offer": {faultyMember, &wire.Message{Height: 3,
			Body: &wire.Message_Block{Block: &wire.Block{Hash: hash, Members: []byte{15}, Entries: [][]byte{{1}}}},
		}, wire.DropInvalid},
		"no fingerprints": {faultyMember, &wire.Message{Height: 3,
			Body: &wire.Message_Frozen{Frozen: &wire.Block{Hash: hash, Members: []byte{15}}},
		}, wire.DropMalformed},
		"unrequested sync": {faultyMember, &wire.Message{Height: 3,
			Body: &wire.Message_SyncResponse{SyncResponse: &wire.SyncResponse{}},
		}, wire.DropUnsolicited},
		"forged certificate": {faultyMember, &wire.Message{Height: 3, Body: &wire.Message_Certificate{Certificate: &wire.Certificate{
			Kind: uint32(chain.Finalize), BlockHash: hash, Signature: make([]byte, 48), Signers: []byte{15}}}}, wire.DropInvalid},
		"non-member vote":        {nonMember, &wire.Message{Height: 3, Body: nullify}, wire.DropNonMember},
		"non-member vote, early": {nonMember, &wire.Message{Height: 4, Body: nullify}, wire.DropNonMember},
	} {
		t.Run(name, func(t *testing.T) {
			countDrops := func(messages ...*wire.Message) int {
				result := runScenario(t, newInjectionConfig(test.sender, -time.Second, func() []*wire.Message { return messages }))
				require.Less(t, getPriceAge(result.FindRound(2)), time.Second)
				return result.Events["drop "+test.reason]
			}
			const honestMemberCount = 3
			require.Equal(t, countDrops()+honestMemberCount, countDrops(test.message))
		})
	}
}

func TestReplayOfEveryEarlierMessageChangesNoRound(t *testing.T) {
	var log *messageLog
	config := newInjectionConfig(faultyMember, 15*time.Millisecond, func() (messages []*wire.Message) {
		for _, sent := range *log {
			messages = append(messages, sent.Message)
		}
		return messages
	})
	log = recordMessages(&config)
	result := runScenario(t, config)
	require.Positive(t, result.Events["drop "+wire.DropDuplicate])
	require.Zero(t, result.FindRound(2).SealView)
	// The sender's own reveal waits behind the replay, at the receivers' frame rate.
	require.True(t, result.FindRound(2).Round.Header.Counted.Contains(chain.Bitmap{0b0111}))
}

func TestFloodIsRateLimitedAndDelaysNoRound(t *testing.T) {
	config := newLANConfig(4)
	config.Rounds, config.Period = 2, 4*time.Second
	setByzantine(&config, []int{0}, byzantine.Flood)
	config.Plan.FloodRate = 2000
	result := runScenario(t, config)
	require.Positive(t, result.Events["drop "+wire.DropRateLimited])
	require.Less(t, getLastStoreTime(result.FindRound(2)), 2*config.Period+time.Second)
}

// FuzzReceive merges a patch into one of the messages sent so far, so that inputs carry valid
// signatures and reach past the decoders. Any panic, broken invariant or missed deadline fails.
func FuzzReceive(f *testing.F) {
	for index, patch := range []*wire.Message{
		{},
		{Height: 4},
		{Body: &wire.Message_Status{Status: &wire.Status{Tick: 1<<64 - 1, WallTimeMs: -1 << 63}}},
		{Body: &wire.Message_Entry{Entry: []byte{0, 3}}},
		{Body: &wire.Message_Frozen{Frozen: &wire.Block{Members: []byte{1}, Entries: [][]byte{{}}}}},
		{Body: &wire.Message_Proposal{Proposal: &wire.Proposal{View: 1, Block: &wire.Block{Hash: make([]byte, 32), Members: []byte{15}}}}},
		{Body: &wire.Message_Vote{Vote: &wire.Vote{View: 2}}},
		{Body: &wire.Message_Certificate{Certificate: &wire.Certificate{View: 1<<32 - 1, Signers: []byte{255}}}},
		{Body: &wire.Message_EntryRequest{EntryRequest: []byte{15}}},
		{Body: &wire.Message_BlockRequest{BlockRequest: &wire.Block{Hash: make([]byte, 32), Members: []byte{0}}}},
		{Height: 1<<64 - 1, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{WithTranscripts: true, IsRepair: true}}},
		{Body: &wire.Message_SyncResponse{SyncResponse: &wire.SyncResponse{Rounds: []*wire.SyncedRound{{}}, Committees: [][]byte{{0, 1}}}}},
		{Body: &wire.Message_CommitteeRequest{CommitteeRequest: []byte{1}}},
		{Body: &wire.Message_FenceAnswer{}},
		{Body: &wire.Message_Restart{}},
		{Body: &wire.Message_IncarnationRequest{}},
		{Body: &wire.Message_IncarnationProof{}},
		{Body: &wire.Message_BaseCertificateRequest{}},
		{Body: &wire.Message_BaseCertificate{}},
		{Body: &wire.Message_StateRequest{StateRequest: []byte{1, 2, 3}}},
	} {
		encoded, err := proto.Marshal(patch)
		require.NoError(f, err)
		for offsetMs := uint8(0); offsetMs < 70; offsetMs += 11 {
			f.Add(offsetMs, uint8(index), offsetMs%2 == 0, encoded)
		}
	}
	f.Fuzz(func(t *testing.T, offsetMs, age uint8, isMember bool, encodedPatch []byte) {
		patch := new(wire.Message)
		if proto.Unmarshal(encodedPatch, patch) != nil {
			t.Skip()
		}
		sender := nonMember
		if isMember {
			sender = faultyMember
		}
		var log *messageLog
		config := newInjectionConfig(sender, time.Duration(offsetMs)*time.Millisecond-linkDelay, func() []*wire.Message {
			message := proto.CloneOf((*log)[len(*log)-1-int(age)%len(*log)].Message)
			proto.Merge(message, patch)
			return []*wire.Message{message, patch}
		})
		log = recordMessages(&config)
		require.NotNil(t, runScenario(t, config).FindRound(2))
	})
}

func TestStatusWithOversizedSubscriptionsIsDropped(t *testing.T) {
	for size, isDropExpected := range map[int]bool{chain.MaxMembers / 8: false, chain.MaxMembers/8 + 1: true} {
		network := newLockstepNetwork(t, [lockstepMemberCount][]*wire.Record{})
		status := &wire.Status{Subscriptions: make([]byte, size)}
		network.replicas[0].Receive(network.now, network.keys[1], &wire.Message{Body: &wire.Message_Status{Status: status}})
		isDropped := slices.ContainsFunc(network.runStep()[0].Events, func(event replica.Event) bool {
			return event.Detail == wire.DropMalformed
		})
		require.Equal(t, isDropExpected, isDropped, "%d bytes", size)
	}
}

func TestSilentAndPassiveMembersAreNonVoting(t *testing.T) {
	network := newLockstepNetwork(t, [lockstepMemberCount][]*wire.Record{})
	network.isDropped = func(from int, _ *wire.Message) bool { return from == 3 }
	network.runUntilHeight(t, 3)
	passive := &wire.Message{Height: 3, Body: &wire.Message_Status{Status: &wire.Status{IsPassive: true}}}
	network.replicas[0].Receive(network.now, network.keys[1], passive)
	require.Equal(t, []int{1, 3}, slices.Collect(network.replicas[0].Status().NonVoting.All()))
}
