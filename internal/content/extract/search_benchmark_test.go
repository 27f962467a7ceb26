package extract

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

// generateProse returns byteCount bytes of random words, wrapped between words.
func generateProse(byteCount int, vocabulary string) string {
	random, words := rand.New(rand.NewPCG(1, 2)), strings.Fields(vocabulary)
	var prose strings.Builder
	for lineStart := 0; prose.Len() < byteCount; {
		prose.WriteString(words[random.IntN(len(words))])
		separator := " "
		if prose.Len()-lineStart > 65 {
			separator, lineStart = "\n", prose.Len()
		}
		prose.WriteString(separator)
	}
	return prose.String()
}

// BenchmarkSearchMessage measures the way from the bytes of a message to the verdict on its row.
func BenchmarkSearchMessage(b *testing.B) {
	const plain = "The agent asked for a wire transfer, which wasn't booked until the end of the year in Zürich."
	const attachment = "Content-Disposition: attachment; filename=a.txt\n\n"
	parsed, err := query.Parse("zebra")
	require.NoError(b, err)
	filter := parsed.Bind(query.Schema{{Name: email.FieldAttachmentText, Type: query.Text}, {Name: email.FieldText, Type: query.Text}})
	matcher := match.Compile(filter)
	readFile := func(name, mediaType string, content []byte) (texts []email.Attachment, parts []string, err error) {
		result, err := New(nil).ReadFile(b.Context(), File{Name: name, MediaType: mediaType, Content: content})
		return result.Texts, result.UnsearchableParts, err
	}
	for name, message := range map[string]string{
		"plain_body":   "\n" + generateProse(4000, plain),
		"html_body":    "Content-Type: text/html\n\n" + generateProse(20_000, plain+" <p> fee<sup>1</sup> <b>paid</b>"),
		"plain_file":   attachment + generateProse(1<<20, plain),
		"escaped_body": "\n" + generateProse(4000, plain+` R&amp;D K\u00f6ln`),
		"escaped_file": attachment + generateProse(1<<20, plain+` R&amp;D K\u00f6ln`),
	} {
		b.Run(name, func(b *testing.B) {
			var row record.Record
			for b.Loop() {
				content, err := email.Parse([]byte("Subject: fee\n" + message)).Extract(readFile)
				require.NoError(b, err)
				require.NoError(b, rowfit.Document{ID: "1", Members: content.ListMembers(filter, nil)}.BuildRow(&row, 1<<20, filter))
				require.False(b, matcher.Match(&row))
			}
		})
	}
}
