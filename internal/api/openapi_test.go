package api_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"github.com/pico-markets/oracle/api/schema"
	"github.com/pico-markets/oracle/internal/api/apitest"
)

func TestResponsesMatchOpenAPI(t *testing.T) {
	t.Parallel()
	network := newEventfulNetwork()
	var options apitest.NodeOptions
	options.API.ListProposals = func() *schema.ProposalList {
		return &schema.ProposalList{ProposalCount: 1, Proposals: []schema.Proposal{
			{State: "open", Edits: []string{"add pair SOL-USD"}, Proposers: []string{}, Approvers: []string{"alice"}, Note: "note"},
		}}
	}
	node := network.StartNode(t, options)
	orphan := truncateAndRestart(t, network, node)
	for _, evidence := range network.NewEvidence() {
		require.NoError(t, node.Store.PutEvidence(evidence))
	}
	document, err := openapi3.NewLoader().LoadFromData(getResponse(t, node.URL+"/v1/openapi.json").body)
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))

	examples := map[string][]string{
		"/v1/rounds/latest": {"/v1/rounds/latest", "/v1/rounds/latest?pairs=BTC-USD,T4-USD,NOPE-USD",
			"/v1/rounds/latest?format=binary", "/v1/rounds/latest?min_round=99", "/v1/rounds/latest?proof=true"},
		"/v1/rounds":                     {"/v1/rounds", "/v1/rounds?proof=true&tree_size=7&limit=2", "/v1/rounds?proof=true"},
		"/v1/rounds/{round}/certificate": {"/v1/rounds/2/certificate", "/v1/rounds/9999/certificate"},
		"/v1/calldata": {"/v1/calldata?pairs=BTC-USD,T4-USD",
			"/v1/calldata?pairs=BTC-USD&round=2&include_keys=true", "/v1/calldata?pairs=NOPE-USD"},
		"/v1/pairs":                       {"/v1/pairs", "/v1/pairs?proof=true"},
		"/v1/history/{tree_size}/{index}": {"/v1/history/1/0", "/v1/history/5/2", "/v1/history/99/2"},
		"/v1/history/leaves":              {"/v1/history/leaves?to=5", "/v1/history/leaves?to=5&limit=2"},
		"/v1/orphans/{hash}":              {"/v1/orphans/" + orphan.Header.Hash().String()},
		"/v1/rounds/{round}":              {"/v1/rounds/1", "/v1/rounds/6", "/v1/rounds/11", "/v1/rounds/99"},
		"/v1/rounds/{round}/reveals":      {"/v1/rounds/2/reveals", "/v1/rounds/9/reveals"},
		"/v1/prices/{pair}": {"/v1/prices/BTC-USD?proof=true", "/v1/prices/BTC-USD?round=1&tree_size=5", "/v1/prices/T1-USD?round=9",
			"/v1/prices/T4-USD", "/v1/prices/T4-USD?last_priced=true", "/v1/prices/T1-USD?time_ms=1800000002500"},
		"/v1/rates/{pair}":      {"/v1/rates/T1-BTC?proof=true", "/v1/rates/T1-BTC?time_ms=1800000002500"},
		"/v1/averages/{pair}":   {"/v1/averages/T1-USD?from_ms=1800000000000&to_ms=1800000009000"},
		"/v1/candles/{pair}":    {"/v1/candles/T1-USD?from_ms=1800000000000&interval_ms=2000&limit=7"},
		"/v1/series/{pair}":     {"/v1/series/T1-USD?from_ms=0&to_ms=1800000009000", "/v1/series/T1-USD?from_ms=0&limit=1"},
		"/v1/committees/{hash}": {"/v1/committees/" + network.Tip.Committee.Hash().String()},
		"/v1/stream":            {"/v1/stream?from=x"},
	}
	for pattern, item := range document.Paths.Map() {
		if examples[pattern] == nil {
			examples[pattern] = []string{pattern}
		}
		for _, path := range examples[pattern] {
			received := getResponse(t, node.URL+path)
			declared := item.Get.Responses.Default()
			if path == pattern || received.status == http.StatusOK {
				declared = item.Get.Responses.Status(http.StatusOK)
			}
			content := declared.Value.Content.Get(received.header.Get("Content-Type"))
			require.NotNil(t, content, path)
			if strings.HasSuffix(received.header.Get("Content-Type"), "json") && path != "/v1/openapi.json" {
				requireSchema(t, content.Schema.Value, received.body, path)
			}
		}
	}
	event, err := json.Marshal(openStream(t, node.URL+"/v1/stream").readEvent(t))
	require.NoError(t, err)
	requireSchema(t, document.Components.Schemas["Round"].Value, event, "event")
}

func requireSchema(t *testing.T, declared *openapi3.Schema, body []byte, path string) {
	var value any
	require.NoError(t, json.Unmarshal(body, &value))
	require.NoError(t, declared.VisitJSON(value), path)
	requireDocumentedFields(t, declared, value, path)
}

// requireDocumentedFields rejects additional properties, which the schemas allow for the sake of clients.
func requireDocumentedFields(t *testing.T, declared *openapi3.Schema, value any, path string) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			requireDocumentedFields(t, declared.Items.Value, item, path)
		}
	case map[string]any:
		properties := openapi3.Schemas{}
		for _, part := range append(slices.Clone(declared.AllOf), declared.NewRef()) {
			maps.Copy(properties, part.Value.Properties)
		}
		for name, field := range value {
			require.Contains(t, properties, name, path)
			requireDocumentedFields(t, properties[name].Value, field, path+"."+name)
		}
	}
}
