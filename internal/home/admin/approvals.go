package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const approvalsFormatVersion = 1

// approvalsFile holds whole documents, so that approvals outlive a wiped round store.
type approvalsFile struct {
	FormatVersion int                `json:"format_version"`
	Documents     []*chain.Committee `json:"documents"`
}

func getApprovalsPath(homeDirectory string) string {
	return filepath.Join(GetDirectory(homeDirectory), "approvals.json")
}

// ReadApprovals returns the documents that the validator of a home has approved. An error prevents its start.
func ReadApprovals(homeDirectory string) ([]*chain.Committee, error) {
	path := getApprovalsPath(homeDirectory)
	file := approvalsFile{FormatVersion: approvalsFormatVersion}
	err := jsonfile.Read(path, &file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = file.validate()
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read the approvals: %w; delete %s, and approve the open proposals again", err, path)
	}
	return file.Documents, nil
}

func (f *approvalsFile) validate() error {
	if f.FormatVersion != approvalsFormatVersion {
		return fmt.Errorf("format_version is %d, expected %d", f.FormatVersion, approvalsFormatVersion)
	}
	if len(f.Documents) > chain.MaxApprovals || slices.Contains(f.Documents, nil) {
		return fmt.Errorf("documents has %d entries, expected at most %d and no null", len(f.Documents), chain.MaxApprovals)
	}
	for _, document := range f.Documents {
		if err := document.VerifyKeys(); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) loadApprovals() (err error) {
	if s.documents, err = ReadApprovals(s.options.HomeDirectory); err != nil {
		return err
	}
	for _, document := range s.documents {
		if err := s.options.Store.PutCommittee(document); err != nil {
			return err
		}
	}
	s.options.SetApprovals(slices.Clone(s.documents))
	return nil
}

// replaceApprovals hands documents to the node only once they are durable.
func (s *Server) replaceApprovals(documents []*chain.Committee) error {
	err := s.options.WriteFile(getApprovalsPath(s.options.HomeDirectory), approvalsFile{approvalsFormatVersion, documents}, 0o600)
	if err != nil {
		return err
	}
	s.documents = documents
	s.options.SetApprovals(slices.Clone(documents))
	return nil
}

func (s *Server) findApproval(hash chain.Hash) int {
	return slices.IndexFunc(s.documents, func(document *chain.Committee) bool { return document.Hash() == hash })
}

func (s *Server) approveDocument(ctx context.Context, document *chain.Committee) error {
	if err := document.VerifyKeys(); err != nil {
		return rejection{err}
	}
	status, err := s.readStatus(ctx)
	if err != nil {
		return err
	}
	if err := status.CheckDocument(s.options.Genesis, document); err != nil {
		return rejection{err}
	}
	if s.findApproval(document.Hash()) >= 0 {
		// A revocation whose write failed after the rename has removed the approval from the file only.
		return s.replaceApprovals(s.documents)
	}
	documents := slices.Clone(s.documents)
	if len(documents) == chain.MaxApprovals {
		// Only a full set is pruned, because a node that is catching up takes live approvals for stale.
		documents = slices.DeleteFunc(documents, func(approved *chain.Committee) bool {
			state, _ := status.classifyDocument(s.options.Genesis, approved)
			return state != StateOpen && state != StatePending
		})
	}
	if len(documents) == chain.MaxApprovals {
		return rejection{fmt.Errorf("%d approvals are open, which is the limit: revoke one first", chain.MaxApprovals)}
	}
	if err := s.options.Store.PutCommittee(document); err != nil {
		return err
	}
	return s.replaceApprovals(append(documents, document))
}

func (s *Server) revokeApproval(ctx context.Context, hash chain.Hash) error {
	status, err := s.readStatus(ctx)
	if err != nil {
		return err
	}
	index := s.findApproval(hash)
	if index < 0 {
		// An approval whose write failed after the rename is in the file only, where the next start would find it.
		if err := s.replaceApprovals(s.documents); err != nil || status.CanCountApproval(hash) {
			return err
		}
		return rejection{fmt.Errorf("document %s is not approved by this node", hash)}
	}
	if state := status.Approvals[index].State; state == StateActive || state == StateActivated {
		return rejection{fmt.Errorf("document %s is %s, so its approval cannot be revoked: propose another change instead", hash, state)}
	}
	return s.replaceApprovals(slices.Delete(slices.Clone(s.documents), index, index+1))
}
