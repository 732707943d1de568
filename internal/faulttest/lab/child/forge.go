package child

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
)

var priceDigitPattern = regexp.MustCompile(`"price":\s*"[0.]*[1-9]`)

// forger changes the prices in API responses, also in streams that were opened before it started lying.
type forger struct {
	committee    *chain.Committee
	isLying      func() bool
	countForgery func()
}

func (f forger) wrapHandler(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Header.Del("Accept-Encoding")
		handler.ServeHTTP(&forgingWriter{writer, f}, request)
	})
}

// forgingWriter keeps the length of a response.
type forgingWriter struct {
	http.ResponseWriter
	forger
}

func (w *forgingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *forgingWriter) Write(data []byte) (int, error) {
	if !w.isLying() {
		return w.ResponseWriter.Write(data)
	}
	forged := priceDigitPattern.ReplaceAllFunc(data, func(match []byte) []byte {
		last := len(match) - 1
		return append(match[:last:last], '1'+(match[last]-'0')%9)
	})
	if w.Header().Get("Content-Type") == schema.FramesContentType {
		forged = forgeFrame(data, w.committee)
	}
	if !bytes.Equal(forged, data) {
		w.countForgery()
	}
	return w.ResponseWriter.Write(forged)
}

// forgeFrame changes a round frame at the start of data. Odd rounds get a matching Merkle root, so
// that only the signature gives them away.
func forgeFrame(data []byte, committee *chain.Committee) []byte {
	reader, payload := bytes.NewReader(data), new(bytes.Buffer)
	if schema.ReadFrame(reader, payload, schema.FrameRound, schema.MaxRoundBytes) != nil {
		return data
	}
	round, err := chain.DecodeRound(payload.Bytes())
	if err != nil {
		return data
	}
	for index := range round.Results {
		round.Results[index] = chain.Result{Price: chain.MinPrice, Low: chain.MinPrice, High: chain.MinPrice, Estimate: chain.MinPrice,
			CountedWeight: max(1, round.Results[index].CountedWeight)}
	}
	if round.Header.Round%2 == 1 && len(committee.Pairs) == len(round.Results) {
		round.Header.ResultsRoot = chain.NewResultTree(round.Header.FormatVersion, committee, round.Results).Root()
	}
	end := len(data) - reader.Len()
	return slices.Concat(data[:end-payload.Len()], round.Encode(), data[end:])
}
