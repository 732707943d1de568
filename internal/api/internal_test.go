package api

import (
	"cmp"
	"path"
	"strings"
	"testing"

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
