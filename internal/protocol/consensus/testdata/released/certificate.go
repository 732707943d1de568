package consensus

import (
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/protocol/wire"
)

// ReceiveCertificate verifies a certificate that member forwarded, unless it would change nothing.
func (i *Instance) ReceiveCertificate(member int, message *wire.Certificate) {
	certificate, blockHash, ok := message.Parse()
	switch {
	case !ok:
		i.config.Effects.ReportDrop(wire.DropMalformed)
	case !i.needsCertificate(certificate.Kind, certificate.View):
	case i.config.Offenders.Has(member):
		i.config.Effects.ReportDrop(wire.DropExcludedMember)
	case !i.verifyCertificate(certificate, blockHash):
		i.markOffender(member)
	default:
		i.acceptCertificate(wire.NewCertificate(certificate, blockHash))
	}
}

// verifyCertificate requires signers of quorum weight, so that any two certificates share an honest one.
func (i *Instance) verifyCertificate(certificate *chain.Certificate, blockHash chain.Hash) bool {
	check, err := certificate.Claim(i.config.Committee, i.config.Scope, i.config.Height, blockHash)
	return err == nil && i.config.Verifier.VerifyClaims(check)
}

func (i *Instance) needsCertificate(kind chain.VoteKind, view uint32) bool {
	switch {
	case i.decision != nil:
		return false
	case kind == chain.Notarize:
		return i.notarization == nil || view > i.notarization.View || view == 0 && i.firstNotarization == nil
	case kind == chain.Nullify:
		return view >= i.getFirstView() && !i.IsNullified(view)
	default:
		return true
	}
}

func (i *Instance) acceptCertificate(message *wire.Certificate) {
	i.RestoreCertificate(message)
	i.config.Effects.RecordCertificate(message)
}

// RestoreCertificate applies a certificate from this member's log.
func (i *Instance) RestoreCertificate(message *wire.Certificate) {
	parsed, blockHash, ok := message.Parse()
	if !ok || !i.needsCertificate(parsed.Kind, parsed.View) {
		return
	}
	certificate := &Certificate{parsed, blockHash, message}
	switch parsed.Kind {
	case chain.Finalize:
		i.decision = certificate
		return
	case chain.Notarize:
		if parsed.View == 0 {
			i.firstNotarization = certificate
		}
		if i.notarization == nil || parsed.View > i.notarization.View {
			i.notarization = certificate
		}
	}
	i.getView(parsed.View).certificates[parsed.Kind] = certificate
	i.releaseLock()
	i.enterView(parsed.View + 1)
}
