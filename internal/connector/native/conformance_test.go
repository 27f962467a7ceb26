package native_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestConformance(t *testing.T) {
	var lines []byte
	for _, document := range conformance.ListDocuments() {
		lines = append(lines, document.FormatJSON()+"\n"...)
	}
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, os.WriteFile(path, lines, 0o600))
	simulator := native.NewSimulator(t, federation.Settings{
		"records_file": path, "sortable": true, "encodings": []string{"zstd"},
		"fields": map[string]string{"title": "text", "body": "text", "custodian": "keyword", "tags": "keyword", "amount": "number", "time": "time"},
	})
	fields := strings.ReplaceAll(conformance.FieldsYAML, "}", ", pushdown: exact}")
	for _, keys := range []string{"cursor_type: opaque", "cursor_type: keyset\nhttp2: true\ncount: true"} {
		t.Run(keys, func(t *testing.T) {
			conformance.Run(t, conformance.Subject{Settings: native.ServeSource(t, simulator, keys+"\nsortable: true\n"+fields), Open: native.Open})
		})
	}
}
