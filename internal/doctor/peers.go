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
	saved, _ := p2p.ReadAddressFile(filepath.Join(e.home.DataDirectory, p2p.AddressFileName)) // The node ignores a bad file too.
	addresses := map[chain.MemberKey]chain.AddressRecord{}
	for _, record := range slices.Concat(e.home.Genesis.Addresses, e.home.Seeds, saved) {
		if previous, isKnown := addresses[record.PublicKey]; !isKnown || record.Sequence > previous.Sequence {
			addresses[record.PublicKey] = record
		}
	}
	addresses[e.home.Key.PublicKey()] = chain.AddressRecord{Address: e.home.Config.Peer.AdvertisedAddress}
	return addresses
}

// checkPeers only opens TCP connections: the peers would take a handshake with the node's key for a
// duplicate. An open port proves little, so a running node's status decides.
func (e *examination) checkPeers(ctx context.Context) Finding {
	members, addresses := e.committee.Members, e.collectAddresses()
	errs := runProbes(len(members), func(index int) error {
		member := members[index]
		record, isKnown := addresses[member.PublicKey]
		isSelf := member.PublicKey == e.home.Key.PublicKey()
		switch {
		case isSelf && e.status == nil, !isSelf && e.status != nil && !slices.Contains(e.status.MissingMembers, member.Name):
			return nil
		case !isKnown:
			return fmt.Errorf("%s: no address is known", member.Name)
		}
		conn, err := (&net.Dialer{Timeout: e.timeout}).DialContext(ctx, "tcp", record.Address)
		if err != nil {
			return fmt.Errorf("%s: %w", member.Name, err)
		}
		_ = conn.Close()
		if !isSelf && e.status != nil {
			return fmt.Errorf("%s: %s is open, but the member does not answer there", member.Name, record.Address)
		}
		return nil
	})
	failureCount, failures := summarizeFailures(errs)
	severity := SeverityOK
	if failureCount > 0 {
		severity = SeverityWarning
	}
	status := e.status
	if status == nil {
		return newFinding(severity, "%d of %d members of %s are reachable%s", len(members)-failureCount, len(members), e.nameCommittee(), failures)
	}
	if status.NeededWeight > 0 && e.hasLaunched() {
		severity = SeverityFailure
	}
	return newFinding(severity, "%d of %d members of %s answer, connected weight is %d of %d%s%s", len(members)-len(status.MissingMembers), len(members),
		e.nameCommittee(), status.ConnectedWeight, status.TotalWeight, describeMissingMembers(status), failures)
}

func (e *examination) checkUpstreams(ctx context.Context) Finding {
	upstreams := e.home.Config.Gateway.Upstreams
	failureCount, failures := summarizeFailures(runProbes(len(upstreams), func(index int) error {
		_, err := e.fetchStatus(ctx, upstreams[index])
		return err
	}))
	severity := SeverityOK
	switch {
	case failureCount == len(upstreams):
		severity = SeverityFailure
	case failureCount > 0:
		severity = SeverityWarning
	}
	return newFinding(severity, "%d of %d upstreams answer for this network%s", len(upstreams)-failureCount, len(upstreams), failures)
}
