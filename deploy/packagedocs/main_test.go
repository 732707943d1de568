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
		"README.md":          {Data: []byte("[a](docs/guides/sdk.md#time) [b](spec/) [c](https://example.com/x) [d](#top)")},
		"CHANGELOG.md":       {},
		"docs/guides/sdk.md": {Data: []byte("[a](../../README.md) [b](../../journal/sdk.md#x)")},
	}
	directory := t.TempDir()
	require.NoError(t, copyManual(repository, directory))
	for name, expected := range map[string]string{
		"archive/README.md":          "[a](docs/guides/sdk.md#time) [b](" + repositoryURL + "spec) [c](https://example.com/x) [d](#top)",
		"debian/README.md":           "[a](sdk.md#time) [b](" + repositoryURL + "spec) [c](https://example.com/x) [d](#top)",
		"archive/docs/guides/sdk.md": "[a](../../README.md) [b](" + repositoryURL + "journal/sdk.md#x)",
		"debian/sdk.md":              "[a](README.md) [b](" + repositoryURL + "journal/sdk.md#x)",
	} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(content), name)
	}
}
