// Package knownbug marks the test of an open bug as expected to fail.
package knownbug

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// testNameVariable holds the name of the test whose body a child process runs.
const testNameVariable = "FEDSEARCH_KNOWN_BUG_TEST"

// Run passes only if body, which asserts the correct behavior, fails with output that matches failurePattern.
// Package testing cannot undo a failure, so body runs in a child process. Run must be the only statement of its test.
func Run(t *testing.T, failurePattern string, body func(t *testing.T)) {
	t.Helper()
	if os.Getenv(testNameVariable) == t.Name() {
		body(t)
		return
	}
	output, err := runChildProcess(t, t.Name())
	if err := checkFailure(output, err, failurePattern); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	t.Logf("failed as expected: %s", regexp.MustCompile(failurePattern).Find(output))
}

func runChildProcess(t *testing.T, testName string) ([]byte, error) {
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(testName), "/", "$/^") + "$"
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", pattern, "-test.timeout", "15m")
	command.Env = append(os.Environ(), testNameVariable+"="+testName)
	return command.CombinedOutput()
}

func checkFailure(output []byte, exitError error, failurePattern string) error {
	switch {
	case exitError == nil:
		return fmt.Errorf("the test passes instead of failing with %q: remove knownbug.Run, and the test's row in "+
			"README.md, docs/guides/known-issues.md, docs/guides/upgrading.md or docs/performance.md", failurePattern)
	case !regexp.MustCompile(failurePattern).Match(output):
		return fmt.Errorf("the test fails without output that matches %q: %w", failurePattern, exitError)
	}
	return nil
}
