package host

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"

	"github.com/pico-markets/oracle/check/deploy"
	"github.com/pico-markets/oracle/check/proof"
)

// priceAnswer is the API's answer for one pair.
type priceAnswer struct {
	proof.Header
	proof.Result
	Hash        proof.Hash        `json:"hash"`
	Certificate proof.Certificate `json:"certificate"`
	Pair        string            `json:"pair"`
	Status      string            `json:"status"`
	MerklePath  []proof.Hash      `json:"merkle_path"`
}

// probeRetiredKeys offers `oracle price` a round after the handover that the whole genesis committee has signed.
func (r *runner) probeRetiredKeys(ctx context.Context, current *node) error {
	pair := current.genesis.Committee.Pairs[0]
	readPrice := func(url string, flags ...string) error {
		return r.runOracle(ctx, append([]string{"price", pair, "--json", "--genesis", r.getGenesisFile(current), "--url", url}, flags...)...)
	}
	checkpointFlag := "--checkpoint=" + filepath.Join(current.home, "checkpoint.json")
	if err := readPrice(current.url, checkpointFlag); err != nil {
		return err
	}
	forged, err := r.forgeNextRound(ctx, current, pair)
	if err != nil {
		return err
	}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var answer any = forged
		if request.URL.Path == "/v1/handovers" {
			answer = map[string][]any{"handovers": {}}
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(answer) // The client reports a failed write.
	}))
	defer server.Close()
	// This control shows that the round has no other defect than its signers.
	if err := readPrice(server.URL, "--checkpoint="+filepath.Join(current.home, "control-checkpoint.json")); err != nil {
		return fmt.Errorf("a client that has seen no handover rejected round %d: %w", forged.Round, err)
	}
	if err := readPrice(server.URL, checkpointFlag); err == nil || !strings.Contains(err.Error(), `"unverifiable"`) {
		return errors.Join(fmt.Errorf("round %d of the retired committee was not rejected as unverifiable", forged.Round), err)
	}
	return nil
}

func (r *runner) forgeNextRound(ctx context.Context, current *node, pair string) (*priceAnswer, error) {
	committee := &current.genesis.Committee
	var seeds []proof.Hash
	for _, member := range committee.Members {
		var key struct{ Seed proof.Hash }
		if err := readJSON(filepath.Join(r.DeploymentDirectory, current.network, member.Name, "key.json"), &key); err != nil {
			return nil, err
		}
		seeds = append(seeds, key.Seed)
	}
	var answer priceAnswer
	if err := deploy.FetchJSON(ctx, current.url+"/v1/prices/"+pair, &answer); err != nil {
		return nil, err
	}
	answer.PreviousRound, answer.PreviousHash = answer.Round, answer.Hash
	answer.Round, answer.Height, answer.TimestampMs = answer.Round+1, answer.Height+2, answer.TimestampMs+1
	answer.CommitteeHash, answer.NextCommitteeHash = committee.ComputeHash(), committee.ComputeHash()
	answer.Hash, answer.Certificate = answer.ComputeHash(), proof.Certify(committee, &answer.Header, seeds)
	return &answer, nil
}
