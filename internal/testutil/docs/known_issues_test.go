package docs

import (
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	// seedWrapperName names the function through which the engine's tests call knownbug.Run for one seed.
	seedWrapperName = "runFailingSeed"
	// costPage names the expected failures of speed, and also tests that pass.
	costPage = "docs/performance.md"
)

var (
	// issuePages name only expected failures in their tables.
	issuePages       = []string{"README.md", "docs/guides/known-issues.md", "docs/guides/upgrading.md"}
	tableRowPattern  = regexp.MustCompile(`(?m)^\|(.+)\|$`)
	namedTestPattern = regexp.MustCompile("`(Test[A-Z]\\w*|[\\w/-]+\\.test\\.js)`")
)

func TestEveryOpenBugIsAKnownIssue(t *testing.T) {
	pages := slices.Concat(issuePages, []string{costPage})
	var namedTests []string
	for _, page := range pages {
		namedTests = append(namedTests, listTestsInTables(t, page)...)
	}
	for name, file := range findExpectedFailures(t) {
		if !slices.Contains(namedTests, name) {
			t.Errorf("%s: no table row of %s names %s", file, strings.Join(pages, ", "), name)
		}
	}
}

func TestEveryKnownIssueNamesAnOpenBug(t *testing.T) {
	fileByName := findExpectedFailures(t)
	for _, page := range issuePages {
		namedTests := listTestsInTables(t, page)
		require.NotEmpty(t, namedTests, page)
		for _, name := range namedTests {
			if _, isExpectedFailure := fileByName[name]; !isExpectedFailure {
				t.Errorf("%s: a table row names %s, which is not expected to fail", page, name)
			}
		}
	}
}

func listTestsInTables(t *testing.T, page string) []string {
	tableRows := findCaptures(tableRowPattern, readFile(t, page))
	return findCaptures(namedTestPattern, strings.Join(tableRows, "\n"))
}

// findExpectedFailures maps the name of each expected failure to its file. A test of the web page has its file's name.
func findExpectedFailures(t *testing.T) map[string]string {
	fileByName := map[string]string{}
	for _, file := range listFiles(t) {
		if strings.HasSuffix(file, ".test.js") && strings.Contains(readFile(t, file), "await expectKnownBug(") {
			fileByName[file] = file
		}
		if !strings.HasSuffix(file, "_test.go") || strings.HasPrefix(file, "internal/testutil/docs/") {
			continue
		}
		for function := range strings.SplitSeq(readFile(t, file), "\nfunc ") {
			name, _, _ := strings.Cut(function, "(")
			isWrapped := strings.Contains(function, "knownbug.Run(") || strings.Contains(function, seedWrapperName+"(")
			if isWrapped && name != seedWrapperName {
				fileByName[name] = file
			}
		}
	}
	return fileByName
}
