package admin

import (
	"context"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/store"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

// fixture is a server on a real store, whose home is too deep for a socket address.
type fixture struct {
	*Client
	t       *testing.T
	builder *chaintest.Builder
	store   *store.Store
	stop    func()
	// checkpoint is passed to the next start. followerCount members answer.
	checkpoint    *trust.Checkpoint
	followerCount atomic.Int64

	mutex    sync.Mutex
	approved []chain.Hash
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Client: NewClient(filepath.Join(t.TempDir(), strings.Repeat("deep/", 30))), t: t, builder: chaintest.NewBuilder(4, 2, 1)}
	f.followerCount.Store(4)
	f.startWithEmptyStore()
	return f
}

func (f *fixture) getReplicaStatus(context.Context) (replica.Status, error) {
	isFollowing := map[chain.MemberKey]bool{}
	for id := range int(f.followerCount.Load()) {
		isFollowing[chaintest.NewKey(id).PublicKey()] = true
	}
	return replica.Status{Approvals: replica.ApprovalStatus{IsFollowing: isFollowing}}, nil
}

func (f *fixture) startWithEmptyStore() {
	rounds, err := store.Open(f.t.TempDir(), store.Options{Genesis: f.builder.Tip.Genesis})
	require.NoError(f.t, err)
	server, err := Open(Options{HomeDirectory: f.homeDirectory, Genesis: f.builder.Tip.Genesis, Store: rounds,
		Checkpoint: f.checkpoint, GetReplicaStatus: f.getReplicaStatus,
		FindDuplicate: func() string { return "" }, SetApprovals: func(documents []*chain.Committee) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.approved = nil
			for _, document := range documents {
				if _, err := rounds.Committee(document.Hash()); err == nil {
					f.approved = append(f.approved, document.Hash())
				}
			}
		}})
	require.NoError(f.t, err)
	ctx, cancel := context.WithCancel(f.t.Context())
	served := make(chan error)
	go func() { served <- server.Serve(ctx) }()
	f.store, f.stop = rounds, sync.OnceFunc(func() {
		cancel()
		require.NoError(f.t, <-served)
		require.NoError(f.t, rounds.Close())
	})
	f.t.Cleanup(f.stop)
}

// getApproved returns the documents that the node was last handed and found in its store.
func (f *fixture) getApproved() []chain.Hash {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.approved
}

func (f *fixture) newDocument(pairCount int, edit func(*chain.CommitteeDocument)) *chain.Committee {
	document := f.builder.NewCommittee(0, 4, chaintest.NewPairs(pairCount)).CommitteeDocument
	if edit != nil {
		edit(&document)
	}
	committee, err := chain.NewCommittee(document)
	require.NoError(f.t, err)
	return committee
}

func (f *fixture) approveAll(documents ...*chain.Committee) {
	for _, document := range documents {
		_, err := f.Approve(f.t.Context(), document)
		require.NoError(f.t, err)
	}
}

func (f *fixture) publishRound(options chaintest.Options) *Status {
	round, transcript := f.builder.Extend(options)
	require.NoError(f.t, f.store.Append(round))
	require.NoError(f.t, f.store.PutTranscript(transcript))
	status, err := f.GetStatus(f.t.Context())
	require.NoError(f.t, err)
	return status
}

func listStates(status *Status) (states []State) {
	for _, approval := range status.Approvals {
		states = append(states, approval.State)
	}
	return states
}

func TestApprovalsSurviveARestartWithAnEmptyStore(t *testing.T) {
	f := newFixture(t)
	first, second, third := f.newDocument(3, nil), f.newDocument(4, nil), f.newDocument(5, nil)
	f.approveAll(first, second, second, third)
	_, err := f.Revoke(t.Context(), first.Hash())
	require.NoError(t, err)
	require.Equal(t, []chain.Hash{second.Hash(), third.Hash()}, f.getApproved())
	_, err = f.Revoke(t.Context(), first.Hash())
	require.ErrorContains(t, err, "is not approved")

	f.stop()
	_, err = f.GetStatus(t.Context())
	require.ErrorContains(t, err, "is it running")
	f.approved = nil
	f.startWithEmptyStore()
	require.Equal(t, []chain.Hash{second.Hash(), third.Hash()}, f.getApproved())
	info, err := os.Stat(filepath.Join(f.homeDirectory, directoryName))
	require.NoError(t, err)
	require.Equal(t, fs.FileMode(0o700), info.Mode().Perm())
}

func TestStatusFollowsAChangeToItsActivation(t *testing.T) {
	f := newFixture(t)
	winner, expiring := f.newDocument(3, nil), f.newDocument(4, func(d *chain.CommitteeDocument) { d.ExpiryRound = 5 })
	f.approveAll(winner, expiring)
	f.followerCount.Store(2)
	absent := chain.NewBitmap(4)
	absent.Set(0)
	absent.Set(1)
	status := f.publishRound(chaintest.Options{Approve: winner, Withheld: absent})
	readiness := &Readiness{ConnectedWeight: 2, QuorumWeight: 3, MissingMembers: []string{winner.Members[2].Name, winner.Members[3].Name}}
	require.Equal(t, []Approval{{winner.Hash(), StateOpen, chain.MaxRound, new(uint64(2)), readiness},
		{expiring.Hash(), StateOpen, 5, new(uint64(0)), readiness}}, status.Approvals)
	require.Equal(t, []State{StateOpen, StateExpired}, listStates(f.publishRound(chaintest.Options{})))

	status = f.publishRound(chaintest.Options{Approve: winner})
	require.Equal(t, []State{StatePending, StateStale}, listStates(status))
	require.Equal(t, winner.Hash(), status.PendingHash)
	require.EqualValues(t, 9, status.ActivationRound)
	_, err := f.Approve(t.Context(), f.newDocument(5, nil))
	require.ErrorContains(t, err, "already pending for round 9")

	status = f.publishRound(chaintest.Options{Round: 8})
	require.Equal(t, []State{StateActive, StateStale}, listStates(status))
	require.Equal(t, winner.Hash(), status.Committee.Hash())
	require.Nil(t, status.Approvals[0].ApprovingWeight)
	_, err = f.Revoke(t.Context(), winner.Hash())
	require.ErrorContains(t, err, "is active, so its approval cannot be revoked")

	successor := f.newDocument(6, nil)
	f.approveAll(successor)
	f.publishRound(chaintest.Options{Approve: successor})
	require.Equal(t, []State{StateActivated, StateStale, StateActive}, listStates(f.publishRound(chaintest.Options{Round: 12})))
	_, err = f.Revoke(t.Context(), winner.Hash())
	require.ErrorContains(t, err, "is activated")
}

func TestReplicaWithoutDocumentsReportsNoMissingMember(t *testing.T) {
	require.Nil(t, measureReadiness(newFixture(t).newDocument(3, nil), replica.ApprovalStatus{}))
}

func TestApproveRejectsDocumentsThatMustNotActivate(t *testing.T) {
	f := newFixture(t)
	for expected, edit := range map[string]func(*chain.CommitteeDocument){
		"document is stale":    func(d *chain.CommitteeDocument) { d.PreviousHash[0]++ },
		"document has expired": func(d *chain.CommitteeDocument) { d.ExpiryRound = 4 },
		"proof_of_possession":  func(d *chain.CommitteeDocument) { d.Members[0].ProofOfPossession = d.Members[1].ProofOfPossession },
	} {
		_, err := f.Approve(t.Context(), f.newDocument(3, edit))
		require.ErrorContains(t, err, expected)
	}
	_, err := f.sendRequest(t.Context(), http.MethodPost, "/v1/approvals", []byte(`{"pears": []}`))
	require.ErrorContains(t, err, `unknown field "pears"`)
	require.Empty(t, f.getApproved())
}

func TestOnlyOpenApprovalsCountTowardTheLimit(t *testing.T) {
	f := newFixture(t)
	f.approveAll(f.newDocument(3, func(d *chain.CommitteeDocument) { d.ExpiryRound = 5 }))
	for index := 1; index < chain.MaxApprovals; index++ {
		f.approveAll(f.newDocument(3+index, nil))
	}
	last := f.newDocument(100, nil)
	_, err := f.Approve(t.Context(), last)
	require.ErrorContains(t, err, "revoke one first")
	f.publishRound(chaintest.Options{Round: 3})
	f.approveAll(last)
	require.Len(t, f.getApproved(), chain.MaxApprovals)
	require.Contains(t, f.getApproved(), last.Hash())
}

func TestTruncatedApprovalsFileNamesTheRemedy(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "admin", "approvals.json")
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(`{"format_version": 1, "docu`), 0o600))
	_, err := ReadApprovals(directory)
	require.ErrorContains(t, err, "delete "+path+", and approve the open proposals again")
}

func TestChangeBeforeTheCheckpointStaysActivated(t *testing.T) {
	f := newFixture(t)
	f.approveAll(f.newDocument(3, nil), f.newDocument(9, nil))
	f.stop()
	f.checkpoint = new(trust.Checkpoint)
	for pairCount := 3; pairCount <= 5; pairCount++ {
		document := f.newDocument(pairCount, nil)
		for f.builder.Extend(chaintest.Options{Approve: document}); f.builder.Tip.Committee.Hash() != document.Hash(); {
			f.builder.Extend(chaintest.Options{})
		}
		f.checkpoint.Terms = append(f.checkpoint.Terms, trust.Term{CommitteeHash: document.Hash()})
	}
	round, _ := f.builder.Extend(chaintest.Options{})
	f.startWithEmptyStore()
	require.NoError(t, f.store.PutCommittee(f.builder.Tip.Committee))
	require.NoError(t, f.store.StartAt(round))
	require.Equal(t, []State{StateActivated, StateStale}, listStates(f.publishRound(chaintest.Options{})))
}

func TestRevokeRemovesAnApprovalThatAFailedWriteLeftInTheFile(t *testing.T) {
	f := newFixture(t)
	document := f.newDocument(3, nil)
	file := approvalsFile{approvalsFormatVersion, []*chain.Committee{document}}
	require.NoError(t, jsonfile.Write(getApprovalsPath(f.homeDirectory), file, 0o600))
	_, err := f.Revoke(t.Context(), document.Hash())
	require.ErrorContains(t, err, "is not approved")

	f.stop()
	f.startWithEmptyStore()
	require.Empty(t, f.getApproved())
}

func TestApproveRestoresAnApprovalThatAFailedRevocationRemovedFromTheFile(t *testing.T) {
	f := newFixture(t)
	document := f.newDocument(3, nil)
	_, err := f.Approve(t.Context(), document)
	require.NoError(t, err)
	require.NoError(t, jsonfile.Write(getApprovalsPath(f.homeDirectory), approvalsFile{FormatVersion: approvalsFormatVersion}, 0o600))
	_, err = f.Approve(t.Context(), document)
	require.NoError(t, err)

	f.stop()
	f.startWithEmptyStore()
	require.Len(t, f.getApproved(), 1)
}
