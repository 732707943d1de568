package node

import (
	"context"
	"fmt"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
	"github.com/pico-markets/oracle/internal/signer"
)

// appendRoundRecord adds the newest round to the records that replace the log of a separate signer.
// The replacement drops the member's votes for that round, which no peer may have received, and the next active node has another store.
func (d *driver) appendRoundRecord(records []*wire.Record) []*wire.Record {
	round := d.loggedRound
	if round == nil {
		round = d.store.Latest()
	}
	if d.session == nil || round == nil {
		return records
	}
	return append(records, &wire.Record{Height: round.Header.Height, Body: &wire.Record_Round{Round: round.Encode()}})
}

// restoreLoggedRound stores the round of a record if it is the next one, and keeps a later one in d.loggedRound.
// Another node has written the record, so an invalid one does not stop this node.
func (d *driver) restoreLoggedRound(encoded []byte) {
	round, err := chain.DecodeRound(encoded)
	switch nextHeight := d.store.LatestHeight() + 2; {
	case err != nil || round.Header.Height < nextHeight:
	case round.Header.Height == nextHeight:
		err = d.storeLoggedRound(round)
	case d.session != nil:
		d.loggedRound = round
	}
	if err != nil {
		d.logger.Warn("cannot store the round of the write-ahead log", "error", err)
	}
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
		d.loggedRound = nil
	case d.store.LatestHeader().Hash() == round.Header.PreviousHash:
		return fmt.Errorf("%w: the next session starts with round %d of the signer's log", signer.ErrSessionEnded, round.Header.Round)
	}
	return nil
}
