package chain_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/internal/testsupport/chaintest"
)

func TestOneResultDecodesAsInItsRound(t *testing.T) {
	for _, builder := range []*chaintest.Builder{chaintest.NewBuilder(4, 3, 1000), chaintest.NewFormat1Builder(4, 3, 1000)} {
		builder.Extend(chaintest.Options{})
		expected, _ := builder.Extend(chaintest.Options{})
		data := expected.Encode()
		for index, expectedResult := range append([]chain.Result{{}}, expected.Results...) {
			round, result, err := chain.DecodeRoundResult(data, func(*chain.Header) int { return index - 1 })
			require.NoError(t, err)
			require.Equal(t, &chain.Round{Header: expected.Header, Certificate: expected.Certificate, Frontier: expected.Frontier}, round)
			require.Equal(t, expectedResult, result)
		}
		_, _, err := chain.DecodeRoundResult(data, func(*chain.Header) int { return 3 })
		require.ErrorContains(t, err, "result 3 is beyond the 3 results")
		_, _, err = chain.DecodeRoundResult(data[:len(data)-1], func(*chain.Header) int { panic("the header is not to be trusted") })
		require.ErrorContains(t, err, "truncated")
	}
}
