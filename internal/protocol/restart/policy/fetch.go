package policy

import (
	"errors"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/consensus"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/restart"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// maxOpenCount requests to one member cover its entry, its proposal and a certified block.
const maxOpenCount = 3

// fetcher is the state of the requests for proofs. Each claim has its own retry, so a false one delays no other.
type fetcher struct {
	retries map[restart.Claim]*peers.Retry
	// openCounts has the number of unanswered requests to each member.
	openCounts []int
}

// fetchProofs requests the proofs of the entries above the highest ballot, and the bases of certified blocks.
func (p *Pacemaker) fetchProofs() {
	highest := p.instance.GetHighestBallot().Rank
	var claims []restart.Claim
	holders := map[restart.Claim][]int{}
	for member, entry := range p.instance.Entries {
		if entry == nil || !entry.Exceeds(highest) {
			continue
		}
		if holders[*entry] == nil {
			claims = append(claims, *entry)
		}
		holders[*entry] = append(holders[*entry], member)
	}
	for _, claim := range claims {
		p.requireProof(claim, p.members.NewBitmap(holders[claim]...))
	}

	for _, certificate := range []*consensus.Certificate{p.instance.Agreement.Notarization(), p.instance.Agreement.Decision()} {
		if certificate != nil {
			p.requireProof(restart.Claim{BlockHash: certificate.BlockHash}, certificate.Signers)
		}
	}
}

// requireProof asks holders for a proof, unless the header of claim is proven with at least its rank.
func (p *Pacemaker) requireProof(claim restart.Claim, holders chain.Bitmap) {
	if ballot := p.instance.GetBallot(claim.BlockHash); ballot != nil && !claim.Exceeds(ballot.Rank) {
		return
	}
	if p.retries[claim] == nil {
		if len(p.retries) == maxOpenCount*len(p.openCounts) {
			clear(p.retries)
		}
		p.retries[claim] = new(peers.Retry)
	}

	chosen := p.retries[claim].ChooseHolders(p.members, holders, p.members.Timing.Unit)
	if chosen.Count() == 0 {
		return
	}
	for member := range chosen.All() {
		p.openCounts[member] = min(p.openCounts[member]+1, maxOpenCount)
	}
	request := &wire.RestartMessage_BallotRequest{BallotRequest: p.instance.NewRequest(claim.BlockHash)}
	p.members.SendToMembers(chosen, p.newMessage(&wire.RestartMessage{Body: request}))
}

func (p *Pacemaker) answerRequest(member int, request *wire.BallotRequest) {
	peer := p.members.Peers[member]
	if !p.members.Admit(peer, peers.ReplyProof) {
		return
	}
	if proof := p.instance.AnswerRequest(request); proof != nil {
		message := p.newMessage(&wire.RestartMessage{Body: &wire.RestartMessage_BallotProof{BallotProof: proof}})
		p.members.ScheduleMessage(peer, peers.Transfer{Kind: peers.TransferBallotProof}, message)
	}
}

func (p *Pacemaker) receiveProof(member int, proof *wire.BallotProof) {
	if p.openCounts[member] == 0 {
		p.ReportDrop(wire.DropUnsolicited)
		return
	}
	p.openCounts[member]--

	switch err := p.instance.ReceiveProof(proof); {
	case errors.Is(err, restart.ErrIncomplete):
		// The next part is requested at once.
		claim, _ := restart.ParseClaim(proof.GetBallot())
		delete(p.retries, claim)
	case err != nil && !errors.Is(err, restart.ErrUnlinked):
		p.ReportDrop(wire.DropInvalid)
	}
}
