package api

import (
	"cmp"
	"net/http"
	"net/http/httptest"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func TestOpenAPIListsExactlyTheRoutesAndParameters(t *testing.T) {
	type parameter struct {
		Name, In  string
		Reference string `yaml:"$ref"`
	}
	var document struct {
		Paths map[string]struct {
			Get struct{ Parameters []parameter }
		}
		Components struct{ Parameters map[string]parameter }
	}
	require.NoError(t, yaml.Unmarshal(openAPISource, &document))
	routes := new(Server).listRoutes()
	require.Len(t, document.Paths, len(routes))
	for _, route := range routes {
		operation, isDocumented := document.Paths[strings.ReplaceAll(route.pattern, "...", "")]
		require.True(t, isDocumented, route.pattern)
		var names []string
		for _, declared := range operation.Get.Parameters {
			if declared = cmp.Or(document.Components.Parameters[path.Base(declared.Reference)], declared); declared.In == "query" {
				names = append(names, declared.Name)
			}
		}
		require.ElementsMatch(t, route.parameters, names, route.pattern)
	}
}

func TestSmallRangesHaveTheirOwnPriority(t *testing.T) {
	for _, target := range []string{"/v1/rounds/5?format=binary", "/v1/rounds?from=5&limit=16&pairs=BTC-USD"} {
		r := httptest.NewRequestWithContext(t.Context(), http.MethodGet, target, nil)
		require.False(t, isHistoryRequest(r), target)
		require.True(t, isPastRoundRequest(r), target)
	}
	require.False(t, isPastRoundRequest(httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/rounds/latest", nil)))

	parsed := new(request)
	handle := new(Server).limitRange(1, representation{isBinary: true}, func(http.ResponseWriter, *request) error { return nil })
	require.NoError(t, handle(nil, parsed))
	require.False(t, parsed.isUrgent)
	require.True(t, parsed.isSmallRead)
}

func TestConnectionLimitLeavesFilesForTheNode(t *testing.T) {
	for fileLimit, expected := range map[int]int{2048: 848, 4096: 2896, 20_000: 18_800, 1 << 20: 20_000} {
		limits := NewGatewayLimits()
		isLowered, err := limits.fitOpenFileLimit(fileLimit, 120)
		require.NoError(t, err)
		require.Equal(t, expected < 20_000, isLowered)
		require.Equal(t, expected, limits.MaxConnections)
		require.Less(t, limits.MaxSubscribers, limits.MaxConnections)
	}
}

func TestOpenFileLimitBelowTheReservedDescriptorsIsRefused(t *testing.T) {
	for fileLimit, memberCount := range map[int]int{128: 4, 256: 4, 512: 4, 1024: 120} {
		limits := NewValidatorLimits()
		_, err := limits.fitOpenFileLimit(fileLimit, memberCount)
		require.ErrorContains(t, err, "open-file limit", "fileLimit is %d", fileLimit)
	}
}

func TestFanOutWakesEveryWaiterWhileOthersLeave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, changed := fanOut{queues: map[<-chan struct{}]*waiterQueue{}}, make(chan struct{})
		require.True(t, f.wait(t.Context(), changed, time.After(time.Millisecond)))
		var waiters sync.WaitGroup
		for index := range 999 {
			// A third leaves before the change, and a third at the same instant.
			waiters.Go(func() {
				f.wait(t.Context(), changed, time.After([]time.Duration{time.Second / 2, time.Second, time.Hour}[index%3]))
			})
		}
		start := time.Now()
		time.Sleep(time.Second)
		close(changed)
		waiters.Wait()
		require.False(t, f.wait(t.Context(), changed, nil))
		require.Equal(t, time.Second, time.Since(start))
		require.Empty(t, f.queues)
	})
}
