package docs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// seedWrapperName names the function through which the engine's tests call knownbug.Run for one seed.
const seedWrapperName = "runFailingSeed"

func TestEveryOpenBugIsAKnownIssue(t *testing.T) {
	_, knownIssues, _ := strings.Cut(readFile(t, "README.md"), "\n## Known issues\n")
	for _, file := range listFiles(t) {
		if !strings.HasSuffix(file, "_test.go") || strings.HasPrefix(file, "internal/testutil/docs/") {
			continue
		}
		for function := range strings.SplitSeq(readFile(t, file), "\nfunc ") {
			name, _, _ := strings.Cut(function, "(")
			if name != seedWrapperName && (strings.Contains(function, "knownbug.Run(") || strings.Contains(function, seedWrapperName+"(")) {
				assert.True(t, strings.Contains(knownIssues, "`"+name+"`"), "%s: the known issues of README.md do not name %s", file, name) //nolint:testifylint // Contains would print the whole section.
			}
		}
	}
}
