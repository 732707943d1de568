package proposals

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/support/jsonfile"
)

const (
	decisionsFormatVersion = 1
	// maxDecisionCount also counts revoked proposals, which are kept until they close.
	maxDecisionCount = 256
)

// decision is what this node's operator has proposed, approved or revoked.
type decision struct {
	Entry Entry `json:"entry"`
	// DocumentHash is that of the proposal's file: the change applied to its base. It can be zero if the proposal was only revoked.
	DocumentHash chain.Hash `json:"document_hash,omitzero"`
	// IsDelegated marks an approval that a listing key has caused.
	IsDelegated bool `json:"delegated,omitzero"`
	// IsReplaceable marks an automatic approval of a listing that this node's operator has not proposed.
	IsReplaceable bool `json:"replaceable,omitzero"`
	// IsRevoked proposals are neither announced nor approved automatically.
	IsRevoked bool `json:"revoked,omitzero"`
}

type decisionsFile struct {
	FormatVersion int        `json:"format_version"`
	Decisions     []decision `json:"decisions"`
}

// RejectionError is the fault of a request, not of the node.
type RejectionError struct{ error }

func newRejection(format string, arguments ...any) error {
	return RejectionError{fmt.Errorf(format, arguments...)}
}

// getRevocationFile returns the path of a copy of the revoked decisions. Unlike DecisionFile, it is part of a backup.
func (o *Options) getRevocationFile() string {
	return filepath.Join(filepath.Dir(o.DecisionFile), "revocations.json")
}

func listRevocations(decisions []decision) []decision {
	return slices.DeleteFunc(slices.Clone(decisions), func(d decision) bool { return !d.IsRevoked || d.Entry.IsApproved })
}

// saveRevocations creates no file until there is a revocation.
func (o *Options) saveRevocations(decisions []decision) error {
	path, revocations := o.getRevocationFile(), listRevocations(decisions)
	if _, err := os.Stat(path); err != nil && len(revocations) == 0 {
		return nil //nolint:nilerr // There is nothing to save or to replace.
	}
	return jsonfile.Write(path, decisionsFile{decisionsFormatVersion, revocations}, 0o600)
}

// loadDecisions returns the operator's decisions, or only the revocations if DecisionFile is lost. It writes nothing.
func loadDecisions(options *Options, networkID chain.Hash) ([]decision, error) {
	if _, err := os.Stat(options.DecisionFile); errors.Is(err, fs.ErrNotExist) {
		revocations, err := readDecisions(options.getRevocationFile(), networkID)
		return listRevocations(revocations), err
	}
	return readDecisions(options.DecisionFile, networkID)
}

// CheckDecisionFile returns the error with which Open would refuse decisionFile, or the revocations that replace a lost one.
func CheckDecisionFile(decisionFile string, networkID chain.Hash) error {
	_, err := loadDecisions(&Options{DecisionFile: decisionFile}, networkID)
	return err
}

// restoreDecisions is loadDecisions, and renews the copy of the revocations.
func restoreDecisions(options *Options, networkID chain.Hash) ([]decision, error) {
	decisions, err := loadDecisions(options, networkID)
	if err != nil {
		return nil, err
	}
	// The file may come from another node, through the signer, or from an earlier release.
	return decisions, options.saveRevocations(decisions)
}

// readDecisions returns prepared decisions, and none if the file does not exist.
func readDecisions(path string, networkID chain.Hash) ([]decision, error) {
	var file decisionsFile
	err := jsonfile.Read(path, &file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil && file.FormatVersion != decisionsFormatVersion {
		err = fmt.Errorf("format_version is %d, expected %d", file.FormatVersion, decisionsFormatVersion)
	}
	for index := 0; err == nil && index < len(file.Decisions); index++ {
		err = file.Decisions[index].verify(networkID)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read the proposals: %w; delete %s, and approve the open proposals again", err, path)
	}
	return file.Decisions, nil
}

// verify prepares the entry, and checks the proofs of possession on which every derived document relies.
func (d *decision) verify(networkID chain.Hash) error {
	if err := d.Entry.prepare(networkID); err != nil {
		return err
	}
	for _, member := range d.Entry.Proposal.Change.Members {
		if err := member.VerifyKey(); err != nil {
			return err
		}
	}
	return nil
}

// Submission is an operator's request to announce a proposal.
type Submission struct {
	Proposal   Proposal `json:"proposal"`
	IsApproved bool     `json:"approved"`
}

// Submit durably announces a proposal, and approves it if requested. It is idempotent, and withdraws no approval.
func (s *Service) Submit(submission Submission) error {
	return s.addDecision(decision{Entry: Entry{Proposal: submission.Proposal, IsApproved: submission.IsApproved}})
}

func (s *Service) addDecision(added decision) error {
	if err := added.verify(s.networkID); err != nil {
		return RejectionError{err}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.readPosition(); err != nil {
		return err
	}
	if state := s.position.classify(&added.Entry); !state.IsActive() {
		return newRejection("proposal %s is %s", added.Entry.id, state)
	}
	var err error
	if added.DocumentHash, err = s.computeDocumentHash(&added.Entry.Proposal.Change); err != nil {
		return RejectionError{err}
	}
	if !added.Entry.IsApproved && s.position.current.FindMember(s.options.Self) < 0 {
		return newRejection("key %s is not in the current committee, so the members ignore its proposals", s.options.Self)
	}

	if previous := s.findDecision(added.Entry.id); previous != nil {
		if added.IsDelegated && (previous.IsRevoked || previous.Entry.IsApproved) {
			return nil
		}
		added.inherit(previous)
	} else {
		added.IsReplaceable = added.IsDelegated
	}
	decisions := slices.DeleteFunc(slices.Clone(s.decisions), func(d decision) bool {
		return d.Entry.id == added.Entry.id || s.position.classify(&d.Entry).isClosed()
	})
	decisions = append(decisions, added)
	err = s.checkLimits(decisions, added.IsDelegated)
	for canDrop := added.IsDelegated; err != nil && canDrop; err = s.checkLimits(decisions, true) {
		decisions, canDrop = s.dropLaterApproval(decisions, added.Entry.id)
	}
	if err != nil {
		return err
	}
	return s.replaceDecisions(decisions)
}

// computeDocumentHash returns the hash of the change's file. It fails unless the change applies to its base and to the current committee.
func (s *Service) computeDocumentHash(change *Change) (hash chain.Hash, err error) {
	document, err := change.apply(s.position.current)
	if err == nil && change.BaseHash != s.position.current.Hash() {
		if document, err = s.options.Store.Committee(change.BaseHash); err == nil {
			document, err = change.apply(document)
		}
	}
	if err != nil {
		return hash, err
	}
	return document.Hash(), nil
}

// inherit keeps the approval and the signatures of an earlier decision on the same change.
func (d *decision) inherit(previous *decision) {
	if previous.Entry.IsApproved && !d.Entry.IsApproved {
		d.Entry.IsApproved, d.IsDelegated = true, previous.IsDelegated
	}
	if !d.Entry.Proposal.isSigned() && len(d.Entry.Proposal.RecordSignatures) <= len(previous.Entry.Proposal.RecordSignatures) {
		d.Entry.Proposal = previous.Entry.Proposal
	}
}

// checkLimits gives automatic approvals half of each limit, so that a listing key cannot exclude an explicit one.
func (s *Service) checkLimits(decisions []decision, isDelegated bool) error {
	countLimit, byteLimit := MaxOpenProposals, maxAnnouncementBytes
	if isDelegated {
		countLimit, byteLimit = countLimit/2, byteLimit/2
	}
	announcement := s.buildAnnouncement(decisions)
	if count, size := len(announcement.Entries), len(encodeJSON(announcement)); count > countLimit || size > byteLimit {
		return newRejection("this node would announce %d proposals of %d bytes, the limit is %d of %d bytes: revoke one first",
			count, size, countLimit, byteLimit)
	}
	if len(decisions) > maxDecisionCount {
		return newRejection("this node has %d open or revoked proposals, which is the limit until one expires", maxDecisionCount)
	}
	return nil
}

func (s *Service) buildAnnouncement(decisions []decision) Announcement {
	var announcement Announcement
	for index := range decisions {
		if d := &decisions[index]; !d.IsRevoked && !s.position.classify(&d.Entry).isClosed() {
			announcement.Entries = append(announcement.Entries, &d.Entry)
		}
	}
	return announcement
}

// findDecision takes a proposal's ID, or the hash of its file. It returns nil for any other hash.
func (s *Service) findDecision(hash chain.Hash) *decision {
	for index := range s.decisions {
		if d := &s.decisions[index]; d.Entry.id == hash || d.DocumentHash == hash && !hash.IsZero() {
			return d
		}
	}
	return nil
}

// Revoke durably withdraws the proposal and the approval that hash names, and prevents an automatic approval.
// It returns the hash of the proposal's file, if known. isKnown is false if no member has announced such a proposal.
func (s *Service) Revoke(hash chain.Hash) (documentHash chain.Hash, isKnown bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.readPosition(); err != nil {
		return documentHash, false, err
	}
	var revoked decision
	if previous := s.findDecision(hash); previous != nil {
		revoked = *previous
	} else if entry := s.findAnnouncedEntry(hash); entry != nil {
		revoked.Entry = *entry
	} else if slices.ContainsFunc(s.documents, func(document *chain.Committee) bool { return document.Hash() == hash }) {
		return documentHash, true, newRejection("document %s follows from approved proposals: revoke those by their IDs", hash)
	} else {
		return documentHash, false, nil
	}
	if s.position.classify(&revoked.Entry) == StateApplied {
		return documentHash, true, newRejection("proposal %s is applied, so its approval cannot be revoked: propose another change instead",
			revoked.Entry.id)
	}
	// The next start verifies every stored decision.
	if err := revoked.verify(s.networkID); err != nil {
		return documentHash, true, RejectionError{err}
	}
	// The file can be approved without a decision. A change that does not apply has no file that can count.
	if revoked.DocumentHash.IsZero() {
		revoked.DocumentHash, _ = s.computeDocumentHash(&revoked.Entry.Proposal.Change)
	}
	revoked.Entry.IsApproved, revoked.IsDelegated, revoked.IsRevoked = false, false, true
	decisions := slices.DeleteFunc(slices.Clone(s.decisions), func(d decision) bool { return d.Entry.id == revoked.Entry.id })
	return revoked.DocumentHash, true, s.replaceDecisions(append(decisions, revoked))
}

// replaceDecisions puts decisions into effect only once they are durable.
func (s *Service) replaceDecisions(decisions []decision) error {
	if err := s.options.saveRevocations(decisions); err != nil {
		return err
	}
	if err := s.options.WriteFile(s.options.DecisionFile, decisionsFile{decisionsFormatVersion, decisions}, 0o600); err != nil {
		return err
	}
	s.decisions = decisions
	s.refresh()
	return nil
}

// TraceApprovals returns the IDs and file hashes of this node's decisions: those whose change is in one of the documents
// committedHashes, and those that are pending or applied.
func (s *Service) TraceApprovals(committedHashes []chain.Hash) (committed, scheduled []chain.Hash, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.readPosition(); err != nil {
		return nil, nil, err
	}
	for index := range s.decisions {
		d := &s.decisions[index]
		names := slices.DeleteFunc([]chain.Hash{d.Entry.id, d.DocumentHash}, chain.Hash.IsZero)
		if state := s.position.classify(&d.Entry); state == StatePending || state == StateApplied {
			scheduled = append(scheduled, names...)
		}
		if slices.ContainsFunc(committedHashes, func(hash chain.Hash) bool {
			document, err := s.options.Store.Committee(hash)
			return err != nil || d.Entry.Proposal.Change.isContainedIn(document)
		}) {
			committed = append(committed, names...)
		}
	}
	return committed, scheduled, nil
}
