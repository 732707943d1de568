package contract_test

import (
	"errors"
	"math/big"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/evm"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
	"github.com/pico-markets/oracle/internal/testsupport/knownbug"
	"github.com/pico-markets/oracle/relay/internal/contract"
	"github.com/pico-markets/oracle/relay/internal/evmtest"
)

// addRestart restarts the chain from its tip, and returns the first round after that.
func (f *fixture) addRestart(incarnation uint64) *chain.Round {
	f.builder.Restart(incarnation)
	return f.addRound(chaintest.Options{})
}

func TestRestartIsFollowed(t *testing.T) {
	for name, roundCount := range map[string]int{"the tip is the base": 0, "rounds lie between the tip and the base": 5} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4, 8)
			tip := f.addPricedRound("100")
			require.NoError(t, f.submitUpdate(tip))
			orphan := f.clone(t).addRound(chaintest.Options{Round: 19})
			for range roundCount {
				f.addRound(chaintest.Options{})
			}
			first := f.addRestart(20)
			f.addRestart(30)
			latest := f.addPricedRound("101")
			requireRevert(t, "WrongIncarnation", f.submitUpdate(latest))
			requireRevert(t, "WrongAncestor", f.send(f.encodeHistory(latest, first)))
			requireRevert(t, "WrongAncestor", f.send(f.encodeHistory(latest, f.rounds[0])))

			require.NoError(t, f.send(f.encodeHistory(latest, tip)))
			require.NoError(t, f.submitUpdate(latest))
			f.requirePrice("101")
			requireRevert(t, "WrongIncarnation", f.submitUpdate(orphan, "T4-USD"))
			requireRevert(t, "NotFork", f.submitFork(orphan, latest, nil))
			requireRevert(t, "WrongIncarnation", f.send(f.encodeHistory(first, tip)))
		})
	}
}

func TestTruncationVoidsTheStoredResultsAndTheVerifierContinues(t *testing.T) {
	for name, submit := range map[string]func(*fixture, *chain.Round) error{
		"stored round": func(f *fixture, round *chain.Round) error { return f.submitUpdate(round) },
		"round that a consumer has proven": func(f *fixture, round *chain.Round) error {
			return f.send(encodeProvePriceAfter(f.encodeUpdate(round), round.Header.TimestampMs, noLimits))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 4, 1)
			orphan := f.clone(t).addPricedRound("100")
			require.NoError(t, submit(f, orphan))
			require.NoError(t, f.send(contract.Verifier.EncodeCall("pinTip")))
			first := f.addRestart(10)
			single := f.clone(t)
			require.NoError(t, single.send(f.encodeHistory(first, first)))
			single.requireVoid()

			// A second restart, whose base is above the lost round, must not hide the first.
			latest := f.addRestart(20)
			requireRevert(t, "WrongAncestor", f.send(f.encodeHistory(latest, latest)))
			requireRevert(t, "WrongAncestor", f.send(f.encodeHistory(latest, orphan)))
			require.NoError(t, f.send(f.encodeHistory(latest, first)))
			f.requireVoid()

			requireRevert(t, "NotFork", f.send(f.encodeAncestry(contract.ChallengeTip, latest, first)))
			_ = f.submitUpdate(orphan) // It reverts unless it would change nothing.
			f.requireVoid()
			require.NoError(t, f.submitUpdate(f.addPricedRound("101")))
			f.requirePrice("101")
		})
	}
}

// requireVoid checks that the verifier is active, and serves no result of BTC-USD.
func (f *fixture) requireVoid() {
	require.Equal(f.t, contract.Active, f.readState().Status)
	requireRevert(f.t, "NoPrice", f.send(encodeGetPrice(0, noLimits)))
	require.Zero(f.t, f.readStoredPrice(0).Time.Sign())
}

func TestOrphanThatAnUncertifiedBaseReplacesDoesNotStopTheVerifier(t *testing.T) {
	f := newFixture(t, 4, 1)
	require.NoError(t, f.submitUpdate(f.clone(t).addPricedRound("100")))
	base := f.addPricedRound("200")
	require.NoError(t, f.send(f.encodeHistory(f.addRestart(10), base)))
	f.requireVoid()
}

func TestOrphansOfAHandoverBaseStopTheVerifierInNoOrder(t *testing.T) {
	base := newFixture(t, 4, 1)
	next := base.newSuccessor(10)
	for tip := &base.builder.Tip; tip.PendingCommitteeHash().IsZero() || tip.MinRound()+1 < tip.Header.ActivationRound; {
		base.addRound(chaintest.Options{Approve: next})
	}
	lost := base.clone(t)
	orphan := lost.addRound(chaintest.Options{IsHandoverRefused: true})
	laterOrphan := lost.addRound(chaintest.Options{IsHandoverRefused: true})
	handover, tip := base.addHandover(next), base.builder.Tip
	handover.Certificate, base.builder.Tip = base.builder.Restart(20), tip
	first := base.addPricedRound("101")

	for _, accepted := range []*chain.Round{orphan, laterOrphan} {
		f := base.clone(t)
		require.NoError(t, f.submitUpdate(accepted))
		require.NoError(t, f.send(contract.Verifier.EncodeCall("pinTip")))
		require.NoError(t, f.submitHandover(handover))
		f.requireVoid()
		requireRevert(t, "NotFork", f.send(f.encodeAncestry(contract.ChallengeTip, first, first)))
		requireRevert(t, "NotFork", f.send(f.encodeAncestry(contract.ChallengeTip, first, handover)))
		_ = f.send(encodeUncheckedUpdate(t, handover, f.getCommittee(handover)))
		f.requireVoid()
	}

	f := base.clone(t)
	require.NoError(t, f.send(f.encodeHistory(handover, f.rounds[0])))
	requireRevert(t, "NotFinal", f.send(encodeUncheckedUpdate(t, handover, f.getCommittee(handover))))
	requireRevert(t, "NotFork", f.submitUpdate(orphan))
	requireRevert(t, "NotFork", f.send(lost.encodeHistory(laterOrphan, orphan)))
	require.NoError(t, f.submitHandover(handover))
	requireRevert(t, "NotFinal", f.send(encodeUncheckedUpdate(t, handover, f.getCommittee(handover))))
	require.NoError(t, f.submitUpdate(first))
	f.requirePrice("101")
}

func TestStaleRestartVoidsTheResultsAndTheProofsOfDroppedRounds(t *testing.T) {
	f := newFixture(t, 4, 1)
	lost := f.clone(t)
	orphan, tip := lost.addPricedRound("100"), lost.addPricedRound("101")
	require.NoError(t, f.submitUpdate(tip))
	require.NoError(t, f.send(lost.encodeAncestry(contract.SubmitAncestor, tip, orphan)))
	first := f.addRestart(10)
	f.Time += 61
	require.NoError(t, f.send(f.encodeHistory(first, first)))
	f.requireVoid()
	requireRevert(t, "StaleUpdate", f.send(f.encodeHistory(first, first)))

	require.NoError(t, f.send(f.encodeHistory(f.addRound(chaintest.Options{Round: 80}), first)))
	requireRevert(t, "UnknownRound", f.send(encodeProvePriceAfter(f.encodeUpdate(orphan), orphan.Header.TimestampMs, noLimits)))
}

func TestDroppedHandoverIsAFork(t *testing.T) {
	f := newFixture(t, 4, 1)
	require.NoError(t, f.submitUpdate(f.clone(t).addHandover(f.newSuccessor(10))))
	first := f.addRestart(20)
	require.NoError(t, f.send(f.encodeHistory(first, first)))
	f.requireStopped(contract.Forked)
}

func TestRestartWithoutTheAncestorVoidsTheResultsAfterItsTransaction(t *testing.T) {
	f := newFixture(t, 4, 1)
	require.NoError(t, f.submitUpdate(f.addPricedRound("100")))
	encodeRestart := func(round *chain.Round) []byte {
		return must(contract.SubmitHistory.Encode(f.getSignedHeader(round), nil, nil))
	}
	requireRevert(t, "InvalidHeader", f.send(encodeRestart(f.addRound(chaintest.Options{}))))
	f.addRestart(10)
	latest := f.addPricedRound("101")
	single := f.clone(t)
	require.NoError(t, single.send(encodeRestart(latest)))
	single.requireVoid()

	read := batchCall{f.verifier, encodeGetPrice(0, defaultLimits)}
	outcomes := f.runBatch(t, read, batchCall{f.verifier, encodeRestart(latest)},
		batchCall{f.verifier, f.encodeUpdate(latest).Calldata}, read)
	require.Equal(t, outcomes[0], outcomes[3], "one transaction sees one price")
	f.requirePrice("101")
}

func TestRestartProvesAHandoverButNoPrice(t *testing.T) {
	f := newFixture(t, 4, 1)
	base := f.addPricedRound("100")
	base.Certificate = f.builder.Restart(3)
	requireRevert(t, "NotFinal", f.send(encodeUncheckedUpdate(t, base, f.getCommittee(base))))
	requireRevert(t, "NotFinal", f.send(f.encodeHistory(base, f.rounds[0])))

	handover := f.addHandover(f.newSuccessor(10))
	tip := f.builder.Tip
	handover.Certificate = f.builder.Restart(20)
	f.builder.Tip = tip
	requireRevert(t, "WrongIncarnation", f.submitHandover(handover))
	require.NoError(t, f.send(f.encodeHistory(handover, f.rounds[0])))
	requireRevert(t, "NotFinal", f.send(encodeUncheckedUpdate(t, handover, f.getCommittee(handover))))
	require.NoError(t, f.submitHandover(handover))
	require.NoError(t, f.submitUpdate(f.addPricedRound("101")))
	f.requirePrice("101")
}

func TestProvePriceAfterRefusesTimesThatARestartMayHaveDropped(t *testing.T) {
	f := newFixture(t, 4, 1)
	first := f.addRestart(10)
	second, later := f.addRound(chaintest.Options{}), f.addRound(chaintest.Options{Round: 30})
	require.NoError(t, f.send(f.encodeHistory(first, f.rounds[0])))
	requireRevert(t, "UnknownRound", f.send(encodeProvePriceAfter(f.encodeUpdate(first), genesisTimeMs+1500, noLimits)))
	requireRevert(t, "UnknownRound", f.send(encodeProvePriceAfter(f.encodeUpdate(first), genesisTimeMs+10_000, noLimits)))
	require.NoError(t, f.send(encodeProvePriceAfter(f.encodeUpdate(second), genesisTimeMs+10_001, noLimits)))
	require.NoError(t, f.send(encodeProvePriceAfter(f.encodeUpdate(later), genesisTimeMs+25_001, noLimits)))
}

// newBranches returns two fixtures whose rounds differ from round 2 on.
func newBranches(t *testing.T) (a, b *fixture) {
	a = newFixture(t, 4, 8)
	b = a.clone(t)
	a.addPricedRound("100")
	b.addPricedRound("200")
	return a, b
}

func TestForkEvidenceStopsTheVerifier(t *testing.T) {
	addRounds := func(f *fixture, numbers ...uint64) (round *chain.Round) {
		for _, number := range numbers {
			round = f.addRound(chaintest.Options{Round: number})
		}
		return round
	}
	for name, submit := range map[string]func(a, b *fixture) error{
		"one round":       func(a, b *fixture) error { return a.submitFork(a.rounds[1], b.rounds[1], nil) },
		"one height":      func(a, b *fixture) error { return a.submitFork(addRounds(a, 3), addRounds(b, 4), nil) },
		"another parent":  func(a, b *fixture) error { return a.submitFork(a.rounds[1], addRounds(b, 3), nil) },
		"a skipped round": func(a, b *fixture) error { return a.submitFork(addRounds(a, 6), addRounds(b, 3, 4, 7), nil) },
		"a round after the handover": func(a, b *fixture) error {
			return a.submitFork(a.addHandover(a.newSuccessor(10)), addRounds(b, 3, 4, 5, 6, 7, 8, 9, 10, 11), nil)
		},
		"another history": func(a, b *fixture) error {
			later := addRounds(b, 3, 4, 5)
			requireRevert(a.t, "NotFork", a.submitFork(a.rounds[1], later, nil))
			requireRevert(a.t, "InvalidProof", a.submitFork(a.rounds[1], later, b.proveHistory(later, 0)))
			return a.submitFork(a.rounds[1], later, b.proveHistory(later, 1))
		},
		"an update that contradicts the tip": func(a, b *fixture) error {
			require.NoError(a.t, a.submitUpdate(a.rounds[1]))
			return a.submitUpdate(b.rounds[1], "T4-USD")
		},
		"a history without the tip": func(a, b *fixture) error {
			require.NoError(a.t, a.submitUpdate(a.rounds[1]))
			return a.send(b.encodeHistory(addRounds(b, 3, 4), b.rounds[1]))
		},
		"a history that continues after the tip's handover": func(a, _ *fixture) error {
			old := a.builder.Tip.Committee
			handover := a.addHandover(a.newSuccessor(10))
			require.NoError(a.t, a.submitUpdate(handover))
			a.builder.Tip.Committee = old
			return a.send(a.encodeHistory(addRounds(a, 20), handover))
		},
		"a round of an incarnation that has ended": func(a, b *fixture) error {
			require.NoError(a.t, a.send(a.encodeHistory(a.addRestart(10), a.rounds[0])))
			return a.send(b.encodeHistory(addRounds(b, 11), b.rounds[0]))
		},
		"two incarnations": func(a, b *fixture) error { return a.submitFork(a.addRestart(10), addRounds(b, 11, 12, 13), nil) },
		"a handover below the tip": func(a, b *fixture) error {
			require.NoError(a.t, a.submitUpdate(addRounds(a, 20)))
			return a.submitHandover(b.addHandover(b.newSuccessor(10)))
		},
		"a handover that skips the tip": func(a, b *fixture) error {
			next := b.newSuccessor(10)
			for b.builder.Tip.PendingCommitteeHash().IsZero() {
				b.addRound(chaintest.Options{Approve: next})
			}
			require.NoError(a.t, a.submitUpdate(addRounds(a, 20)))
			return a.submitHandover(b.addRound(chaintest.Options{Round: 21, Approve: next}))
		},
		"a handover of an earlier incarnation": func(a, b *fixture) error {
			require.NoError(a.t, a.send(a.encodeHistory(a.addRestart(3), a.rounds[0])))
			return a.submitHandover(b.addHandover(b.newSuccessor(10)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := newBranches(t)
			require.NoError(t, submit(a, b))
			a.requireStopped(contract.Forked)
		})
	}
}

func TestNoTwoHeadersOfOneChainStopTheVerifier(t *testing.T) {
	f := newFixture(t, 4, 1)
	f.addRound(chaintest.Options{})
	f.addRound(chaintest.Options{Round: 4})
	f.addRestart(7)
	handover := f.addHandover(f.newSuccessor(10))
	require.NoError(t, f.send(f.encodeHistory(handover, f.rounds[0])))
	require.NoError(t, f.submitHandover(handover))
	f.addRound(chaintest.Options{})
	f.addRestart(20)
	f.addRound(chaintest.Options{})

	for index, earlier := range f.rounds[1:] {
		require.Error(t, f.send(must(contract.EncodeChallenge(f.getSignedHeader(earlier)))))
		for _, later := range f.rounds[1+index:] {
			requireRevert(t, "NotFork", f.submitFork(earlier, later, nil))
			requireRevert(t, "NotFork", f.submitFork(earlier, later, f.proveHistory(later, earlier.Header.HistorySize())))
			attempt := f.clone(t)
			_ = attempt.send(f.encodeHistory(later, earlier)) // It succeeds only for the tip.
			require.Equal(t, contract.Active, attempt.readState().Status)
		}
	}
}

func TestForgedHandoverCanBeChallengedForOneDay(t *testing.T) {
	for name, addEvidence := range map[string]func(*fixture) *chain.Round{
		"the real handover":             func(f *fixture) *chain.Round { return f.addHandover(f.newSuccessor(20)) },
		"the committee has not retired": func(f *fixture) *chain.Round { return f.addRound(chaintest.Options{Round: 15}) },
	} {
		t.Run(name, func(t *testing.T) {
			f, honest := newBranches(t)
			forged := f.addHandover(f.newSuccessor(10))
			require.NoError(t, f.submitHandover(forged))
			deadline := f.Time + day
			require.NoError(t, f.submitHandover(f.addHandover(f.newSuccessor(30))), "a further handover must not end the period")
			evidence := addEvidence(honest)
			challenge := must(contract.EncodeChallenge(f.getSignedHeader(evidence)))

			f.Time = deadline + 1
			requireRevert(t, "UnknownCommittee", f.send(challenge))
			requireRevert(t, "UnknownCommittee", f.submitFork(forged, evidence, nil))
			f.Time = deadline
			other := f.clone(t)
			require.NoError(t, other.submitFork(forged, evidence, nil))
			other.requireStopped(contract.Forked)
			require.NoError(t, f.send(challenge))
			f.requireStopped(contract.Forked)
		})
	}
}

func TestRetiredKeysAreNoEvidenceAfterTheTrustPeriod(t *testing.T) {
	f, retired := newBranches(t)
	handover := f.addHandover(f.newSuccessor(10))
	f.Time += 14*day - 100
	require.NoError(t, f.submitHandover(handover))
	require.NoError(t, f.submitUpdate(f.addRound(chaintest.Options{Round: 14*day - 90})))
	f.Time += 200
	requireRevert(t, "UnknownCommittee",
		f.send(must(contract.EncodeChallenge(f.getSignedHeader(retired.addRound(chaintest.Options{Round: 50}))))))
}

func TestEarlierEvidenceDoesNotStopANewVerifier(t *testing.T) {
	f, other := newBranches(t)
	handover := other.addHandover(other.newSuccessor(10))
	f.deployVerifier(f.addRound(chaintest.Options{Round: 20}))
	later := f.addPricedRound("101")
	requireRevert(t, "OutdatedHeader", f.submitFork(f.rounds[1], other.rounds[1], nil))
	requireRevert(t, "OutdatedHeader", f.submitFork(handover, later, nil))
	requireRevert(t, "OutdatedHeader", f.submitHandover(handover))
	requireRevert(t, "OutdatedHeader", f.submitUpdate(handover))
	require.NoError(t, f.submitUpdate(later))
	f.requirePrice("101")
	require.NoError(t, f.submitHandover(f.addHandover(f.newSuccessor(20))))
	requireRevert(t, "OutdatedHeader", f.send(must(contract.EncodeChallenge(f.getSignedHeader(handover)))))
}

func TestEarlierIncarnationDoesNotStopANewVerifier(t *testing.T) {
	f, other := newBranches(t)
	f.addRestart(10)
	f.deployVerifier(f.addRound(chaintest.Options{Round: 20}))
	requireRevert(t, "OutdatedHeader", f.send(other.encodeHistory(other.addRound(chaintest.Options{Round: 15}), other.rounds[0])))
}

func TestOldRoundsDoNotDelayARestart(t *testing.T) {
	f := newFixture(t, 4, 1)
	old := f.addPricedRound("100")
	latest := f.addRestart(200)
	requireRevert(t, "StaleUpdate", f.send(f.encodeHistory(old, f.rounds[0])))
	requireRevert(t, "StaleUpdate", f.send(encodeProvePriceAfter(f.encodeUpdate(old), old.Header.TimestampMs, noLimits)))
	requireRevert(t, "StaleUpdate", f.send(f.encodeAncestry(contract.SubmitAncestor, old, f.rounds[0])))
	require.NoError(t, f.send(f.encodeHistory(latest, f.rounds[0])))
}

// An orphan of a truncation is public, and anybody can submit it before the restart.
func TestStaleOrphanDoesNotStopAVerifierThatServedNoPriceOfIt(t *testing.T) {
	f := newFixture(t, 4, 1)
	lost := f.clone(t)
	orphans := []*chain.Round{lost.addPricedRound("100"), lost.addRestart(10)}
	first := f.addRestart(3600)
	for _, orphan := range orphans {
		requireRevert(t, "StaleUpdate", f.send(lost.encodeHistory(orphan, f.rounds[0])))
	}
	require.NoError(t, f.send(f.encodeHistory(first, f.rounds[0])))
	require.Equal(t, contract.Active, f.readState().Status)
}

// The restart has a handover as its uncertified base, and drops a round that the verifier has never accepted.
func TestOrphanOfAHandoverBaseDoesNotStopTheVerifier(t *testing.T) {
	f := newFixture(t, 4, 1)
	next := f.newSuccessor(10)
	for f.builder.Tip.PendingCommitteeHash().IsZero() || f.builder.Tip.MinRound()+1 < f.builder.Tip.Header.ActivationRound {
		f.addRound(chaintest.Options{Approve: next})
	}
	lost := f.clone(t)
	orphan, conflicting := lost.addRound(chaintest.Options{IsHandoverRefused: true}), f.clone(t).addRound(chaintest.Options{Round: 9})
	handover := f.addHandover(next)
	tip := f.builder.Tip
	handover.Certificate = f.builder.Restart(handover.Header.Round)
	requireRevert(t, "InvalidHeader", f.submitHandover(handover))
	handover.Certificate = f.builder.Restart(1000)
	requireRevert(t, "FutureRound", f.submitHandover(handover))
	handover.Certificate = f.builder.Restart(20)
	f.builder.Tip = tip
	require.NoError(t, f.submitHandover(handover))
	first := f.addRound(chaintest.Options{})
	requireRevert(t, "NotFork", f.send(must(contract.EncodeChallenge(f.getSignedHeader(orphan)))))
	requireRevert(t, "NotFork", f.submitFork(orphan, first, nil))
	requireRevert(t, "UnknownRound", f.send(f.encodeAncestry(contract.SubmitAncestor, first, handover)))

	// The restart explains neither another handover nor a round after it.
	for _, evidence := range []*chain.Round{conflicting, lost.addRound(chaintest.Options{Round: 20})} {
		challenged, forked := f.clone(t), f.clone(t)
		require.NoError(t, challenged.send(must(contract.EncodeChallenge(f.getSignedHeader(evidence)))))
		challenged.requireStopped(contract.Forked)
		require.NoError(t, forked.submitFork(evidence, forked.addRound(chaintest.Options{Round: 20}), nil))
		forked.requireStopped(contract.Forked)
	}
}

func TestRoundsBeforeTheCheckpointAreRefused(t *testing.T) {
	f, rejected := newBranches(t)
	checkpoint, round := f.addRound(chaintest.Options{Round: 20}), rejected.rounds[1]
	f.deployVerifier(checkpoint)
	requireRevert(t, "OutdatedHeader", f.send(encodeProvePriceAfter(f.encodeUpdate(round), round.Header.TimestampMs, noLimits)))
	requireRevert(t, "OutdatedHeader", f.submitUpdate(round))
	require.NoError(t, f.submitUpdate(checkpoint))
	requireRevert(t, "OutdatedHeader", f.send(f.encodeAncestry(contract.SubmitAncestor, f.addRound(chaintest.Options{}), f.rounds[1])))
}

func TestPinnedTipIsChallengedAfterTheTipHasMoved(t *testing.T) {
	f, forged := newBranches(t)
	pinTip := contract.Verifier.EncodeCall("pinTip")
	latest := f.addRound(chaintest.Options{})
	requireRevert(t, "WrongAncestor", f.send(f.encodeAncestry(contract.ChallengeTip, latest, f.rounds[0])))
	require.NoError(t, f.send(pinTip))
	requireRevert(t, "NotFork", f.send(f.encodeAncestry(contract.ChallengeTip, latest, f.rounds[0])))

	require.NoError(t, f.submitUpdate(forged.rounds[1]))
	require.NoError(t, f.send(pinTip))
	require.NoError(t, f.submitUpdate(forged.addRound(chaintest.Options{Round: 15})))
	require.NoError(t, f.send(f.encodeAncestry(contract.ChallengeTip, latest, f.rounds[1])))
	f.requireStopped(contract.Forked)
}

func TestNoHandoverOrRestartVoidsAnOrder(t *testing.T) {
	f := newFixture(t, 4, 1)
	forged := f.clone(t).addPricedRound("1")
	ordinary, handover := f.addPricedRound("100"), f.addHandover(f.newSuccessor(10))
	require.NoError(t, f.submitHandover(handover))
	beforeBase, base := f.addPricedRound("101"), f.addPricedRound("102")
	first := f.addRestart(20)
	latest := f.addRound(chaintest.Options{Round: day})
	require.NoError(t, f.send(f.encodeHistory(latest, handover)))

	settle := func(round *chain.Round) evmtest.Receipt {
		return f.Send(f.verifier, encodeProvePriceAfter(f.encodeUpdate(round), round.Header.TimestampMs, noLimits))
	}
	for _, round := range []*chain.Round{ordinary, handover, beforeBase} {
		require.Error(t, settle(round).Err)
		require.NoError(t, f.send(f.encodeAncestry(contract.SubmitAncestor, latest, round)))
		require.Equal(t, contract.ScalePrice(round.Results[0].Estimate), decodePrice(settle(round).Output).Estimate)
	}
	for round, expectedError := range map[*chain.Round]string{forged: "InvalidProof", base: "UnknownRound", first: "UnknownRound"} {
		requireRevert(t, expectedError, f.send(f.encodeAncestry(contract.SubmitAncestor, latest, round)))
		require.Error(t, settle(round).Err)
	}
}

func TestKnownCertifiedBaseSettlesNoOrderAfterItsRestart(t *testing.T) {
	f := newFixture(t, 4, 1)
	rounds := []*chain.Round{f.addPricedRound("100"), f.addPricedRound("101"), f.addRestart(20), f.addPricedRound("102")}
	latest := f.addRound(chaintest.Options{})
	require.NoError(t, f.send(f.encodeHistory(latest, f.rounds[0])))
	var refusals []error
	for _, round := range rounds {
		_ = f.send(f.encodeAncestry(contract.SubmitAncestor, latest, round)) // The settlement shows whether it was needed.
		if err := f.send(encodeProvePriceAfter(f.encodeUpdate(round), round.Header.TimestampMs, noLimits)); err != nil {
			refusals = append(refusals, err)
		}
	}
	knownbug.ExpectFailure(t, "KN27", errors.Join(refusals...))
	knownbug.ExpectAtMost(t, "KN27", "rounds that settle no order", len(refusals), 2)
}

// encodeSummaries returns the call of submitFork for two headers without their bodies, in the given order.
func (f *fixture) encodeSummaries(first, second *chain.Round) []byte {
	var committeeHashes [2][32]byte
	var summaries, certificates [2][]byte
	for index, round := range []*chain.Round{first, second} {
		committeeHashes[index], summaries[index] = round.Header.CommitteeHash, round.Header.AppendSummary(nil)
		certificates[index] = must(evm.EncodeCertificate(&round.Header, &round.Certificate, f.getCommittee(round), withKeys))
	}
	return contract.Verifier.EncodeCall("submitFork", committeeHashes, summaries, certificates, []byte{})
}

func TestSummariesOfUpdatesProveAFork(t *testing.T) {
	a, b := newBranches(t)
	child, conflicting := a.addRound(chaintest.Options{}), b.addRound(chaintest.Options{Round: 4})
	requireRevert(t, "NotFork", a.send(a.encodeSummaries(a.rounds[1], child)))
	requireRevert(t, "OutdatedHeader", a.send(a.encodeSummaries(child, a.rounds[1])))
	require.NoError(t, a.send(a.encodeSummaries(child, conflicting)))
	a.requireStopped(contract.Forked)
}

func TestForkNeedsTwoValidCertificates(t *testing.T) {
	a, b := newBranches(t)
	unsigned := *b.rounds[1]
	unsigned.Certificate = a.rounds[1].Certificate
	requireRevert(t, "InvalidSignature", a.submitFork(a.rounds[1], &unsigned, nil))
	requireRevert(t, "InvalidSignature", a.submitFork(&unsigned, a.rounds[1], nil))
}

func TestOrphanIsNoForkOfTheRestartedChain(t *testing.T) {
	f := newFixture(t, 4, 1)
	orphan := f.clone(t).addPricedRound("100")
	requireRevert(t, "NotFork", f.submitFork(orphan, f.addRestart(10), nil))
}

func TestTipThatIsAHandoverCanBeSubmittedAgain(t *testing.T) {
	f := newFixture(t, 4, 1)
	handover := f.addHandover(f.newSuccessor(10))
	require.NoError(t, f.submitUpdate(handover))
	require.NoError(t, f.send(f.encodeHistory(handover, handover)))
	require.Equal(t, contract.Active, f.readState().Status)
}

func TestStoppedVerifierRefusesEveryCall(t *testing.T) {
	f, other := newBranches(t)
	committee, round := f.builder.Tip.Committee, f.rounds[1]
	handover, pair := f.addHandover(f.newSuccessor(10)), must(evm.NewPairProof(committee, "BTC-USD"))
	require.NoError(t, f.submitFork(round, other.rounds[1], nil))
	for _, calldata := range [][]byte{
		f.encodeHandover(handover, withKeys), f.encodeHistory(round, f.rounds[0]), f.encodeSummaries(round, other.rounds[1]),
		f.encodeAncestry(contract.ChallengeTip, round, f.rounds[0]), f.encodeAncestry(contract.SubmitAncestor, handover, round),
		must(contract.EncodeChallenge(f.getSignedHeader(round))), must(contract.EncodeStoreKeys(committee, 4)),
		encodeProvePriceAfter(f.encodeUpdate(round), round.Header.TimestampMs, noLimits),
		contract.Verifier.EncodeCall("provePrice", []byte(f.encodeUpdate(round).Data), new(big.Int), noLimits),
		contract.Verifier.EncodeCall("verifyPair", pair.Pair, new(big.Int), pair.Path),
		contract.Verifier.EncodeCall("getUncheckedPrices", []uint16{0}),
	} {
		requireRevert(t, "Stopped", f.send(calldata))
	}
}

// No real header would ever reach that incarnation, so none could prove the fork.
func TestIncarnationAboveItsOwnRoundIsRefused(t *testing.T) {
	f := newFixture(t, 4, 1)
	branch := f.clone(t)
	forged := branch.addRestart(3)
	forged.Header.Incarnation = 1 << 39
	forged.Certificate = branch.builder.Certify(&forged.Header, chain.Finalize, 3)
	requireRevert(t, "InvalidHeader", f.send(branch.encodeHistory(forged, f.rounds[0])))

	require.NoError(t, f.submitUpdate(f.addPricedRound("100")))
	f.requirePrice("100")
}
