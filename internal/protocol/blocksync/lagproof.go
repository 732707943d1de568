package blocksync

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/peers"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// EnqueueLagProof accepts p's request for a lag proof. It becomes a Job, because it can search the stored rounds.
func (s *Server) EnqueueLagProof(m *peers.Members, p *peers.Peer, request *wire.Message) {
	size := 2 * (bytesPerHeader + s.changes.memberCount)
	if parseHash(request.GetLagProofRequest()) != s.changes.current {
		size += s.changes.documentSize
	}
	m.Schedule(p, peers.Transfer{Kind: peers.TransferLagProof, Size: size, Send: func() {
		m.Charge(size)
		s.jobs = append(s.jobs, Job{Peer: p.Key, IsInMesh: p.IsInMesh, Message: request, TargetSize: size})
	}})
}

// buildLagProof returns the newest header, or the handover of the committee with committeeHash and a header of its successor.
// It needs no round but the newest, so a node that has started at a checkpoint can answer too. Without that one, it is empty.
func buildLagProof(history History, committeeHash chain.Hash) *wire.SyncResponse {
	builder := newResponseBuilder(history, 0)
	newest, err := history.RoundAtHeight(history.LatestHeight())
	if err != nil {
		return builder.response
	}
	var headers []chain.CertifiedHeader
	if prover, isProver := history.(Prover); isProver && newest.Header.CommitteeHash != committeeHash {
		headers, _ = prover.ListHandovers(committeeHash, 2) // The requester ignores a header of another committee.
	}
	if len(headers) > 0 {
		builder.addCommittee(headers[0].NextCommitteeHash)
	}
	if len(headers) == 0 || len(headers) == 1 && headers[0].NextCommitteeHash == newest.Header.CommitteeHash {
		headers = append(headers, chain.NewCertifiedHeader(newest))
	}
	builder.addHeaders(headers...)
	return builder.response
}
