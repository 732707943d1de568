package client

import (
	"fmt"
	"slices"
	"sync"

	"github.com/pico-markets/oracle/chain"
)

const maxPostponedChecks = 1024

// postponedChecks holds the trusted headers that the client has left behind without a successful branch check.
// Each endpoint answers for each header once, because any of them may be the next to extend the other branch,
// and the answer of one says nothing about the others.
type postponedChecks struct {
	mutex sync.Mutex
	// checks are in order of insertion.
	checks []*postponedCheck
}

type postponedCheck struct {
	trusted    *chain.CertifiedHeader
	answeredBy []*endpoint
	// shownBy are the endpoints that have shown trusted itself.
	shownBy []*endpoint
	// isConfirmedElsewhere is set once another process has confirmed the check.
	isConfirmedElsewhere bool
}

// isConfirmed reports whether an endpoint has shown both trusted and a later checkpoint. One that has only trusted may be
// on the branch that the checkpoint has left.
func (c *postponedCheck) isConfirmed() bool {
	hasLaterCheckpoint := func(e *endpoint) bool { return e.shownHeight.Load() > c.trusted.Height }
	return c.isConfirmedElsewhere || slices.ContainsFunc(c.shownBy, hasLaterCheckpoint)
}

func (p *postponedChecks) hasHeader(header *chain.CertifiedHeader) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.findCheck(header) != nil
}

func (p *postponedChecks) findCheck(header *chain.CertifiedHeader) *postponedCheck {
	for _, check := range p.checks {
		if check.trusted.Height == header.Height && check.trusted.HeaderHash == header.HeaderHash {
			return check
		}
	}
	return nil
}

// addHeader evicts only a check that has an answer, so that later failures cannot displace the one that exposes a fork.
// If there is none, it fails, and the checkpoint must stay at trusted.
func (p *postponedChecks) addHeader(trusted *chain.CertifiedHeader) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.findCheck(trusted) != nil {
		return nil
	}

	if len(p.checks) == maxPostponedChecks {
		index := slices.IndexFunc(p.checks, func(check *postponedCheck) bool { return len(check.answeredBy) > 0 })
		if index < 0 {
			return fmt.Errorf("%w: the fork checks of round %d and %d earlier rounds are unanswered",
				ErrUnavailable, trusted.Round, maxPostponedChecks)
		}
		p.checks = slices.Delete(p.checks, index, index+1)
	}
	p.checks = append(p.checks, &postponedCheck{trusted: trusted})
	return nil
}

// listUnanswered returns the headers that e has not answered for, oldest first.
func (p *postponedChecks) listUnanswered(e *endpoint) []*chain.CertifiedHeader {
	return p.listHeaders(func(check *postponedCheck) bool { return !slices.Contains(check.answeredBy, e) })
}

// listRequired returns the headers that e must answer for before a read of history: the unconfirmed ones of listUnanswered.
func (p *postponedChecks) listRequired(e *endpoint) []*chain.CertifiedHeader {
	return p.listHeaders(func(check *postponedCheck) bool { return !check.isConfirmed() && !slices.Contains(check.answeredBy, e) })
}

// listUnconfirmed returns the headers whose checks a later process must repeat. Below minRound any answer suffices, such as "pruned".
func (p *postponedChecks) listUnconfirmed(minRound uint64) []*chain.CertifiedHeader {
	return p.listHeaders(func(check *postponedCheck) bool {
		return !check.isConfirmed() && (check.trusted.Round >= minRound || len(check.answeredBy) == 0)
	})
}

func (p *postponedChecks) listHeaders(isSelected func(*postponedCheck) bool) (headers []*chain.CertifiedHeader) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, check := range p.checks {
		if isSelected(check) {
			headers = append(headers, check.trusted)
		}
	}
	return headers
}

func (p *postponedChecks) markConfirmed(isConfirmed func(headerHash chain.Hash) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, check := range p.checks {
		check.isConfirmedElsewhere = check.isConfirmedElsewhere || isConfirmed(check.trusted.HeaderHash)
	}
}

func (p *postponedChecks) recordAnswer(trusted *chain.CertifiedHeader, e *endpoint, isShown bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if check := p.findCheck(trusted); check != nil {
		check.answeredBy = append(check.answeredBy, e)
		if isShown {
			check.shownBy = append(check.shownBy, e)
		}
	}
}
