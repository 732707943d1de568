package main

import (
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestLinksResolveInEachLayout(t *testing.T) {
	repository := fstest.MapFS{
		"README.md":    {Data: []byte("[a](docs/api.md#time) [b](spec/) [c](https://example.com/x) [d](#top)")},
		"CHANGELOG.md": {},
		"docs/api.md":  {Data: []byte("[a](../README.md) [b](../journal/api.md#x)")},
	}
	directory := t.TempDir()
	require.NoError(t, copyManual(repository, directory))
	for name, expected := range map[string]string{
		"archive/README.md":   "[a](docs/api.md#time) [b](" + repositoryURL + "spec) [c](https://example.com/x) [d](#top)",
		"debian/README.md":    "[a](api.md#time) [b](" + repositoryURL + "spec) [c](https://example.com/x) [d](#top)",
		"archive/docs/api.md": "[a](../README.md) [b](" + repositoryURL + "journal/api.md#x)",
		"debian/api.md":       "[a](README.md) [b](" + repositoryURL + "journal/api.md#x)",
	} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(content), name)
	}
}
