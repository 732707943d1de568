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
	"strings"
	"sync"
	"time"

	"github.com/pico-markets/oracle/chain"
)

// FaultStatus is an element of the response to GET /faults, which follows the order of Config.Faults.
type FaultStatus struct {
	Kind string `json:"kind"`
	// ResponseCount is the number of vendor responses and stream steps that the fault has altered in this process.
	ResponseCount uint64 `json:"response_count"`
}

const (
	// oversizedBytes exceeds the default limits of a validator.
	oversizedBytes  = 9 << 20
	banSeconds      = "86400"
	maintenancePage = "<html><body>Down for maintenance</body></html>"
)

var oversizedMessage = sync.OnceValue(func() []byte { return []byte(`{"padding":"` + strings.Repeat(" ", oversizedBytes) + `"}`) })

// responseBuffers are reused between the requests to one vendor.
type responseBuffers struct {
	view *View
	body []byte
}

// NewHandler returns the simulator's HTTP API: /vendors/{vendor}/..., /truth, /faults and /healthz.
// A stream lasts until its request's context ends.
func (m *Market) NewHandler() http.Handler {
	mux := http.NewServeMux()
	handleVendor := func(path string, serve func(writer http.ResponseWriter, request *http.Request, vendor int)) {
		mux.HandleFunc("GET /vendors/{vendor}"+path, func(writer http.ResponseWriter, request *http.Request) {
			vendor, err := strconv.Atoi(request.PathValue("vendor"))
			if err != nil || vendor < 0 || vendor >= len(m.vendors) {
				writeError(
					writer,
					http.StatusNotFound,
					"not_found",
					fmt.Sprintf("vendor is %.50q, expected 0 to %d", request.PathValue("vendor"), len(m.vendors)-1),
				)
				return
			}
			serve(writer, request, vendor)
		})
	}
	pools := make([]sync.Pool, len(m.vendors))
	for path, served := range m.listEndpoints() {
		handleVendor(path, func(writer http.ResponseWriter, request *http.Request, vendor int) {
			buffers, ok := pools[vendor].Get().(*responseBuffers)
			if !ok {
				buffers = &responseBuffers{view: m.NewView(vendor, 0)}
			}
			defer pools[vendor].Put(buffers)
			m.serveQuotes(writer, request, served, buffers)
		})
	}
	for index := range dialects {
		hubs := m.newHubs(&dialects[index])
		handleVendor("/ws/"+dialects[index].protocol, func(writer http.ResponseWriter, request *http.Request, vendor int) {
			hubs[vendor].serveStream(writer, request)
		})
	}
	handleVendor(oandaAccountPath+"/instruments", m.serveInstruments)
	mux.HandleFunc("POST /vendors/{vendor}"+kucoinTokenPath, serveKuCoinToken)
	mux.HandleFunc("GET /truth", m.serveTruth)
	mux.HandleFunc("GET /faults", func(writer http.ResponseWriter, _ *http.Request) {
		writeJSON(writer, http.StatusOK, m.FaultStatuses())
	})
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	return mux
}

// Serve answers requests on listener until ctx ends.
func (m *Market) Serve(ctx context.Context, listener net.Listener) error {
	server := &http.Server{
		Handler:           m.NewHandler(),
		ReadHeaderTimeout: 10 * time.Second,
		BaseContext:       func(net.Listener) context.Context { return ctx },
	}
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
	at := m.readClock()
	if query := request.URL.Query(); query.Has("time_ms") {
		timeMs, err := strconv.ParseUint(query.Get("time_ms"), 10, 53)
		if err != nil {
			writeError(
				writer,
				http.StatusBadRequest,
				"invalid_argument",
				fmt.Sprintf("time_ms is %.50q, expected Unix milliseconds", query.Get("time_ms")),
			)
			return
		}
		at = time.UnixMilli(int64(timeMs))
	}
	prices := make(map[string]chain.Price, len(m.pairs))
	for index, price := range m.TruePrices(at) {
		prices[m.pairs[index]] = price
	}
	writeJSON(writer, http.StatusOK, prices)
}

func (m *Market) serveQuotes(writer http.ResponseWriter, request *http.Request, served *endpoint, buffers *responseBuffers) {
	query := request.URL.Query()
	nodeText := cmp.Or(query.Get("node"), "0")
	node, err := strconv.ParseUint(nodeText, 10, 64)
	if err != nil {
		writeError(
			writer,
			http.StatusBadRequest,
			"invalid_argument",
			fmt.Sprintf("node is %.50q, expected a non-negative integer", nodeText),
		)
		return
	}
	selected := selection{isTradingOnly: query.Get("symbolStatus") == "TRADING"}
	if served.currencies != nil {
		if selected.isRequested = served.selectCurrencyPairs(writer, request); selected.isRequested == nil {
			return
		}
	}
	writer.Header().Set("Content-Type", "application/json")
	now := m.readClock()
	appendPrice := appendDecimal
	isTruncated := false
	if outage := m.findOutage(buffers.view.vendor, now); outage != nil && outage.Mode != ModeRestart {
		// Successive responses rotate through the variants of the mode.
		switch variant := outage.responseCount.Add(1); {
		case outage.Mode != ModeGarbage:
			writeOutage(writer, request, outage.Mode, variant, served.rateLimitError)
			return
		case variant%3 == 0:
			_, _ = io.WriteString(writer, maintenancePage)
			return
		case variant%3 == 1:
			isTruncated = true
		default:
			appendPrice = newInvalidPriceAppender(variant)
		}
	}
	buffers.view.node = node
	buffers.body = served.appendResponse(buffers.body[:0], buffers.view, now, selected, appendPrice)
	if isTruncated {
		buffers.body = buffers.body[:len(buffers.body)/2]
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(buffers.body)))
	_, _ = writer.Write(buffers.body)
}

func writeOutage(writer http.ResponseWriter, request *http.Request, mode string, variant uint64, rateLimitError string) {
	switch {
	case mode == ModeHang:
		<-request.Context().Done()
	case mode == ModeOversized || mode == ModeFlood:
		_, _ = writer.Write(oversizedMessage())
	case mode == ModeErrorBody:
		_, _ = io.WriteString(writer, rateLimitError)
	case mode == ModeBan:
		writer.Header().Set("Retry-After", banSeconds)
		writeError(writer, http.StatusServiceUnavailable, "outage", "simulated ban")
	case variant%3 == 0:
		writer.Header().Set("Retry-After", "1")
		writer.WriteHeader(http.StatusTooManyRequests)
		_, _ = io.WriteString(writer, rateLimitError)
	case variant%3 == 1:
		writeError(writer, http.StatusInternalServerError, "outage", "simulated vendor outage")
	default:
		writeError(writer, http.StatusServiceUnavailable, "outage", "simulated vendor outage")
	}
}

func writeError(writer http.ResponseWriter, status int, code, message string) {
	writeJSON(writer, status, map[string]any{"error": map[string]string{"code": code, "message": message}})
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value)
}
