package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/chain"
	"github.com/pico-markets/oracle/check/deploy"
	"github.com/pico-markets/oracle/check/proof"
)

// probeRetiredKeys offers `oracle price` a round after the handover that the whole genesis committee has signed.
func (r *runner) probeRetiredKeys(ctx context.Context, current *node) error {
	pair := current.genesis.Committee.Pairs[0]
	readPrice := func(url string, flags ...string) error {
		return r.runOracle(ctx, append([]string{"price", pair, "--json", "--genesis", r.getGenesisFile(current), "--url", url},
			flags...)...)
	}
	checkpointFlag := "--checkpoint=" + filepath.Join(current.home, "checkpoint.json")
	if err := readPrice(current.url, checkpointFlag); err != nil {
		return err
	}
	forged, err := r.forgeNextRound(ctx, current)
	if err != nil {
		return err
	}
	// The client reports a failed write.
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/handovers" {
			_, _ = io.WriteString(writer, `{"handovers": []}`)
			return
		}
		writer.Header().Set("Content-Type", schema.FramesContentType)
		_, _ = writer.Write(schema.AppendFrame(nil, schema.FrameRound, forged.Encode()))
	}))
	defer server.Close()
	// This control shows that the round has no other defect than its signers.
	if err := readPrice(server.URL, "--checkpoint="+filepath.Join(current.home, "control-checkpoint.json")); err != nil {
		return fmt.Errorf("a client that has seen no handover rejected round %d: %w", forged.Header.Round, err)
	}
	if err := readPrice(server.URL, checkpointFlag); err == nil || !strings.Contains(err.Error(), `"unverifiable"`) {
		return errors.Join(fmt.Errorf("round %d of the retired committee was not rejected as unverifiable", forged.Header.Round), err)
	}
	return nil
}

func (r *runner) forgeNextRound(ctx context.Context, current *node) (*chain.Round, error) {
	committee := &current.genesis.Committee
	var seeds []proof.Hash
	for _, member := range committee.Members {
		var key struct{ Seed proof.Hash }
		if err := readJSON(filepath.Join(r.DeploymentDirectory, current.network, member.Name, "key.json"), &key); err != nil {
			return nil, err
		}
		seeds = append(seeds, key.Seed)
	}
	var answer schema.Round
	if err := deploy.FetchJSON(ctx, current.url+"/v1/rounds/latest", &answer); err != nil {
		return nil, err
	}
	round, err := answer.ToRound(committee.Pairs)
	if err != nil {
		return nil, err
	}
	header := &round.Header
	header.PreviousRound, header.PreviousHash, header.PreviousTimestampMs = header.Round, header.Hash(), header.TimestampMs
	round.Frontier = round.Frontier.Append(header.HistorySize(), header.ParentLeaf())
	header.HistoryRoot = round.Frontier.Root()
	header.Round++
	header.Height += 2
	header.TimestampMs++
	header.CommitteeHash = chain.Hash(committee.ComputeHash())
	header.NextCommitteeHash = header.CommitteeHash
	var signed proof.Header
	if err := convertJSON(header, &signed); err != nil {
		return nil, err
	}
	return round, convertJSON(proof.Certify(committee, &signed, seeds), &round.Certificate)
}

func convertJSON(source, destination any) error {
	content, err := json.Marshal(source)
	return errors.Join(err, json.Unmarshal(content, destination))
}
