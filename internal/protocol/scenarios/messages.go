package scenarios

import (
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// NewEntryMessage returns the message that carries entry, an encoded commit or reveal, at height.
func NewEntryMessage(height uint64, entry []byte) *wire.Message {
	return &wire.Message{Height: height, Body: &wire.Message_Entry{Entry: entry}}
}

// IsCommitOf reports whether message is a commit of member.
func IsCommitOf(member int, message *wire.Message) bool {
	commit, err := chain.DecodeCommit(message.GetEntry())
	return err == nil && commit.Member == member
}

// NewMemberBitmap returns a bitmap of CappedMemberCount bits in which members are set.
func NewMemberBitmap(members []int) chain.Bitmap {
	bitmap := chain.NewBitmap(CappedMemberCount)
	for _, member := range members {
		bitmap.Set(member)
	}
	return bitmap
}

// NewEntryRequests returns enough requests for the entries of authors at height to use the whole burst of one requester.
func NewEntryRequests(height uint64, authors []int) []*wire.Message {
	const entryBurst = 80
	request := &wire.Message{Height: height, Body: &wire.Message_EntryRequest{EntryRequest: NewMemberBitmap(authors)}}
	return slices.Repeat([]*wire.Message{request}, (entryBurst+len(authors)-1)/len(authors))
}

// IsRevealOf reports whether message is a reveal of member.
func IsRevealOf(member int, message *wire.Message) bool {
	reveal, err := chain.DecodeReveal(message.GetEntry())
	return err == nil && reveal.Member == member
}

// NewHistoryRequest returns a request for the stored rounds from round 1 on, with their transcripts.
func NewHistoryRequest() *wire.Message {
	return &wire.Message{Height: 2, Body: &wire.Message_SyncRequest{SyncRequest: &wire.SyncRequest{WithTranscripts: true}}}
}
