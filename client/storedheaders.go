package client

import (
	"errors"
	"maps"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

var errCommitteeNotLoaded = errors.New("no endpoint has supplied its committee, which would tell a fork from a damaged file")

// addStoredHeader postpones a branch check of the header that another process has written to the checkpoint file.
func (t *trustStore) addStoredHeader(header *chain.CertifiedHeader) {
	if !t.hasVerified(header) {
		t.importPending(pendingState{Headers: []trustedHeader{trustedHeader(*header)}}, t.file.path)
	}
}

// markStored requires the mutex. It also forgets the headers that can no longer become half of a fork.
func (t *trustStore) markStored(header *chain.CertifiedHeader, path string) {
	if len(t.storedPaths) > 2*maxPostponedChecks {
		kept := slices.Concat(t.headers, t.postponedChecks.listHeaders(func(*postponedCheck) bool { return true }))
		maps.DeleteFunc(t.storedPaths, func(hash chain.Hash, _ string) bool {
			return !slices.ContainsFunc(kept, func(header *chain.CertifiedHeader) bool { return header.HeaderHash == hash })
		})
	}
	if len(header.Certificate.Signers) > 0 {
		t.storedPaths[header.HeaderHash] = path
	}
}

// checkStoredHeader requires the mutex. It verifies header if that came from a file, whose damage must not look like a fork.
func (t *trustStore) checkStoredHeader(header *chain.CertifiedHeader, conflicting *chain.Header) error {
	path, isStored := t.storedPaths[header.HeaderHash]
	if !isStored {
		return nil
	}
	committee, isLoaded := t.getLoadedCommittee(header.CommitteeHash)
	if !isLoaded {
		// A parent names one committee, so no fork explains headers that differ in that field alone.
		repaired := header.Header
		repaired.CommitteeHash = conflicting.CommitteeHash
		if repaired.Hash() == conflicting.Hash() {
			return newUnverifiableError("checkpoint file %s: the file is damaged: round %d has committee_hash %s, expected %s",
				path, header.Round, header.CommitteeHash, conflicting.CommitteeHash)
		}
		// The other branch may never have had that committee. Both header and the terms name it for this round, so no damaged
		// field explains a certificate of another one.
		committeeHashes := []chain.Hash{header.CommitteeHash, t.current.Load().findTerm(header.Round).CommitteeHash}
		if checkFirstRound(conflicting, header.Round) == nil && !slices.Contains(committeeHashes, conflicting.CommitteeHash) {
			return nil
		}
		return newUnverifiableError("the answer contradicts round %d of %s: %w", header.Round, path, errCommitteeNotLoaded)
	}
	if err := checkStoredCertificate(t.genesis, committee, header); err != nil {
		return newUnverifiableError("checkpoint file %s: %w", path, err)
	}
	return nil
}
