package consensus

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// maxPairingsPerStep keeps a step below about 5 ms. The driver sends nothing and reads nothing during a step, so an
// unbounded search for invalid shares would delay this member's reveal until the others have frozen their sets.
const maxPairingsPerStep = 4

// quorum is a vote whose unverified shares have reached quorum weight. Their sum costs one pairing.
// If it is invalid, a bisection finds the invalid shares, over as many steps as it takes.
type quorum struct {
	vote chain.Vote
	// invalidGroup has an invalid sum, and is halved next.
	invalidGroup []*receivedVote
	// uncheckedGroups are the upper halves that the bisection has yet to check.
	uncheckedGroups [][]*receivedVote
}

func (q *quorum) isSearching() bool { return len(q.invalidGroup)+len(q.uncheckedGroups) > 0 }

// RenewPairingBudget starts a step. The caller calls it once per batch of outgoing messages.
func (i *Instance) RenewPairingBudget() { i.pairingBudget = maxPairingsPerStep }

// HasPendingVerification reports whether Advance has left signatures for the next step.
func (i *Instance) HasPendingVerification() bool {
	return i.decision == nil && len(i.receivedCertificates)+len(i.quorums) > 0
}

// addQuorum queues vote for certifyQuorums, unless it is queued already.
func (i *Instance) addQuorum(vote chain.Vote) {
	if !slices.ContainsFunc(i.quorums, func(q *quorum) bool { return q.vote == vote }) {
		i.quorums = append(i.quorums, &quorum{vote: vote})
	}
}

// certifyQuorums spends pairingBudget on the queued quorums. One that needs no search goes first.
func (i *Instance) certifyQuorums() {
	for {
		i.quorums = slices.DeleteFunc(i.quorums, func(q *quorum) bool { return !i.isCertifiable(q) })
		if len(i.quorums) == 0 || i.pairingBudget == 0 {
			return
		}

		i.pairingBudget--
		if index := slices.IndexFunc(i.quorums, func(q *quorum) bool { return !q.isSearching() }); index >= 0 {
			i.verifyQuorum(i.quorums[index])
		} else {
			i.continueSearch(i.quorums[0])
		}
	}
}

// isCertifiable reports whether a pairing for q can still lead to a certificate. A search
// continues below quorum weight, so that it is over when the missing votes arrive.
func (i *Instance) isCertifiable(q *quorum) bool {
	if q.vote.View < i.getFirstView() || !i.needsCertificate(q.vote) {
		return false
	}
	return q.isSearching() || i.config.Committee.IsQuorum(i.getTally(q.vote).blockWeights[q.vote.BlockHash])
}

// verifyQuorum accepts the certificate of q, or starts the search.
func (i *Instance) verifyQuorum(q *quorum) {
	votes := i.getTally(q.vote).listVotes(q.vote.BlockHash)
	certificate, isValid := i.aggregateVotes(votes)
	if isValid {
		i.acceptCertificate(newCertificate(certificate, q.vote.BlockHash))
		return
	}
	i.setInvalidGroup(q, i.listUnverifiedVotes(q.vote))
}

// continueSearch performs one pairing of the bisection at most.
func (i *Instance) continueSearch(q *quorum) {
	// A member that has been excluded since its vote arrived needs no second search.
	excludedMemberVotes := slices.DeleteFunc(i.listUnverifiedVotes(q.vote), func(v *receivedVote) bool {
		return !i.config.ExcludedMembers.Has(v.member)
	})
	switch {
	case len(excludedMemberVotes) > 0:
		for _, v := range excludedMemberVotes {
			i.discardVote(v)
		}
		*q = quorum{vote: q.vote}
	case len(q.invalidGroup) > 0:
		i.halveInvalidGroup(q)
	default:
		i.checkNextGroup(q)
	}
}

func (i *Instance) halveInvalidGroup(q *quorum) {
	middle := len(q.invalidGroup) / 2
	lower := q.invalidGroup[:middle]
	upper := q.invalidGroup[middle:]

	isLowerValid := i.verifyGroup(lower)
	if isLowerValid {
		i.setInvalidGroup(q, upper)
		return
	}
	q.uncheckedGroups = append(q.uncheckedGroups, upper)
	i.setInvalidGroup(q, lower)
}

func (i *Instance) checkNextGroup(q *quorum) {
	group := q.uncheckedGroups[0]
	q.uncheckedGroups = q.uncheckedGroups[1:]

	isValid := i.verifyGroup(group)
	if !isValid {
		i.setInvalidGroup(q, group)
	}
}

// setInvalidGroup narrows the search to group, whose sum is invalid. A single vote is the result.
func (i *Instance) setInvalidGroup(q *quorum, group []*receivedVote) {
	if len(group) > 1 {
		q.invalidGroup = group
		return
	}
	q.invalidGroup = nil
	i.discardVote(group[0])
	i.excludeMember(group[0].member)
}

func (i *Instance) listUnverifiedVotes(vote chain.Vote) []*receivedVote {
	return slices.DeleteFunc(i.getTally(vote).listVotes(vote.BlockHash), func(v *receivedVote) bool { return v.isVerifiedInGroup })
}

// verifyGroup reports whether the sum of group is valid, and records that in its votes.
func (i *Instance) verifyGroup(group []*receivedVote) bool {
	_, isValid := i.aggregateVotes(group)
	for _, v := range group {
		v.isVerifiedInGroup = isValid
	}
	return isValid
}

// aggregateVotes sums the shares of votes, which are for one statement, and verifies the sum with one pairing.
func (i *Instance) aggregateVotes(votes []*receivedVote) (certificate *chain.Certificate, isValid bool) {
	shares := make([]chain.Share, len(votes))
	for index, v := range votes {
		shares[index] = chain.Share(v.message.GetShare())
	}
	signature, ok := i.config.Verifier.Aggregate(shares...)

	vote := votes[0].Vote
	certificate = &chain.Certificate{Kind: vote.Kind, View: vote.View, Signature: signature, Signers: i.collectSigners(votes)}
	claim := chain.Claim{
		Committee: i.config.Committee,
		Signers:   certificate.Signers,
		Message:   vote.Message(i.config.Scope, i.config.Height),
		Signature: signature,
	}
	return certificate, ok && i.config.Verifier.VerifyClaims(claim)
}

func (i *Instance) collectSigners(votes []*receivedVote) chain.Bitmap {
	signers := chain.NewBitmap(len(i.config.Committee.Members))
	for _, v := range votes {
		signers.Set(v.member)
	}
	return signers
}
