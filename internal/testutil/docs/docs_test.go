// Package docs tests that the references in the manual resolve.
package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var repository = os.DirFS("../../..")

var (
	codeBlockPattern   = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern    = regexp.MustCompile("`[^`]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ +(.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
	// citedTestPattern also captures a preceding -run, whose argument may be a prefix of the name.
	citedTestPattern    = regexp.MustCompile(`((?:-run '?)?\b(?:Test|Benchmark|Fuzz)[A-Z]\w*)`)
	declaredTestPattern = regexp.MustCompile(`\nfunc ((?:Test|Benchmark|Fuzz)\w+)\(`)
	citedFilePattern    = regexp.MustCompile(`\b([\w/]+\.go|scripts/[\w-]+|workloads/[\w-]+\.yaml)\b`)
)

func TestLinksResolve(t *testing.T) {
	for _, page := range listPages(t) {
		prose := codeSpanPattern.ReplaceAllString(removeCodeBlocks(readFile(t, page)), "")
		for _, link := range findCaptures(linkPattern, prose) {
			if strings.Contains(link, "://") {
				continue
			}
			relativePath, anchor, hasAnchor := strings.Cut(link, "#")
			target := page
			if relativePath != "" {
				target = path.Join(path.Dir(page), relativePath)
			}
			_, err := fs.Stat(repository, target)
			if err != nil {
				t.Errorf("%s: link %s: %v", page, link, err)
			} else if hasAnchor && !slices.Contains(listAnchors(readFile(t, target)), anchor) {
				t.Errorf("%s: link %s: %s has no such heading", page, link, target)
			}
		}
	}
}

func TestCitedTestsExist(t *testing.T) {
	var declaredNames []string
	for _, file := range listFiles(t) {
		if strings.HasSuffix(file, "_test.go") {
			declaredNames = append(declaredNames, findCaptures(declaredTestPattern, readFile(t, file))...)
		}
	}
	for _, page := range listPages(t) {
		for _, citation := range findCaptures(citedTestPattern, readFile(t, page)) {
			name, isPrefix := strings.CutPrefix(citation, "-run ")
			name = strings.TrimPrefix(name, "'")
			exists := slices.ContainsFunc(declaredNames, func(declared string) bool {
				return declared == name || isPrefix && strings.HasPrefix(declared, name)
			})
			assert.True(t, exists, "%s: no test is named %s", page, name)
		}
	}
}

// A page may cite a file by the end of its path. The changelog also names files that were removed.
func TestCitedFilesExist(t *testing.T) {
	files := listFiles(t)
	for _, page := range listPages(t) {
		if page == "CHANGELOG.md" {
			continue
		}
		for _, cited := range findCaptures(citedFilePattern, readFile(t, page)) {
			exists := slices.ContainsFunc(files, func(file string) bool { return strings.HasSuffix("/"+file, "/"+cited) })
			assert.True(t, exists, "%s: no path ends in %s", page, cited)
		}
	}
}

func TestListAnchors(t *testing.T) {
	const markdown = "# Credentials, TLS\n```sh\n# comment\n```\n## `fedsearch check`\n## Sign-in\n### Sign-in\n"
	assert.Equal(t, []string{"credentials-tls", "fedsearch-check", "sign-in", "sign-in-1"}, listAnchors(markdown))
}

// listAnchors returns the anchors that GitHub gives the headings of markdown.
func listAnchors(markdown string) []string {
	var anchors []string
	countBySlug := map[string]int{}
	for _, heading := range findCaptures(headingPattern, removeCodeBlocks(markdown)) {
		slug := strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
		anchor := slug
		if countBySlug[slug] > 0 {
			anchor = fmt.Sprintf("%s-%d", slug, countBySlug[slug])
		}
		countBySlug[slug]++
		anchors = append(anchors, anchor)
	}
	return anchors
}

func removeCodeBlocks(markdown string) string { return codeBlockPattern.ReplaceAllString(markdown, "") }

func findCaptures(pattern *regexp.Regexp, text string) []string {
	var captures []string
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		captures = append(captures, match[1])
	}
	return captures
}

// listPages omits the journal, which also describes code that has been removed.
func listPages(t *testing.T) []string {
	pages := slices.DeleteFunc(listFiles(t), func(file string) bool {
		return !strings.HasPrefix(file, "docs/") || path.Ext(file) != ".md"
	})
	require.NotEmpty(t, pages)
	return append(pages, "README.md", "CHANGELOG.md")
}

func listFiles(t *testing.T) []string {
	var files []string
	err := fs.WalkDir(repository, ".", func(file string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case !entry.IsDir():
			files = append(files, file)
		case slices.Contains([]string{".git", ".cache", "dist", "node_modules"}, entry.Name()):
			return fs.SkipDir
		}
		return nil
	})
	require.NoError(t, err)
	return files
}

func readFile(t *testing.T, file string) string {
	content, err := fs.ReadFile(repository, file)
	require.NoError(t, err)
	return string(content)
}
