// Command packagedocs copies the manual for a release, in the layouts of the archive and the Debian package:
//
//	go run ./deploy/packagedocs OUTPUT_DIRECTORY
//
// A link to a file that the release does not contain becomes a link to the repository.
package main

import (
	"errors"
	"io/fs"
	"log"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

const repositoryURL = "https://github.com/pico-markets/oracle/blob/main/"

// relativeLink matches a Markdown link up to its fragment.
var relativeLink = regexp.MustCompile(`\]\([^():#\s]+[#)]`)

// layouts map a path in the repository to a path in a release.
var layouts = map[string]func(string) string{"archive": path.Clean, "debian": path.Base}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("usage: packagedocs OUTPUT_DIRECTORY")
	}
	if err := copyManual(os.DirFS("."), os.Args[1]); err != nil {
		log.Fatal(err)
	}
}

func copyManual(repository fs.FS, outputDirectory string) error {
	names, err := fs.Glob(repository, "docs/*.*")
	if err != nil {
		return err
	}
	nestedNames, err := fs.Glob(repository, "docs/*/*.*")
	if err != nil {
		return err
	}
	names = slices.Concat(names, nestedNames, []string{"README.md", "CHANGELOG.md"})

	for layoutName, mapPath := range layouts {
		layoutDirectory := filepath.Join(outputDirectory, layoutName)
		if err := os.RemoveAll(layoutDirectory); err != nil {
			return err
		}
		for _, name := range names {
			content, err := fs.ReadFile(repository, name)
			if err != nil {
				return err
			}
			if path.Ext(name) == ".md" {
				content = []byte(rewriteLinks(string(content), name, names, mapPath))
			}
			if err := writeFile(filepath.Join(layoutDirectory, mapPath(name)), content); err != nil {
				return err
			}
		}
	}
	return nil
}

func rewriteLinks(page, pageName string, packagedNames []string, mapPath func(string) string) string {
	return relativeLink.ReplaceAllStringFunc(page, func(link string) string {
		terminator := link[len(link)-1:]
		target := path.Join(path.Dir(pageName), strings.TrimPrefix(link[:len(link)-1], "]("))
		if !slices.Contains(packagedNames, target) {
			return "](" + repositoryURL + target + terminator
		}
		relative, _ := filepath.Rel(path.Dir(mapPath(pageName)), mapPath(target)) // Both paths are relative to one root.
		return "](" + relative + terminator
	})
}

//nolint:gosec // The manual is public.
func writeFile(name string, content []byte) error {
	return errors.Join(os.MkdirAll(filepath.Dir(name), 0o755), os.WriteFile(name, content, 0o644))
}
