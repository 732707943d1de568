package cli_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/api/apitest"
	"github.com/pico-markets/oracle/internal/cli"
)

func TestGenesisTimeInThePastGivesAWarning(t *testing.T) {
	t.Parallel()
	for age, isExpired := range map[time.Duration]bool{time.Hour: false, 365 * 24 * time.Hour: true} {
		var warnings bytes.Buffer
		root := cli.NewRootCommand()
		root.SetArgs([]string{"genesis", "verify", apitest.NewNetwork(4, 1, time.Now().Add(-age)).WriteGenesis(t)})
		root.SetOut(io.Discard)
		root.SetErr(&warnings)
		require.NoError(t, root.Execute())
		assert.Equal(t, isExpired, bytes.Contains(warnings.Bytes(), []byte("over 14 days ago")), warnings.String())
	}
}
