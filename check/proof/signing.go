package proof

import blst "github.com/supranational/blst/bindings/go"

// DeriveBLSKey returns the voting key of a member's seed.
func DeriveBLSKey(seed Hash) *blst.SecretKey {
	return blst.KeyGen(seed[:], newMessage(Format1, "bls-key"))
}

// Certify returns a finalization of header by the committee's first len(seeds) members.
func Certify(committee *Committee, header *Header, seeds []Hash) Certificate {
	vote := Vote{Kind: "finalize", BlockHash: header.ComputeHash()}
	signers := NewBitmap(len(committee.Members))
	var aggregate blst.P1Aggregate
	for index, seed := range seeds {
		aggregate.Add(new(blst.P1Affine).Sign(DeriveBLSKey(seed), vote.BuildMessage(header.GetScope(), header.Height),
			[]byte(signatureTag)),
			false)
		signers.SetBit(index)
	}
	return Certificate{Vote: Vote{Kind: vote.Kind, Signature: aggregate.ToAffine().Compress()}, Signers: signers}
}
