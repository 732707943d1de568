package deploy

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

const (
	vendorCount         = 10
	sourcesPerValidator = 3
	marketStartTimeout  = 30 * time.Second
)

var marketFaults = map[Kind]map[string]any{
	VendorFreeze: {"vendors": []int{0, 1, 2}, "timestamps": "fresh"},
	VendorOutage: {"vendors": []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, "mode": "error"},
	PriceJump:    {"factor": 0.95},
}

// writeMarketFile writes the configuration of `oracle market`, with the schedule's market faults.
func (d *Deployment) writeMarketFile(path string) error {
	var faults []map[string]any
	for _, fault := range d.Faults {
		if table := maps.Clone(marketFaults[fault.Kind]); table != nil {
			table["kind"], table["start"] = fault.Kind, time.UnixMilli(d.GenesisTimeMs+fault.BeginMs).UTC()
			if fault.EndMs > fault.BeginMs {
				table["duration"] = fmt.Sprintf("%dms", fault.EndMs-fault.BeginMs)
			}
			faults = append(faults, table)
		}
	}
	return writeTOML(path, map[string]any{"version": 1, "pairs": d.PairCount, "vendors": vendorCount, "fault": faults})
}

type marketPairs struct{ all, pegged []string }

// fetchPairs writes market.toml, and asks a simulator for its pairs. A pegged one has the same price at two times.
func (d *Deployment) fetchPairs(ctx context.Context, oracleProgram, directory string) (pairs marketPairs, err error) {
	marketFile, address := filepath.Join(directory, "market.toml"), d.Hosts[0].GetMarketAddress()
	if err := d.writeMarketFile(marketFile); err != nil {
		return pairs, err
	}
	ctx, cancel := context.WithTimeout(ctx, marketStartTimeout)
	defer cancel()
	market := exec.CommandContext(ctx, oracleProgram, "market", "--config", marketFile, "--listen", address)
	if err := market.Start(); err != nil {
		return pairs, err
	}
	defer func() { cancel(); _ = market.Wait() }()
	var truths [2]map[string]string
	for index := range truths {
		url := fmt.Sprintf("http://%s/truth?time_ms=%d", address, d.GenesisTimeMs-int64(index)*time.Hour.Milliseconds())
		for err := FetchJSON(ctx, url, &truths[index]); err != nil; err = FetchJSON(ctx, url, &truths[index]) {
			if ctx.Err() != nil {
				return pairs, fmt.Errorf("oracle market --config %s did not start: %w", marketFile, err)
			}
			time.Sleep(20 * time.Millisecond)
		}
	}
	pairs.all = slices.Sorted(maps.Keys(truths[0]))
	pairs.pegged = slices.DeleteFunc(slices.Clone(pairs.all), func(pair string) bool { return truths[0][pair] != truths[1][pair] })
	return pairs, nil
}

// FetchJSON decodes the answer to a GET request into value.
func FetchJSON(ctx context.Context, url string, value any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return json.NewDecoder(response.Body).Decode(value)
}

// buildFeed returns the [feed] table of a validator, with random vendors of its host's market.
func buildFeed(host Host, hostIndex int, seed uint64, pairs marketPairs) map[string]any {
	var sources []map[string]string
	for _, vendor := range rand.New(rand.NewPCG(seed, uint64(hostIndex))).Perm(vendorCount)[:sourcesPerValidator] {
		sources = append(sources, map[string]string{
			"name":        fmt.Sprintf("vendor-%d", vendor),
			"url":         fmt.Sprintf("http://%s/vendors/%d/quotes?node=%d", host.GetMarketAddress(), vendor, hostIndex),
			"quotes_path": "quotes", "symbol_path": "symbol", "price_path": "price", "timestamp_path": "timestamp_ms",
		})
	}
	return map[string]any{"pegged_pairs": pairs.pegged, "sources": sources}
}
