package client

import (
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
}

// addHeader evicts only a check that has an answer, so that later failures cannot displace the one that exposes a fork.
func (p *postponedChecks) addHeader(trusted *chain.CertifiedHeader) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if slices.ContainsFunc(p.checks, func(check *postponedCheck) bool { return check.trusted.Height == trusted.Height }) {
		return
	}

	if len(p.checks) == maxPostponedChecks {
		index := slices.IndexFunc(p.checks, func(check *postponedCheck) bool { return len(check.answeredBy) > 0 })
		if index < 0 {
			return
		}
		p.checks = slices.Delete(p.checks, index, index+1)
	}
	p.checks = append(p.checks, &postponedCheck{trusted: trusted})
}

// findUnanswered returns the oldest check that e has not answered, or nil.
func (p *postponedChecks) findUnanswered(e *endpoint) *postponedCheck {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, check := range p.checks {
		if !slices.Contains(check.answeredBy, e) {
			return check
		}
	}
	return nil
}

func (p *postponedChecks) recordAnswer(check *postponedCheck, e *endpoint) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	check.answeredBy = append(check.answeredBy, e)
}
