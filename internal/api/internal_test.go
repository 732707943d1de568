package api

import (
	"cmp"
	"context"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func TestWorkersKeepTheirDutyCycle(t *testing.T) {
	for dutyPercent, expected := range map[int]time.Duration{25: 800 * time.Millisecond, 100: 200 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			pool, start := newWorkerPool(Limits{Workers: 1, WorkerDutyPercent: dutyPercent}), time.Now()
			for range 1000 {
				require.NoError(t, pool.runStep(t.Context(), func() error { time.Sleep(200 * time.Microsecond); return nil }))
			}
			require.InEpsilon(t, expected, time.Since(start), 0.01)

			ctx, cancel := context.WithCancel(t.Context())
			require.ErrorIs(t, pool.runStep(ctx, func() error { cancel(); return pool.runStep(ctx, nil) }), context.Canceled)
		})
	}
}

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
