package consensus_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/faulttest/mutation"
)

// A search that finds nothing shows little, unless it finds each defect that is put into the rules.
func TestExplorerFindsKnownDefects(t *testing.T) {
	if !*isLong {
		t.Skip("needs -long")
	}
	t.Parallel()

	for name, test := range map[string]struct {
		path, old, new    string
		search, violation string
	}{
		"only the highest notarization exempts from inclusion": {
			"voting.go", "case i.isNotarized(blockHash):", "case i.notarization != nil && i.notarization.BlockHash == blockHash:",
			"seals", "progress:",
		},
		"only the highest notarization releases a lock": {
			"lock.go", "if blockHash != excludedHash {", "if blockHash != excludedHash && view == i.notarization.View {",
			"seals", "progress:",
		},
		"no lock": {
			"voting.go", "case i.lock != nil && i.lock.blockHash != blockHash:", "case false:",
			"quick_seals", "agreement:",
		},
		"the nullification of a later view releases a lock": {
			"lock.go", "i.IsNullified(view) ||", "i.IsNullified(view) || i.IsNullified(view+1) ||",
			"seals", "agreement:",
		},
		"finalize after a vote in a later view": {
			"voting.go", "case i.lastNotarizeView > view:", "case false:",
			"quick_seals", "agreement:",
		},
		"finalize after nullify": {
			"voting.go", "i.HasVoted(view, chain.Nullify) ||", "",
			"quick_seals", "equivocation:",
		},
		"no inclusion rule": {
			"voting.go", "block.Members.Contains(i.frozen.Members)", "true",
			"quick_seals", "inclusion:",
		},
		"fast finality for seals": {
			"voting.go", "block.Round != nil && block.Round.Header.CountsAllSealed()", "block.Members.Count() == 4",
			"quick_seals", "fast finality:",
		},
		"a certificate is not logged": {
			"certificate.go", "i.config.Effects.RecordCertificate(certificate.Message)", "",
			"quick_seals", "restart:",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			replacement := mutation.Replacement{Path: test.path, Old: test.old, New: test.new}
			output, err := replacement.RunTests(t.Context(), "-run", "^TestAllExecutionsAreSafeAndMakeProgress$/^"+test.search+"$", "-long")
			require.NoError(t, err)
			require.Contains(t, output, test.violation)
		})
	}
}
