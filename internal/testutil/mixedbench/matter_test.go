//go:build connectors

package mixedbench

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// BenchmarkMatter times the commands of a matter, through one node on loopback.
func BenchmarkMatter(b *testing.B) {
	prepareBinary(b)
	for _, rowCount := range []int{1000, 1_000_000} {
		b.Run(fmt.Sprint("postgres_", rowCount), func(b *testing.B) {
			server, rows := testserver.StartPostgres(b), generateRows(0, rowCount)
			server.LoadCorpus(b, "documents", rows)
			var texts []string
			for _, row := range rows[:1000] {
				texts = append(texts, row.Text)
			}
			measureMatter(b, texts, fmt.Sprintf("name: documents\ntype: postgres\ndsn: %s\ntable: documents\nid_column: id\n%s",
				server.FormatDSN("postgres"), testserver.CorpusFieldsYAML))
		})
	}
	b.Run("real_mail", func(b *testing.B) {
		messages := loadMailFiles(b)
		server := testserver.StartDovecot(b)
		account := server.SelectUser("user3")
		server.WriteMaildir(account.Username, "INBOX", messages)
		buildMailCache(b, account.Connect(b), "INBOX")
		measureMatter(b, messages, account.FormatEntry("INBOX"))
	})
}

// generateTerms returns 500 words, phrases, proximities and prefixes. One in ten has words of texts, and the others match no row.
func generateTerms(texts []string) (terms []string) {
	isSeparator := func(character rune) bool { return character < 'a' || character > 'z' }
	for index := range 500 {
		first, second := fmt.Sprint("kickback", index), fmt.Sprint("offshore", index)
		var words []string
		for _, word := range strings.FieldsFunc(texts[index%len(texts)], isSeparator) {
			if len(word) > 5 {
				words = append(words, word)
			}
		}
		if index%10 == 1 && len(words) > 3 {
			first, second = words[len(words)*3/4-1], words[len(words)*3/4]
		}
		terms = append(terms, fmt.Sprintf([]string{"%[1]s", `"%s %s"`, "%s W/5 %s", "%[1]s*"}[index/10%4], first, second))
	}
	return terms
}

func measureMatter(b *testing.B, texts []string, entry string) {
	node, directory := testserver.NewInstance(b, "engine"), b.TempDir()
	node.WriteFile("token.keys", token.GenerateKey())
	node.WriteFile("people.yaml", "- {name: dana, identifiers: [user3, user4, dana@north.example]}")
	configPath := node.WriteFile("fedsearch.yaml", "token_key_file: token.keys\npeople_file: people.yaml\nauth: {mode: none}\nsources:\n  - "+
		strings.ReplaceAll(strings.TrimSpace(entry), "\n", "\n    "))
	node.StartServer(node.NewHTTPProbe("/readyz"), *binaryPath, "serve", "--config", configPath, "--listen", node.Address())
	runCommand := func(b *testing.B, arguments ...string) []byte {
		command := exec.CommandContext(b.Context(), *binaryPath, append(arguments, "--server", "http://"+node.Address())...)
		command.Dir = directory
		var messages strings.Builder
		command.Stderr = &messages
		output, err := command.Output()
		require.NoError(b, err, &messages)
		return output
	}
	require.NoError(b, os.WriteFile(filepath.Join(directory, "terms.txt"), []byte(strings.Join(generateTerms(texts), "\n")), 0o600))
	runCommand(b, "count", "~"+rareWord) // This fills the caches of the server.
	for _, arguments := range [][]string{
		{"one_term", rareWord}, {"one_scanned_term", "~" + rareWord}, {"500_terms", "--terms", "terms.txt", "*"}, {"person", "person:dana"},
		{"sample", "sample:5%"}, {"regex", `regex("\b\d{3}-\d{2}-\d{4}\b")`},
	} {
		b.Run(arguments[0], func(b *testing.B) {
			var counts api.Counts
			for b.Loop() {
				require.NoError(b, json.Unmarshal(runCommand(b, append([]string{"count", "--json"}, arguments[1:]...)...), &counts))
			}
			b.ReportMetric(float64(counts.Count), "rows")
		})
	}
	// Each row of an export is a line of a review file once it has a tag.
	runCommand(b, "export", "--output", "sample.jsonl", "sample:10%")
	sample, err := os.ReadFile(filepath.Join(directory, "sample.jsonl"))
	require.NoError(b, err)
	review := strings.ReplaceAll(string(sample), `{"source":`, `{"tags":["responsive"],"source":`)
	require.NoError(b, os.WriteFile(filepath.Join(directory, "review.jsonl"), []byte(review), 0o600))
	for _, arguments := range [][]string{{"review.jsonl", "--review", "review.jsonl", "--tag", "responsive"}, {"production.dat", "*"}} {
		b.Run(strings.Split(arguments[0], ".")[0], func(b *testing.B) {
			for b.Loop() {
				outputName := fmt.Sprint(time.Now().UnixNano(), arguments[0])
				b.Logf("%s", runCommand(b, append([]string{"export", "--output", outputName}, arguments[1:]...)...))
			}
		})
	}
}
