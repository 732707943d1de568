// Package wire holds the protobuf types of peer messages and write-ahead log records.
package wire

//go:generate protoc --go_out=. --go_opt=paths=source_relative wire.proto

// IsBulk reports whether votes may overtake m in a peer's send queue.
func (m *Message) IsBulk() bool {
	switch m.GetBody().(type) {
	case *Message_Entry:
		return !IsSealHeight(m.GetHeight())
	case *Message_Block, *Message_Proposals:
		return true
	default:
		return m.IsLargeReply()
	}
}

// IsLargeReply reports whether m may exceed the transport's size limit, because its receiver has asked for it.
func (m *Message) IsLargeReply() bool {
	return m.GetSyncResponse() != nil || m.GetCommittee() != nil || m.GetIncarnationProof() != nil || m.GetLagProof() != nil ||
		m.GetRestart().GetBallotProof() != nil
}

// ExpectsLargeReply reports whether the answer to m satisfies IsLargeReply.
func (m *Message) ExpectsLargeReply() bool {
	switch m.GetBody().(type) {
	case *Message_SyncRequest, *Message_CommitteeRequest, *Message_IncarnationRequest, *Message_LagProofRequest:
		return true
	default:
		return m.GetRestart().GetBallotRequest() != nil
	}
}

// IsSealHeight reports whether height agrees on a seal rather than on a price block.
func IsSealHeight(height uint64) bool { return height%2 == 1 }

// NewEntryMessage wraps an encoded commit or reveal.
func NewEntryMessage(height uint64, entry []byte) *Message {
	return &Message{Height: height, Body: &Message_Entry{Entry: entry}}
}

// NewVoteMessage wraps a vote.
func NewVoteMessage(height uint64, vote *Vote) *Message {
	return &Message{Height: height, Body: &Message_Vote{Vote: vote}}
}

// NewCertificateMessage wraps a certificate.
func NewCertificateMessage(height uint64, certificate *Certificate) *Message {
	return &Message{Height: height, Body: &Message_Certificate{Certificate: certificate}}
}

// IsOwnCommit reports whether r holds a report, which a later process can still reveal.
func (r *Record) IsOwnCommit() bool { return r.GetOwnCommit() != nil }
