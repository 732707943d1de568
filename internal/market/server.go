package market

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// FaultStatus is an element of the response to GET /faults, which follows the order of Config.Faults.
type FaultStatus struct {
	Kind string `json:"kind"`
	// ResponseCount is the number of vendor responses that the fault has altered in this process.
	ResponseCount uint64 `json:"response_count"`
}

type responseBuffers struct {
	quotes quoteSet
	body   []byte
}

var bufferPool = sync.Pool{New: func() any { return &responseBuffers{} }}

var invalidPrices = []string{"0", "-1.5", "NaN", "", "1e40", "1e-40", "12,5"}

// NewHandler returns the simulator's HTTP API: /vendors/{vendor}/..., /truth, /faults and /healthz.
func (m *Market) NewHandler() http.Handler {
	mux := http.NewServeMux()
	for index := range shapes {
		vendorShape := &shapes[index]
		prefixes := vendorShape.formatEntryPrefixes(m.listings)
		mux.HandleFunc("GET /vendors/{vendor}"+vendorShape.path, func(writer http.ResponseWriter, request *http.Request) {
			m.serveQuotes(writer, request, vendorShape, prefixes)
		})
	}
	mux.HandleFunc("GET /truth", m.serveTruth)
	mux.HandleFunc("GET /faults", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, m.FaultStatuses())
	})
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	return mux
}

// Serve answers requests on listener until ctx ends.
func (m *Market) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{Handler: m.NewHandler(), ReadHeaderTimeout: 10 * time.Second}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// FaultStatuses tells which faults have taken effect.
func (m *Market) FaultStatuses() []FaultStatus {
	statuses := make([]FaultStatus, len(m.faults))
	for index, fault := range m.faults {
		statuses[index] = FaultStatus{fault.Kind, fault.responseCount.Load()}
	}
	return statuses
}

func (m *Market) serveTruth(writer http.ResponseWriter, request *http.Request) {
	at := time.Now()
	if query := request.URL.Query(); query.Has("time_ms") {
		timeMs, err := strconv.ParseUint(query.Get("time_ms"), 10, 53)
		if err != nil {
			writeError(writer, http.StatusBadRequest, "invalid_argument", fmt.Sprintf("time_ms is %.50q, expected Unix milliseconds", query.Get("time_ms")))
			return
		}
		at = time.UnixMilli(int64(timeMs))
	}
	prices := make(map[string]chain.Price, len(m.listings))
	for index, price := range m.TruePrices(at) {
		prices[m.listings[index].pair] = price
	}
	writeJSON(writer, http.StatusOK, prices)
}

func (m *Market) serveQuotes(writer http.ResponseWriter, request *http.Request, vendorShape *shape, prefixes []string) {
	vendor, err := strconv.Atoi(request.PathValue("vendor"))
	if err != nil || vendor < 0 || vendor >= m.config.Vendors {
		writeError(writer, http.StatusNotFound, "not_found", fmt.Sprintf("vendor is %.50q, expected 0 to %d", request.PathValue("vendor"), m.config.Vendors-1))
		return
	}
	nodeText := cmp.Or(request.URL.Query().Get("node"), "0")
	node, err := strconv.ParseUint(nodeText, 10, 64)
	if err != nil {
		writeError(writer, http.StatusBadRequest, "invalid_argument", fmt.Sprintf("node is %.50q, expected a non-negative integer", nodeText))
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	now := time.Now()
	appendPrice, isTruncated := appendDecimal, false
	if outage := m.findOutage(vendor, now); outage != nil {
		// Successive responses rotate through the variants of the mode.
		variant := outage.responseCount.Add(1)
		switch {
		case outage.Mode == ModeHang:
			<-request.Context().Done()
			return
		case outage.Mode == ModeError:
			writeOutageError(writer, vendorShape, variant)
			return
		case variant%3 == 0:
			_, _ = io.WriteString(writer, "<html><body>Down for maintenance</body></html>")
			return
		case variant%3 == 1:
			isTruncated = true
		default:
			appendPrice = func(body []byte, _ float64) []byte {
				variant++
				return append(body, invalidPrices[variant%uint64(len(invalidPrices))]...)
			}
		}
	}
	buffers := bufferPool.Get().(*responseBuffers)
	defer bufferPool.Put(buffers)
	m.computeQuotes(&buffers.quotes, vendor, node, now)
	buffers.body = vendorShape.appendResponse(buffers.body[:0], prefixes, &buffers.quotes, appendPrice)
	if isTruncated {
		buffers.body = buffers.body[:len(buffers.body)/2]
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(buffers.body)))
	_, _ = writer.Write(buffers.body)
}

func writeOutageError(writer http.ResponseWriter, vendorShape *shape, variant uint64) {
	statuses := []int{http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusServiceUnavailable}
	status := statuses[variant%uint64(len(statuses))]
	if status != http.StatusTooManyRequests {
		writeError(writer, status, "outage", "simulated vendor outage")
		return
	}
	writer.Header().Set("Retry-After", "1")
	writer.WriteHeader(status)
	_, _ = io.WriteString(writer, vendorShape.rateLimitError)
}

func writeError(writer http.ResponseWriter, status int, code, message string) {
	writeJSON(writer, status, map[string]any{"error": map[string]string{"code": code, "message": message}})
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value)
}
