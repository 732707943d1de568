package replica_test

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

const lockstepMemberCount = 4

// lockstepNetwork runs replicas with real keys from given logs, which the simulator cannot do. Each message takes one step of linkDelay.
type lockstepNetwork struct {
	genesis  *chain.Genesis
	keys     []chain.MemberKey
	replicas []*replica.Replica
	now      replica.Instant
	// inFlight is indexed by sender.
	inFlight [lockstepMemberCount][]replica.Envelope
	// isDropped may be nil.
	isDropped func(from int, message *wire.Message) bool
}

// emptyHistory is a round store without rounds.
type emptyHistory struct{}

var errNotStored = errors.New("not stored")

func (emptyHistory) LatestHeight() uint64                           { return 0 }
func (emptyHistory) RoundAtHeight(uint64) (*chain.Round, error)     { return nil, errNotStored }
func (emptyHistory) Transcript(uint64) (*chain.Transcript, error)   { return nil, errNotStored }
func (emptyHistory) Committee(chain.Hash) (*chain.Committee, error) { return nil, errNotStored }

// newLockstepNetwork starts and connects all members just before round 1 is ticked.
func newLockstepNetwork(t *testing.T, logs [lockstepMemberCount][]*wire.Record) *lockstepNetwork {
	n := &lockstepNetwork{genesis: chaintest.NewBuilder(lockstepMemberCount, 1, 1000).Tip.Genesis}
	n.genesis.PeriodMs = 30_000
	n.now = replica.Instant{Monotonic: time.Second, Wall: time.UnixMilli(n.genesis.SampleTimeMs(1)).Add(-350 * time.Millisecond)}

	for member, log := range logs {
		key := chaintest.NewKey(member)
		machine, err := replica.New(replica.Config{
			Genesis: n.genesis, Signer: key, Verifier: chain.StandardVerifier{}, Random: rand.Reader, History: emptyHistory{}, Log: log,
			Sample: func([]string) chain.Report { return chain.NewExactReport([]chain.Price{chain.MinPrice}) },
		}, n.now)
		require.NoError(t, err)
		n.keys = append(n.keys, key.PublicKey())
		n.replicas = append(n.replicas, machine)
	}

	for _, machine := range n.replicas {
		for _, key := range n.keys {
			machine.Connect(n.now, key)
			machine.SetRoundTrip(key, 2*linkDelay)
		}
	}
	return n
}

// runStep delivers the messages of the previous step, and returns each member's output.
func (n *lockstepNetwork) runStep() (outputs [lockstepMemberCount]*replica.Output) {
	n.now = replica.Instant{Monotonic: n.now.Monotonic + linkDelay, Wall: n.now.Wall.Add(linkDelay)}
	for from, envelopes := range n.inFlight {
		for _, envelope := range envelopes {
			if n.isDropped != nil && n.isDropped(from, envelope.Message) {
				continue
			}
			for _, key := range envelope.To {
				n.replicas[n.genesis.Committee.FindMember(key)].Receive(n.now, n.keys[from], envelope.Message)
			}
		}
	}

	for member, machine := range n.replicas {
		outputs[member] = machine.Advance(n.now)
		n.inFlight[member] = outputs[member].Messages
	}
	return outputs
}
