package doctor

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/home/admin"
	"github.com/pico-markets/oracle/internal/p2p"
)

const (
	maxConcurrentProbes = 256
	maxListedFailures   = 5
)

// runProbes returns the error of probe for each index below count.
func runProbes(count int, probe func(index int) error) []error {
	errs := make([]error, count)
	var group errgroup.Group
	group.SetLimit(maxConcurrentProbes)
	for index := range count {
		group.Go(func() error {
			errs[index] = probe(index)
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	return errs
}

// summarizeFailures returns the number of errors, and a suffix that quotes the first few.
func summarizeFailures(errs []error) (count int, suffix string) {
	var messages []string
	for _, err := range errs {
		if err == nil {
			continue
		}
		if count++; count <= maxListedFailures {
			messages = append(messages, "; "+err.Error())
		}
	}
	if count > maxListedFailures {
		messages = append(messages, fmt.Sprintf("; and %d more", count-maxListedFailures))
	}
	return count, strings.Join(messages, "")
}

// collectAddresses returns the address that the node would dial for each key.
func (e *examination) collectAddresses() map[chain.MemberKey]chain.AddressRecord {
	var saved []chain.AddressRecord
	for _, directory := range []string{e.home.DataDirectory, admin.GetDirectory(e.home.Directory)} {
		records, _ := p2p.ReadAddressFile(filepath.Join(directory, p2p.AddressFileName)) // The node ignores a corrupt file too.
		saved = append(saved, records...)
	}
	addresses := map[chain.MemberKey]chain.AddressRecord{}
	for _, record := range slices.Concat(e.home.Genesis.Addresses, e.home.Seeds, saved) {
		if previous, isKnown := addresses[record.PublicKey]; !isKnown || record.Sequence > previous.Sequence {
			addresses[record.PublicKey] = record
		}
	}
	addresses[e.home.GetMemberKey()] = chain.AddressRecord{Address: e.home.Config.Peer.AdvertisedAddress}
	return addresses
}

// probeMember only opens a TCP connection: the peer would take a handshake with the node's key for a duplicate.
// An open port proves little, so a running node's status decides.
func (e *examination) probeMember(ctx context.Context, member chain.Member, addresses map[chain.MemberKey]chain.AddressRecord) error {
	record, isKnown := addresses[member.PublicKey]
	isSelf := member.PublicKey == e.home.GetMemberKey()
	isRunning := e.status != nil
	switch {
	case isSelf && !isRunning, !isSelf && isRunning && !slices.Contains(e.status.MissingMembers, member.Name):
		return nil
	case !isKnown:
		return fmt.Errorf("%s: no address is known", member.Name)
	}

	conn, err := (&net.Dialer{Timeout: e.timeout}).DialContext(ctx, "tcp", record.Address)
	if err != nil {
		return fmt.Errorf("%s: %w", member.Name, err)
	}
	_ = conn.Close()
	if !isSelf && isRunning {
		return fmt.Errorf("%s: %s is open, but the member does not answer there", member.Name, record.Address)
	}
	return nil
}

func (e *examination) checkPeers(ctx context.Context) Finding {
	members := e.committee.Members
	addresses := e.collectAddresses()
	failureCount, failures := summarizeFailures(runProbes(len(members), func(index int) error {
		return e.probeMember(ctx, members[index], addresses)
	}))
	severity := SeverityOK
	if failureCount > 0 {
		severity = SeverityWarning
	}

	status := e.status
	if status == nil {
		return newFinding(severity, "%d of %d members of %s are reachable%s",
			len(members)-failureCount, len(members), e.nameCommittee(), failures)
	}
	// The status of protocol 1 has ConnectedWeight, but no NeededWeight and no members.
	if e.hasLaunched() && (status.NeededWeight > 0 || len(status.Members) == 0 && !e.committee.IsQuorum(status.ConnectedWeight)) {
		severity = SeverityFailure
	}
	weight := fmt.Sprintf("connected weight is %d of %d", status.ConnectedWeight, status.TotalWeight)
	if len(status.Members) == 0 {
		return newFinding(severity, "%s%s", weight, failures)
	}
	return newFinding(severity, "%d of %d members of %s answer, %s%s%s",
		len(members)-len(status.MissingMembers), len(members), e.nameCommittee(), weight, describeMissingMembers(status), failures)
}
