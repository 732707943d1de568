package node

import (
	"context"
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/replica"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/signer"
)

// loggedRound is a round in the log of a separate signer. transcript may be nil.
type loggedRound struct {
	*chain.Round
	transcript *wire.TranscriptParts
}

// appendRoundRecord adds the newest round to the records that replace the log of a separate signer. The replacement drops the
// member's votes and reveals of that round, which no running node may have, and the next active node has another store.
// storedRounds are those that this step has stored.
func (d *driver) appendRoundRecord(records []*wire.Record, storedRounds []replica.Published) []*wire.Record {
	if d.session == nil || d.loggedRound == nil && d.store.Latest() == nil {
		return records
	}
	round := d.loggedRound
	if round == nil {
		round = &loggedRound{Round: d.store.Latest()}
		if count := len(storedRounds); count > 0 {
			round.transcript = encodeTranscriptParts(storedRounds[count-1].Transcript)
		} else if transcript, err := d.store.Transcript(round.Header.Round); err == nil {
			round.transcript = encodeTranscriptParts(transcript)
		}
	}
	return append(records,
		&wire.Record{Height: round.Header.Height, Body: &wire.Record_Round{Round: round.Encode()}, Transcript: round.transcript})
}

// encodeTranscriptParts returns nil if transcript is nil.
func encodeTranscriptParts(transcript *chain.Transcript) *wire.TranscriptParts {
	if transcript == nil {
		return nil
	}
	parts := &wire.TranscriptParts{Seal: (&chain.Transcript{Seal: transcript.Seal}).Encode()}
	for _, reveal := range transcript.Reveals {
		parts.Reveals = append(parts.Reveals, reveal.Encode())
	}
	return parts
}

func decodeTranscriptParts(parts *wire.TranscriptParts) (*chain.Transcript, error) {
	transcript, err := chain.DecodeTranscript(parts.GetSeal())
	if err != nil {
		return nil, err
	}
	for _, encoded := range parts.GetReveals() {
		reveal, err := chain.DecodeReveal(encoded)
		if err != nil {
			return nil, err
		}
		transcript.Reveals = append(transcript.Reveals, reveal)
	}
	return transcript, nil
}

// restoreLoggedRound stores the round of record if it is the next one, and keeps a later one in d.loggedRound.
// Another node has written the record, so an invalid one does not stop this node.
func (d *driver) restoreLoggedRound(record *wire.Record) {
	round, err := chain.DecodeRound(record.GetRound())
	if err == nil && round.Header.Height == d.store.LatestHeight()+2 {
		err = d.storeLoggedRound(round)
	}
	switch logged := (&loggedRound{round, record.GetTranscript()}); {
	case err != nil:
		d.logger.Warn("cannot store the round of the write-ahead log", "error", err)
	case round.Header.Height <= d.store.LatestHeight():
		d.restoreLoggedTranscript(logged)
	case d.session != nil:
		d.loggedRound = logged
	}
}

// restoreLoggedTranscript stores the transcript of round if the store has that round without one. A failure is only logged.
func (d *driver) restoreLoggedTranscript(round *loggedRound) {
	stored, err := d.store.HeaderAtHeight(round.Header.Height)
	if round.transcript == nil || err != nil || stored.Header.Hash() != round.Header.Hash() {
		return
	}
	if _, err := d.store.Transcript(round.Header.Round); err == nil {
		return
	}
	if err := d.storeLoggedTranscript(round); err != nil {
		d.logger.Warn("cannot store the transcript of the write-ahead log", "round", round.Header.Round, "error", err)
	}
}

func (d *driver) storeLoggedTranscript(round *loggedRound) error {
	transcript, err := decodeTranscriptParts(round.transcript)
	if err != nil {
		return err
	}
	committee, err := d.store.Committee(round.Header.CommitteeHash)
	if err != nil {
		return err
	}
	if err := transcript.Verify(&round.Header, committee); err != nil {
		return err
	}
	return d.store.PutTranscript(transcript)
}

func (d *driver) storeLoggedRound(round *chain.Round) error {
	tip, err := d.store.LoadTip(context.Background())
	if err != nil {
		return err
	}
	if round.Header.Incarnation < tip.Incarnation {
		return fmt.Errorf("restart %d has dropped round %d", tip.Incarnation, round.Header.Round)
	}
	if err := chain.VerifyChain(chain.StandardVerifier{}, tip.Header, []*chain.Round{round}, d.store.Committee); err != nil {
		return err
	}
	if _, err := d.store.Committee(round.Header.NextCommitteeHash); err != nil {
		return err
	}
	if err := d.root.CheckAge(); err != nil {
		return err
	}
	if err := d.root.CheckRounds(round); err != nil {
		return err
	}
	if err := d.store.Append(round); err != nil {
		return err
	}
	d.root.ObserveTip()
	return nil
}

// checkLoggedRound ends the session once the store has the parent of d.loggedRound, so that the next term stores that round.
func (d *driver) checkLoggedRound() error {
	switch round := d.loggedRound; {
	case round == nil:
	case d.store.LatestHeight() >= round.Header.Height:
		d.restoreLoggedTranscript(round)
		d.loggedRound = nil
	case d.store.LatestHeader().Hash() == round.Header.PreviousHash:
		return fmt.Errorf("%w: the next session starts with round %d of the signer's log", signer.ErrSessionEnded, round.Header.Round)
	}
	return nil
}
