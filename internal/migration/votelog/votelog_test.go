package votelog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/internal/protocol/wire"
)

func TestFrozenSetOfFormat1IsRestoredBeforeTheBlocksThatOmitItsEntries(t *testing.T) {
	first, frozen, last := &wire.Block{Hash: []byte{1}}, &wire.Block{Hash: []byte{2}}, &wire.Block{Hash: []byte{3}}
	require.Equal(t, []*wire.Block{frozen, first, last}, listBlocks([]*wire.Record{
		{Body: &wire.Record_Block{Block: first}}, {}, {Body: &wire.Record_Frozen{Frozen: frozen}}, {Body: &wire.Record_Block{Block: last}},
	}))
}
