package main

import (
	"io/fs"
	"net/url"
	"os"
	"path"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"
	"github.com/yuin/goldmark/text"
)

func TestEveryLinkAndAnchorOfTheManualResolves(t *testing.T) {
	repository := os.DirFS("../..")
	for _, pattern := range []string{"*.md", "docs/*.md", "docs/*/*.md", "*/README.md", "*/*/README.md"} {
		pageNames, err := fs.Glob(repository, pattern)
		require.NoError(t, err)
		require.NotEmpty(t, pageNames, pattern)

		for _, pageName := range pageNames {
			links, _ := parsePage(t, repository, pageName)
			for _, link := range links {
				checkLink(t, repository, pageName, link)
			}
		}
	}
}

func checkLink(t *testing.T, repository fs.FS, pageName, link string) {
	destination, err := url.Parse(link)
	require.NoError(t, err, pageName)
	if destination.IsAbs() {
		return
	}

	targetName := pageName
	if destination.Path != "" {
		targetName = path.Join(path.Dir(pageName), destination.Path)
	}
	_, err = fs.Stat(repository, targetName)
	assert.NoError(t, err, "%s links to %s", pageName, link)

	if err == nil && destination.Fragment != "" {
		_, anchors := parsePage(t, repository, targetName)
		assert.Contains(t, anchors, destination.Fragment, "%s links to %s", pageName, link)
	}
}

// parsePage returns the destinations of a Markdown file's links and images, and the anchors of its headings.
func parsePage(t *testing.T, repository fs.FS, pageName string) (links, anchors []string) {
	source, err := fs.ReadFile(repository, pageName)
	require.NoError(t, err)

	markdown := goldmark.New(goldmark.WithExtensions(extension.Table), goldmark.WithParserOptions(parser.WithAutoHeadingID()))
	err = ast.Walk(markdown.Parser().Parse(text.NewReader(source)), func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			links = append(links, string(node.Destination))
		case *ast.Image:
			links = append(links, string(node.Destination))
		case *ast.Heading:
			anchor, _ := node.AttributeString("id")
			anchors = append(anchors, string(anchor.([]byte)))
		}
		return ast.WalkContinue, nil
	})
	require.NoError(t, err)
	return links, anchors
}
