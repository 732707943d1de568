package consensus

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// ReceiveCertificate verifies a certificate that member forwarded, unless an equivalent one is held.
func (i *Instance) ReceiveCertificate(member int, message *wire.Certificate) {
	certificate, blockHash, ok := message.Parse()
	if !ok {
		i.config.Host.ReportDrop(wire.DropMalformed)
		return
	}
	if state := i.views[certificate.View]; i.decision != nil || state != nil && state.certificates[certificate.Kind] != nil {
		return
	}
	if i.config.Offenders.Has(member) {
		i.config.Host.ReportDrop(wire.DropOffender)
		return
	}
	claim, err := certificate.Claim(i.config.Committee, i.config.NetworkID, i.config.Height, blockHash)
	if err != nil || !i.config.Verifier.VerifyClaims(claim) {
		i.markOffender(member)
		return
	}
	i.acceptCertificate(wire.NewCertificate(certificate, blockHash))
}

// RestoreCertificate applies a certificate from this member's log.
func (i *Instance) RestoreCertificate(certificate *wire.Certificate) {
	kind := chain.VoteKind(certificate.GetKind())
	i.getView(certificate.GetView()).certificates[kind] = certificate
	if kind == chain.Finalize {
		i.decision = certificate
		return
	}
	if kind == chain.Notarize {
		i.unfinalized = append(i.unfinalized, certificate)
	}
	i.view = max(i.view, certificate.GetView()+1)
}

func (i *Instance) acceptCertificate(certificate *wire.Certificate) {
	i.RestoreCertificate(certificate)
	i.config.Host.LogCertificate(certificate)
	if certificate.GetView() > 0 && chain.VoteKind(certificate.GetKind()) != chain.Nullify {
		i.nominateProposer(certificate)
	}
	if i.decision != nil {
		i.unforwarded = nil
	}
	i.unforwarded = append(i.unforwarded, certificate)
}

func (i *Instance) forwardCertificates() {
	for _, certificate := range i.unforwarded {
		i.config.Host.Broadcast(i.wrapCertificate(certificate))
	}
	i.unforwarded = nil
}

func (i *Instance) checkFastFinality() {
	notarization := i.getView(0).certificates[chain.Notarize]
	if i.decision == nil && notarization != nil && i.requireBlock(notarization) && i.config.Host.IsFastFinal(chain.Hash(notarization.GetBlockHash())) {
		i.decision = notarization
	}
}

// findParent walks back from view over nullified views. It stops at the first notarization that
// isCandidate accepts and returns it; nil means that all earlier views are nullified.
// ok is false if the walk meets a view that may have been finalized.
func (i *Instance) findParent(view uint32, isCandidate func(hash chain.Hash) bool) (notarization *wire.Certificate, ok bool) {
	for ; view > 0; view-- {
		certificates := &i.getView(view - 1).certificates
		if notarization := certificates[chain.Notarize]; notarization != nil && isCandidate(chain.Hash(notarization.GetBlockHash())) {
			return notarization, true
		}
		if certificates[chain.Nullify] == nil {
			return nil, false
		}
	}
	return nil, true
}
