package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/pico-markets/oracle/internal/faulttest/lab/scenario"
	"github.com/pico-markets/oracle/internal/support/ctxtime"
)

const (
	vendorClockPath        = "/clock"
	vendorClockSampleCount = 8
	vendorRetryDelay       = 100 * time.Millisecond
	// vendorShutdownDelay outlasts the last round on a host whose clock is behind.
	vendorShutdownDelay = 5 * time.Second
)

// ServeVendors serves the plan's simulated vendors and this machine's clock on address, until the run ends.
func ServeVendors(ctx context.Context, plan *scenario.Plan, genesisTime time.Time, address string) error {
	simulator, err := plan.NewMarket(genesisTime)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithDeadline(ctx, genesisTime.Add(plan.GetEnd()+vendorShutdownDelay))
	defer cancel()

	mux := http.NewServeMux()
	mux.Handle("/", simulator.NewHandler())
	mux.HandleFunc(vendorClockPath, func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, time.Now().UnixNano()) })
	server := &http.Server{
		Addr: address, Handler: mux, ReadHeaderTimeout: statusTimeout, BaseContext: func(net.Listener) context.Context { return ctx },
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ListenAndServe(); ctx.Err() == nil {
		return err
	}
	return nil
}

func (h *harness) getVendorAddress(id int) string {
	return h.VendorAddresses[id%len(h.VendorAddresses)]
}

// measureVendorClocks returns the value of history.Run.VendorClockLeads. It waits for the vendors until round 1.
func (h *harness) measureVendorClocks(ctx context.Context) (map[int]time.Duration, error) {
	if len(h.VendorAddresses) == 0 {
		return nil, nil
	}
	ctx, cancel := context.WithDeadline(ctx, h.GenesisTime.Add(h.Plan.GetSampleTime(1)))
	defer cancel()
	leads := map[int]time.Duration{}
	for _, id := range h.localIDs {
		lead, err := measureClockLead(ctx, h.getVendorAddress(id))
		for err != nil && ctxtime.Sleep(ctx, vendorRetryDelay) {
			lead, err = measureClockLead(ctx, h.getVendorAddress(id))
		}
		if err != nil {
			return nil, fmt.Errorf("the vendors at %s did not answer before round 1: %w", h.getVendorAddress(id), err)
		}
		leads[id] = lead
	}
	return leads, nil
}

// measureClockLead uses the exchange with the shortest round trip, which bounds its error.
func measureClockLead(ctx context.Context, address string) (lead time.Duration, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+vendorClockPath, nil)
	if err != nil {
		return 0, err
	}
	client := &http.Client{Transport: new(http.Transport)}
	defer client.CloseIdleConnections()
	shortest := scenario.Forever
	for range vendorClockSampleCount {
		sentAt := time.Now()
		response, err := client.Do(request)
		if err != nil {
			return 0, err
		}
		roundTrip := time.Since(sentAt)
		var remoteNs int64
		err = json.NewDecoder(response.Body).Decode(&remoteNs)
		response.Body.Close()
		if err != nil {
			return 0, err
		}

		if roundTrip < shortest {
			shortest = roundTrip
			lead = time.Unix(0, remoteNs).Sub(sentAt) - roundTrip/2
		}
	}
	return lead, nil
}
