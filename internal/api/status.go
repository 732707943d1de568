package api

import (
	_ "embed" // For openapi.yaml.
	"net/http"
	"sync"

	"go.yaml.in/yaml/v3"

	"github.com/pico-markets/oracle/internal/api/schema"
)

var probeBody = []byte(`{"status":"ok"}`)

func (s *Server) serveStatus(w http.ResponseWriter, _ *request) error {
	status, latest, genesis, nowMs := s.options.Status(), s.store.LatestHeader(), s.options.Genesis, s.options.Now().UnixMilli()
	committee, err := s.store.Committee(latest.NextCommitteeHash)
	if err != nil {
		return err
	}
	writeBody(w, contentJSON, cacheNever, encodeJSON(schema.Status{
		State: string(status.State), LatestRound: latest.Round, LatestTimestampMs: latest.TimestampMs,
		Stale:           !status.IsRecovered || genesis.IsStale(latest.TimestampMs, nowMs),
		ConnectedWeight: status.ConnectedWeight, TotalWeight: committee.TotalWeight(), ClockOffsetMs: status.ClockOffset.Milliseconds(),
		TimeMs: nowMs, CommitteeHash: committee.Hash(), NetworkID: s.networkID, NetworkName: genesis.NetworkName,
		GenesisTimeMs: genesis.GenesisTimeMs, PeriodMs: genesis.PeriodMs, MaxClockSkewMs: genesis.MaxClockSkewMs,
	}))
	return nil
}

func serveHealth(w http.ResponseWriter, _ *request) error {
	writeBody(w, contentJSON, cacheNever, probeBody)
	return nil
}

func (s *Server) serveReadiness(w http.ResponseWriter, r *request) error {
	round, age, err := s.getLatestRound(0)
	if err != nil {
		return err
	}
	if age == stale {
		return newError(http.StatusServiceUnavailable, schema.CodeStale, "round %d is stale", round.Header.Round)
	}
	return serveHealth(w, r)
}

//go:embed openapi.yaml
var openAPISource []byte

var getOpenAPIBody = sync.OnceValues(func() ([]byte, error) {
	var document map[string]any
	if err := yaml.Unmarshal(openAPISource, &document); err != nil {
		return nil, err
	}
	return encodeJSON(document), nil
})

func serveOpenAPI(w http.ResponseWriter, _ *request) error {
	body, err := getOpenAPIBody()
	if err == nil {
		writeBody(w, contentJSON, cacheRevalidate, body)
	}
	return err
}
