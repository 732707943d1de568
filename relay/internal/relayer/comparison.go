package relayer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/chain/trust"
	"github.com/pico-markets/oracle/client"
	"github.com/pico-markets/oracle/internal/apiclient"
	"github.com/pico-markets/oracle/relay/internal/contract"
)

const (
	// maxChallengedTerms bounds the search for the handover at which a verifier has left the oracle's chain.
	maxChallengedTerms = 32
	maxForkClaims      = 4
	comparisonTimeout  = time.Minute
)

// termPair is the verifier's committee, with the committee and the incarnation of an endpoint's latest round.
type termPair struct {
	verifierCommittee, endpointCommittee chain.Hash
	endpointIncarnation                  uint64
}

// comparison compares headers of the verifier with one endpoint's chain, in the background. It trusts the endpoint's word that
// they agree. A conflict counts only with a certificate of a committee that the verifier knows.
type comparison struct {
	*environment
	endpoint *apiclient.Client
	reader   contract.Reader
	state    *contract.State
	terms    []client.Term
	headers  []acceptedHeader
	latest   *chain.CertifiedHeader

	// auditedTerm is the last pair for which the verifier's handovers were in the endpoint's chain.
	auditedTerm termPair
	// agreed headers are in that chain, or a restart has dropped them.
	agreed, conflicts []headerID
	evidence          []*action
	duration          time.Duration
	err               error
}

func newHeaderID(round uint64, hash chain.Hash) headerID { return headerID{round, [15]byte(hash[:])} }

func (c *comparison) getTipID() headerID { return headerID{c.state.Round, c.state.HashPrefix} }

func (c *comparison) compareAll(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
	defer cancel()
	defer func(start time.Time) { c.duration = time.Since(start) }(time.Now())
	answer, err := c.endpoint.GetLatestRound(ctx, false)
	if apiclient.GetErrorCode(err) == schema.CodeFork {
		c.err = c.addForkClaims(ctx)
		return
	}
	if c.err = err; err != nil {
		return
	}
	c.latest = new(chain.NewCertifiedHeader(answer.Round))
	c.err = c.compareHandovers(ctx)
	for _, header := range c.headers {
		err := c.compareHeader(ctx, header)
		if c.err == nil {
			c.err = err
		}
		if err != nil && apiclient.GetErrorCode(err) == "" {
			break
		}
	}
	if len(c.conflicts) > 0 && c.state.Round > c.latest.Round && c.latest.CommitteeHash == c.state.CommitteeHash {
		c.err = errors.Join(c.err, c.challengePinnedTip(ctx))
	}
}

func (c *comparison) addEvidence(name string, header contract.SignedHeader, encode func() ([]byte, error)) {
	c.evidence = append(c.evidence, newAction(name, header.Round, c.state, func(context.Context) ([]byte, error) { return encode() }))
}

// addForkClaims takes the evidence of an endpoint that serves no round because it has seen a fork.
func (c *comparison) addForkClaims(ctx context.Context) error {
	list, err := apiclient.GetJSON[schema.ForkList](ctx, c.endpoint, "/v1/forks", schema.MaxForkElements)
	if err != nil {
		return err
	}
	for _, fork := range list.Forks[:min(len(list.Forks), maxForkClaims)] {
		var verifiedCount int
		for _, header := range []*chain.CertifiedHeader{&fork.Stored, &fork.Conflicting} {
			signed, term, verifyErr := c.verifyHeader(ctx, header)
			if err = errors.Join(err, verifyErr); signed != nil {
				verifiedCount++
				c.challengeHandover(*signed, term)
			}
		}
		if verifiedCount == 2 && chain.CheckSameChain(&fork.Stored.Header, &fork.Conflicting.Header) != nil {
			c.evidence = append(c.evidence, c.newForkAction(c.state, &fork.Stored, &fork.Conflicting, nil))
		}
	}
	return err
}

// verifyHeader returns nil unless the verifier's active committee has signed header, or one whose keys still count as evidence.
// term is zero for the active one.
func (c *comparison) verifyHeader(ctx context.Context, header *chain.CertifiedHeader) (
	_ *contract.SignedHeader, term contract.RetiredTerm, err error,
) {
	if header.CommitteeHash != c.state.CommitteeHash {
		term, err = c.reader.ReadRetiredTerm(ctx, c.Verifier, header.CommitteeHash)
		if err != nil || c.Oracle.Now().After(term.EvidenceDeadline) {
			return nil, term, err
		}
	}
	committee, err := c.endpoint.GetCommittee(ctx, header.CommitteeHash)
	if err == nil {
		err = header.VerifyLink(c.settings.NetworkID, committee, &header.Certificate)
	}
	if err != nil {
		return nil, term, err
	}
	return &contract.SignedHeader{CertifiedHeader: header, Committee: committee, HasStoredKeys: c.state.HasKeysOf(header.CommitteeHash)},
		term, nil
}

// fetchLastHeader returns the unverified newest header of a committee in the endpoint's chain, or nil.
func (c *comparison) fetchLastHeader(ctx context.Context, committeeHash chain.Hash) (*chain.CertifiedHeader, error) {
	if c.latest.CommitteeHash == committeeHash {
		return c.latest, nil
	}
	handovers, err := c.endpoint.GetHandovers(ctx, committeeHash)
	switch {
	case err != nil && apiclient.GetErrorCode(err) != schema.CodeNotFound:
		return nil, err
	case len(handovers) == 0 || handovers[0].CommitteeHash != committeeHash:
		return nil, nil
	}
	return &handovers[0], nil
}

// compareHandovers compares each handover that the verifier can still revoke with the last header of that committee.
func (c *comparison) compareHandovers(ctx context.Context) error {
	pair := termPair{c.state.CommitteeHash, c.latest.CommitteeHash, c.latest.Incarnation}
	if pair == c.auditedTerm {
		return nil
	}
	c.auditedTerm = termPair{}
	committeeHashes, isAudited := []chain.Hash{c.latest.CommitteeHash}, true
	for _, term := range c.terms[max(0, len(c.terms)-maxChallengedTerms):] {
		if term.CommitteeHash != c.latest.CommitteeHash {
			committeeHashes = append(committeeHashes, term.CommitteeHash)
		}
	}
	for _, committeeHash := range slices.DeleteFunc(committeeHashes, func(hash chain.Hash) bool { return hash == c.state.CommitteeHash }) {
		isAgreed, err := c.compareHandover(ctx, committeeHash)
		if err != nil {
			return err
		}
		if isAudited = isAgreed; !isAgreed {
			break
		}
	}
	if isAudited {
		c.auditedTerm = pair
	}
	return nil
}

// compareHandover returns false if the endpoint contradicts the verifier's handover of a committee, or has not reached it.
func (c *comparison) compareHandover(ctx context.Context, committeeHash chain.Hash) (isAgreed bool, err error) {
	term, err := c.reader.ReadRetiredTerm(ctx, c.Verifier, committeeHash)
	if err != nil || c.Oracle.Now().After(term.EvidenceDeadline) {
		return true, err
	}
	last, err := c.fetchLastHeader(ctx, committeeHash)
	if last == nil || last.Hash() == term.HandoverHash {
		return true, err
	}
	signed, term, err := c.verifyHeader(ctx, last)
	if signed != nil {
		c.challengeHandover(*signed, term)
	}
	return false, err
}

// challengeHandover adds header as evidence if it contradicts the handover of its retired committee.
func (c *comparison) challengeHandover(header contract.SignedHeader, term contract.RetiredTerm) {
	if !term.HandoverHash.IsZero() && header.Hash() != term.HandoverHash && (header.IsHandover() || header.Round >= term.EndRound) {
		c.conflicts = append(c.conflicts, newHeaderID(term.EndRound, term.HandoverHash))
		c.addEvidence("challenge", header, func() ([]byte, error) { return contract.EncodeChallenge(header) })
	}
}

func (c *comparison) compareHeader(ctx context.Context, accepted acceptedHeader) error {
	rival, isAgreed, err := c.findRival(ctx, accepted.headerID)
	if isAgreed {
		c.agreed = append(c.agreed, accepted.headerID)
	}
	if rival == nil {
		return err
	}
	c.conflicts = append(c.conflicts, accepted.headerID)
	switch {
	case accepted.headerID != c.getTipID() || rival.CommitteeHash != c.state.CommitteeHash:
	case rival.IsHandover() && rival.Round < accepted.round:
		c.evidence = append(c.evidence, c.newHandoverAction(c.state, *rival))
	default:
		c.addEvidence("history", *rival, func() ([]byte, error) { return contract.SubmitHistory.Encode(*rival, &rival.Header, nil) })
	}
	if accepted.logged != nil {
		c.addEvidence("fork", *rival, func() ([]byte, error) { return accepted.logged.EncodeFork(*rival) })
	}
	return nil
}

// findRival returns a verified header of the endpoint that no chain contains together with the header id. Without one, isAgreed
// says whether the endpoint's chain has that header, or a restart that explains its absence.
func (c *comparison) findRival(ctx context.Context, id headerID) (rival *contract.SignedHeader, isAgreed bool, err error) {
	header := c.latest
	// An incarnation certifies no round from the next restart on.
	hasMissedRestart := id == c.getTipID() && header.Incarnation < c.state.Incarnation && header.Round >= c.state.Incarnation
	if !hasMissedRestart {
		if header.Round < id.round {
			return nil, false, nil
		}
		if header, err = c.fetchFirstHeader(ctx, id.round); err != nil {
			return nil, false, err
		}
		if newHeaderID(header.Round, header.Hash()) == id {
			return nil, true, nil
		}
		if header, err = c.selectRival(ctx, id, header); header == nil {
			return nil, err == nil, err
		}
	}
	rival, term, err := c.verifyHeader(ctx, header)
	if term.IsRestartBase && !header.IsHandover() && header.Round < term.EndRound {
		return nil, false, err // The endpoint still has the orphans of that restart.
	}
	return rival, false, err
}

// selectRival takes the header that the endpoint's chain has in place of id. It returns nil if a restart explains that.
func (c *comparison) selectRival(ctx context.Context, id headerID, first *chain.CertifiedHeader) (*chain.CertifiedHeader, error) {
	if first.CommitteeHash != c.state.CommitteeHash || first.Round > id.round {
		// The committee may have handed over before that round, so that the verifier does not know the signers of first.
		last, err := c.fetchLastHeader(ctx, c.state.CommitteeHash)
		if err != nil && apiclient.GetErrorCode(err) != schema.CodePruned {
			return nil, err
		}
		if last != nil && last.IsHandover() && last.Round < id.round {
			first = last
		}
	}
	if first.IsUnknown(id.round) || first.Certificate.Kind == chain.Restart && first.Certificate.Incarnation > id.round {
		return nil, nil
	}
	if first.Round > id.round && first.PreviousRound > 0 {
		// After a restart whose base is a handover, the next committee keeps the incarnation.
		if parent, err := c.fetchFirstHeader(ctx, first.PreviousRound); err == nil && parent.IsHandover() &&
			parent.Certificate.Kind == chain.Restart && parent.Certificate.Incarnation > id.round {
			return nil, nil
		}
	}
	return first, nil
}

// fetchFirstHeader returns the endpoint's first header from round on. round is at most that of its latest one.
func (c *comparison) fetchFirstHeader(ctx context.Context, round uint64) (*chain.CertifiedHeader, error) {
	if c.latest.PreviousRound < round {
		return c.latest, nil
	}
	header, err := c.endpoint.GetFirstHeader(ctx, round)
	if err != nil {
		return nil, err
	}
	return header, trust.CheckFirstRound(&header.Header, round)
}

// challengePinnedTip handles a forged branch that stays ahead of the oracle, without its events. It pins the tip until the
// endpoint has reached that round.
func (c *comparison) challengePinnedTip(ctx context.Context) error {
	pinned, err := c.reader.ReadPinnedTip(ctx, c.Verifier, c.Account.Address)
	if err != nil {
		return err
	}
	if !slices.ContainsFunc(c.conflicts, func(id headerID) bool { return id.round <= pinned.Round }) {
		c.evidence = append(c.evidence, newAction("pin", c.state.Round, c.state, func(context.Context) ([]byte, error) {
			return contract.Verifier.EncodeCall("pinTip"), nil
		}))
		return nil
	}
	rival, _, err := c.findRival(ctx, headerID{pinned.Round, pinned.HashPrefix})
	if rival != nil {
		c.addEvidence("challenge", *rival, func() ([]byte, error) { return contract.ChallengeTip.Encode(*rival, &rival.Header, nil) })
	}
	return err
}
