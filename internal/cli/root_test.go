package cli

import (
	"context"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestExitCodesAndOutput(t *testing.T) {
	for _, test := range []struct {
		commandLine    string
		exitCode       int
		stdout, stderr string
	}{
		{"--version", exitSuccess, "fedsearch version ", ""},
		{"completion bash", exitSuccess, "bash completion", ""},
		{"keygen", exitSuccess, "fsk1.", ""},
		{"keygen extra", exitUsage, "", "fedsearch keygen --help"},
		{"keygn", exitUsage, "", "Did you mean this?"},
		{"serve", exitUsage, "", `"config" not set`},
		{"check --config missing.yaml --json", exitFailure, `"severity":"fault"`, "fault count 1"},
		{"gateway --config missing.yaml", exitFailure, "", "missing.yaml"},
		{"serve --config missing.yaml", exitFailure, "", "missing.yaml"},
	} {
		var stdout, stderr strings.Builder
		assert.Equal(t, test.exitCode, executeArguments(t.Context(), strings.Fields(test.commandLine), &stdout, &stderr), test.commandLine)
		assert.Contains(t, stdout.String(), test.stdout)
		assert.Contains(t, stderr.String(), test.stderr)
	}
}

func TestServerThatFailsAfterASignalExitsWithFailure(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for commandLine, expected := range map[string]int{
		"serve --config missing.yaml": exitFailure, "gateway --config missing.yaml": exitFailure, "search --server http://127.0.0.1:1 zebra": exitInterrupted,
	} {
		assert.Equal(t, expected, executeArguments(ctx, strings.Fields(commandLine), io.Discard, io.Discard), commandLine)
	}
}
