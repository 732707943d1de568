package trust

import (
	"context"
	"reflect"

	"github.com/pico-markets/oracle/chain"
)

// GetLoadedCommittee returns the document with the given hash if it is in memory, and else nil.
func (v *Verifier) GetLoadedCommittee(hash chain.Hash) *chain.Committee {
	if hash == v.options.Genesis.Committee.Hash() {
		return v.options.Genesis.Committee
	}
	committee, _ := v.committees.Get(hash)
	return committee
}

// AddCommittee keeps a document in memory. It needs no trust, because headers name committees by hash.
func (v *Verifier) AddCommittee(committee *chain.Committee) {
	v.committees.Add(committee.Hash(), committee)
}

// LoadCommittee returns the document with the given hash.
func (v *Verifier) LoadCommittee(ctx context.Context, source Source, hash chain.Hash) (*chain.Committee, error) {
	if committee := v.GetLoadedCommittee(hash); committee != nil {
		return committee, nil
	}
	committee, err := source.GetCommittee(ctx, hash)
	if err != nil {
		return nil, err
	}
	if committee.Hash() != hash {
		return nil, NewUnverifiableError("committee document has hash %s, expected %s", committee.Hash(), hash)
	}
	v.AddCommittee(committee)
	return committee, nil
}

// VerifyCertificate checks the certificate of header, or of the restart whose base it is, under the committee that header names.
// It does not check that this committee was active.
func (v *Verifier) VerifyCertificate(ctx context.Context, source Source, header *chain.CertifiedHeader) error {
	if err := v.checkForm(header); err != nil {
		return MarkUnverifiable(err)
	}
	if v.hasCertificate(header) {
		return nil
	}
	committee, err := v.LoadCommittee(ctx, source, header.CommitteeHash)
	if err != nil {
		return err
	}

	mutex := &v.certificateMutexes[header.HeaderHash[0]]
	mutex.Lock()
	defer mutex.Unlock()
	if v.hasCertificate(header) {
		return nil
	}
	if err := header.VerifyLink(header.NetworkID, committee, &header.Certificate); err != nil {
		return MarkUnverifiable(err)
	}
	v.certificates.Add(header.HeaderHash, header.Certificate)
	return nil
}

func (v *Verifier) hasCertificate(header *chain.CertifiedHeader) bool {
	certificate, isCached := v.certificates.Get(header.HeaderHash)
	return isCached && reflect.DeepEqual(certificate, header.Certificate)
}

// followHandovers verifies the handovers that lead from the next committee of root to that of header, and then header's certificate.
// It returns those handovers. Each pairing check proves one more term or ends the search, so source cannot cause any other work.
func (v *Verifier) followHandovers(
	ctx context.Context, source Source, root *Checkpoint, header *chain.CertifiedHeader,
) (handovers []*chain.CertifiedHeader, err error) {
	var page []chain.CertifiedHeader
	for hash, previousRound := root.Header.NextCommitteeHash, uint64(0); hash != header.CommitteeHash; page = page[1:] {
		if len(page) == 0 {
			if page, err = source.GetHandovers(ctx, hash); err != nil {
				return nil, err
			}
		}
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case len(page) == 0 || page[0].Round >= header.Round || page[0].Round <= previousRound:
			return nil, NewUnverifiableError("no handover leads to committee %s of round %d", header.CommitteeHash, header.Round)
		case page[0].CommitteeHash != hash:
			return nil, NewUnverifiableError("handovers[%d] has committee_hash %s, expected %s",
				len(handovers), page[0].CommitteeHash, hash)
		case !page[0].IsHandover():
			return nil, NewUnverifiableError("handovers[%d], round %d, names no new committee", len(handovers), page[0].Round)
		}
		if err := v.VerifyCertificate(ctx, source, &page[0]); err != nil {
			return nil, err
		}
		handovers, hash, previousRound = append(handovers, &page[0]), page[0].NextCommitteeHash, page[0].Round
	}
	return handovers, v.VerifyCertificate(ctx, source, header)
}
