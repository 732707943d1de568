package signing

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

var isLong = flag.Bool("long", false, "also search the base rule with three views")

// honestCount members are honest, and the fourth signs anything. So the votes of two honest members complete a certificate.
const honestCount = memberCount - 1

// action shows a certificate to a member, or asks it for a vote.
type action struct {
	isCertificate bool
	kind          chain.VoteKind
	view, block   int
}

// outcome is what one honest member has done until its power is cut.
type outcome struct {
	votes, certificates statements
	entry               restart.Claim
}

// restartStart is what a restart depends on: the honest entries, the notarizations, and the block that can be certified.
type restartStart struct {
	entries      [honestCount]restart.Claim
	certificates statements
	finalBlock   int
}

type explorer struct {
	*interruption
	t         *testing.T
	viewCount int
	outcomes  map[outcome]bool
	// entryBallots has a ballot of each entry in outcomes.
	entryBallots map[restart.Claim]*restart.Ballot
	checked      map[restartStart]bool
	// disks, if not nil, receives one log for each set of votes.
	disks map[statements][]*wire.Record
}

func (e *explorer) listActions() (actions []action) {
	for view := range e.viewCount {
		for _, isCertificate := range []bool{false, true} {
			actions = append(actions, action{isCertificate, chain.Nullify, view, 0})
			for block := range blockCount {
				actions = append(actions, action{isCertificate, chain.Notarize, view, block})
			}
		}
	}
	return actions
}

// exploreMember adds every outcome of a member with the frozen block. Executions with equal votes and certificates are merged.
func (e *explorer) exploreMember(frozen int) {
	type execution struct {
		actions      []action
		certificates statements
	}
	visited, actions := map[[2]statements]bool{}, e.listActions()
	require.Equal(e.t, e.hashes[frozen], e.enterAgreement(frozen).agreement.Frozen().Hash)
	for queue := []execution{{}}; len(queue) > 0; queue = queue[1:] {
		last := queue[0]
		m, isApplied := e.enterAgreement(frozen), true
		for _, a := range last.actions {
			isApplied = m.apply(a)
		}
		if !isApplied || visited[[2]statements{m.votes, last.certificates}] {
			continue
		}
		visited[[2]statements{m.votes, last.certificates}] = true
		entry := m.findEntry()
		e.outcomes[outcome{m.votes, last.certificates, entry.Claim}], e.entryBallots[entry.Claim] = true, entry
		if e.disks != nil {
			e.disks[m.votes] = m.disk
		}

		for _, a := range actions {
			next := execution{append(slices.Clip(last.actions), a), last.certificates}
			if a.isCertificate {
				next.certificates |= newStatement(a.kind, a.view, a.block)
			}
			isNewCertificate := next.certificates != last.certificates && e.isPossible(next.certificates)
			if isNewCertificate || !a.isCertificate && a.view == int(m.agreement.View()) {
				queue = append(queue, next)
			}
		}
	}
}

// isPossible reports whether certificates has one notarization per view at most.
func (e *explorer) isPossible(certificates statements) bool {
	for view := range e.viewCount {
		if notarizations := certificates >> (view * statementsPerView) & (1<<blockCount - 1); notarizations&(notarizations-1) != 0 {
			return false
		}
	}
	return true
}

// getDecisiveVotes returns the votes whose certificate decides for block.
func (e *explorer) getDecisiveVotes(block int) (votes statements) {
	if block == completeBlock && !e.isRestart {
		votes = newStatement(chain.Notarize, 0, block)
	}
	for view := range e.viewCount {
		votes |= newStatement(chain.Finalize, view, block)
	}
	return votes
}

// combineMembers checks every three outcomes whose votes allow certificates, and that need no others.
func (e *explorer) combineMembers(certificates statements) {
	relevant := certificates
	for block := range blockCount {
		relevant |= e.getDecisiveVotes(block)
	}
	distinct := map[outcome]bool{}
	for o := range e.outcomes {
		if o.certificates&^certificates == 0 {
			distinct[outcome{votes: o.votes & relevant, entry: o.entry}] = true
		}
	}

	outcomes := slices.Collect(maps.Keys(distinct))
	for index, a := range outcomes {
		for _, b := range outcomes[index:] {
			for _, c := range outcomes {
				supported := a.votes&b.votes | a.votes&c.votes | b.votes&c.votes
				if certificates&^supported != 0 {
					continue
				}
				start := restartStart{[honestCount]restart.Claim{c.entry, a.entry, b.entry}, certificates, -1}
				for block := range blockCount {
					if supported&e.getDecisiveVotes(block) != 0 {
						start.finalBlock = block
					}
				}
				e.checkRestart(start)
			}
		}
	}
}

// checkRestart checks the member with the first entry.
func (e *explorer) checkRestart(start restartStart) {
	for view := range e.viewCount {
		start.certificates &^= newStatement(chain.Nullify, view, 0)
	}
	if e.checked[start] {
		return
	}
	e.checked[start] = true
	e.checkProgress(start)
	if start.finalBlock < 0 {
		return
	}

	proofs := slices.Clone(e.baseProofs)
	for view := range e.viewCount {
		for block := range blockCount {
			if start.certificates&newStatement(chain.Notarize, view, block) != 0 {
				proofs = append(proofs, e.proveNotarization(view, block))
			}
		}
	}
	for senders := range 1 << honestCount {
		e.checkDurability(start, senders, nil)
		e.checkDurability(start, senders, proofs)
		for _, proof := range proofs {
			e.checkDurability(start, senders, []*wire.BallotProof{proof})
		}
	}
}

// newInstance returns restart 3 with the entries of the other members whose bit is set in senders, and with proofs.
func (e *explorer) newInstance(start restartStart, senders int, faultyEntry restart.Claim, proofs []*wire.BallotProof) *restart.Instance {
	instance := restart.New(restart.Config{
		Chain:       restart.Chain{Tip: &e.tip, Verifier: e.keys, GetRound: e.getRound},
		Incarnation: 3, Entry: e.entryBallots[start.entries[0]], Signer: e.keys, CanVote: func() bool { return true },
		Effects: e.startMember(nil, 0),
	})
	for index, entry := range []restart.Claim{start.entries[1], start.entries[2], faultyEntry} {
		if senders>>index&1 == 1 {
			instance.ReceiveEntry(index+1, entry)
		}
	}
	for _, proof := range proofs {
		require.NoError(e.t, instance.ReceiveProof(proof))
	}
	instance.Freeze()
	return instance
}

// checkDurability requires that the member can notarize no base but the final block, in view 0 or under any leader.
func (e *explorer) checkDurability(start restartStart, senders int, proofs []*wire.BallotProof) {
	agreement := e.newInstance(start, senders, restart.Claim{}, proofs).Agreement
	for range 2 {
		for _, round := range append(e.rounds[:], e.getRound(0)) {
			hash := round.Header.Hash()
			if hash != e.rounds[start.finalBlock].Header.Hash() && agreement.CanNotarize(chain.HashRestart(hash)) {
				e.t.Fatalf("durability: %+v allows the base %s in view %d, with the senders %b", start, hash, agreement.View(), senders)
			}
		}
		agreement.Nullify()
	}
}

// checkProgress requires that the honest entries and their proofs give the header of the highest, whatever the faulty member claims.
func (e *explorer) checkProgress(start restartStart) {
	var proofs []*wire.BallotProof
	var ballots []*restart.Ballot
	for _, entry := range start.entries {
		ballots = append(ballots, e.entryBallots[entry])
		if entry.Rank != (restart.Rank{Level: restart.LevelDecided}) {
			proofs = append(proofs, e.entryBallots[entry].Prove())
		}
	}
	agreement := e.newInstance(start, 0b111, restart.Claim{Rank: restart.Rank{Incarnation: 9}}, proofs).Agreement
	require.True(e.t, agreement.CanNotarize(restart.FindHighest(ballots).BlockHash), "progress: %+v", start)
}

// Each honest member runs the real rules, loses its power in any state, and enters a restart from its log.
func TestEveryRestartKeepsWhatCanBeCertifiedAndCanBeDecided(t *testing.T) {
	t.Parallel()
	viewCount := 2
	if *isLong {
		viewCount = 3
	}
	for _, isRestart := range []bool{false, true} {
		t.Run(fmt.Sprintf("interrupts a restart: %t", isRestart), func(t *testing.T) {
			t.Parallel()
			e := &explorer{interruption: newInterruption(isRestart), t: t, viewCount: viewCount, outcomes: map[outcome]bool{},
				entryBallots: map[restart.Claim]*restart.Ballot{}, checked: map[restartStart]bool{}}
			for frozen := range blockCount {
				e.exploreMember(frozen)
			}
			// A member can be shown any possible set of certificates.
			certificateSets := map[statements]bool{}
			for o := range e.outcomes {
				certificateSets[o.certificates] = true
			}
			for certificates := range certificateSets {
				e.combineMembers(certificates)
			}

			finalBlocks := map[int]bool{}
			for start := range e.checked {
				finalBlocks[start.finalBlock] = true
			}
			require.Len(t, finalBlocks, blockCount+1, "each block, and none, is final in some execution")
			t.Logf("%d outcomes of a member, %d sets of certificates, %d restarts", len(e.outcomes), len(certificateSets), len(e.checked))
		})
	}
}
