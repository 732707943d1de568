package proposals

import (
	"maps"
	"slices"

	"github.com/pico-markets/oracle/chain"
)

// SetFileDocuments replaces the documents that the operator has approved as files. SetDocuments has the result when it returns.
func (s *Service) SetFileDocuments(documents []*chain.Committee) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fileDocuments = documents
	s.listDocuments()
}

// listDocuments passes the derived documents and the files to SetDocuments, if the result has changed.
func (s *Service) listDocuments() {
	open, closed := slices.Clone(s.documents), []*chain.Committee(nil)
	for _, file := range s.fileDocuments {
		switch at := &s.position; {
		case at.lineage == nil || at.genesis.CheckApproval(file, at.current, at.nextRound) != nil:
			// The protocol loop can be ahead of the position, and checks each document itself.
			closed = append(closed, file)
		case !containsDocument(open, file) && !s.isWithheld(file):
			open = append(open, file)
		}
	}

	// A report has few approvals, and a removal must not lose its approval to listings.
	altersPairsOnly := func(document *chain.Committee) bool { return !s.altersMembers(document) }
	open = slices.Concat(slices.DeleteFunc(slices.Clone(open), altersPairsOnly), slices.DeleteFunc(open, s.altersMembers))
	omitted := open[min(len(open), chain.MaxApprovals):]
	for _, document := range omitted {
		if !containsDocument(s.omittedDocuments, document) {
			s.options.Logger.Warn("an approval does not count until others are revoked or applied, because a report is full",
				"document", document.Hash(), "open_count", len(open), "limit", chain.MaxApprovals)
		}
	}
	s.omittedDocuments = omitted
	if listed := slices.Concat(open[:len(open)-len(omitted)], closed); !slices.Equal(listed, s.listedDocuments) {
		s.listedDocuments = listed
		s.options.SetDocuments(listed)
	}
}

// isWithheld keeps a file that alters no member from occupying the handover early, as the planner does for a proposal.
// If the file is that of an approved proposal, the planner alone decides when it is listed.
func (s *Service) isWithheld(file *chain.Committee) bool {
	if s.altersMembers(file) {
		return false
	}
	isProposed := containsDocument(slices.Collect(maps.Values(s.planner.singles)), file)
	return isProposed || !isPairChangeDue(s.position.genesis, s.position.nextRound)
}

func (s *Service) altersMembers(document *chain.Committee) bool {
	return !slices.Equal(document.Members, s.position.current.Members)
}

// containsDocument skips nil elements.
func containsDocument(documents []*chain.Committee, document *chain.Committee) bool {
	return slices.ContainsFunc(documents, func(other *chain.Committee) bool { return other != nil && other.Hash() == document.Hash() })
}
