package apitest

import (
	"net/http"

	"github.com/pico-markets/oracle/api/schema"
)

// minRoundFilter removes schema.MinRoundHeader from a response.
type minRoundFilter struct{ http.ResponseWriter }

func (f minRoundFilter) WriteHeader(status int) {
	f.Header().Del(schema.MinRoundHeader)
	f.ResponseWriter.WriteHeader(status)
}

func (f minRoundFilter) Write(data []byte) (int, error) {
	f.Header().Del(schema.MinRoundHeader)
	return f.ResponseWriter.Write(data)
}

func (f minRoundFilter) Unwrap() http.ResponseWriter { return f.ResponseWriter }
