package blocksync

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// BuildLagProof returns the newest header, or the handover of the committee with committeeHash and a header of its successor.
// It needs no round of history but newest, so a node that has started at a checkpoint can answer too.
func BuildLagProof(history History, newest *chain.Round, committeeHash chain.Hash) *wire.SyncResponse {
	var headers []chain.CertifiedHeader
	if prover, isProver := history.(Prover); isProver && newest.Header.CommitteeHash != committeeHash {
		headers, _ = prover.ListHandovers(committeeHash, 2) // The requester ignores a header of another committee.
	}
	builder := newResponseBuilder(history, 0)
	if len(headers) > 0 {
		builder.addCommittee(headers[0].NextCommitteeHash)
	}
	if len(headers) == 0 || len(headers) == 1 && headers[0].NextCommitteeHash == newest.Header.CommitteeHash {
		headers = append(headers, chain.NewCertifiedHeader(newest))
	}
	builder.addHeaders(headers...)
	return builder.response
}
