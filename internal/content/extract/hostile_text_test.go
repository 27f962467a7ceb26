package extract

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

const hostileBytes = 600 << 10

// hostileMessage has the word zebra in field, beyond the limit on its kind of text.
type hostileMessage struct{ field, content string }

func listHostileMessages() map[string]hostileMessage {
	repeat := func(piece string) string { return strings.Repeat(piece, hostileBytes/len(piece)) }
	var links strings.Builder
	for index := 0; links.Len() < hostileBytes; index++ {
		fmt.Fprintf(&links, "<a alt=%x>", index)
	}
	const html, quoted = "Content-Type: text/html\n\n", "Content-Transfer-Encoding: quoted-printable\n\n"
	attachment := "Content-Type: application/octet-stream\nContent-Transfer-Encoding: base64\n\nemVicmE="
	return map[string]hostileMessage{
		"optional breaks":  {email.FieldText, html + repeat("a<x>") + " big<x>zebra"},
		"open deletions":   {email.FieldText, html + repeat("<s>")[:hostileBytes/2] + repeat("a <s>b </s>") + " zeb<del>x</del>ra"},
		"links":            {email.FieldLinks, html + links.String() + "<a alt=zebra>"},
		"comments":         {email.FieldLinks, html + repeat("<!--&-->") + "<!--<b>zebra-->"},
		"another charset":  {email.FieldText, "Content-Type: text/plain; charset=latin1\n\n" + repeat("é ") + "zébra"},
		"malformed lines":  {email.FieldText, quoted + repeat("\x01=\n") + " zeb=72a"},
		"nested encodings": {email.FieldAttachmentText, strings.Repeat("Content-Type: message/rfc822\n"+quoted, 20) + attachment + repeat("\n")},
		"long header":      {email.FieldText, "Content-Type: message/rfc822\n\nSubject: " + repeat("a ") + repeat("a ") + "zebra\n\ntext"},
	}
}

func evaluateZebra(t *testing.T, field string, members ...rowfit.Member) match.Result {
	filter := query.NewFilter(query.Predicate{Field: field, Type: query.Text, Operator: query.OpMatch, Value: "zebra", IsLenient: true})
	document := rowfit.Document{ID: "1", Members: members}
	require.False(t, document.IsRejectedBy(match.NewScreen(filter)))
	var row record.Record
	require.NoError(t, document.BuildRow(&row, 1<<20, filter))
	return match.Compile(filter).Evaluate(&row)
}

func extractMessage(ctx context.Context, content string, reserve func(int) error) (email.Content, error) {
	message := email.Parse([]byte(content))
	message.Account = reading.Account{Context: ctx, Reserve: reserve}
	return message.Extract(func(name, mediaType string, content []byte) ([]email.Attachment, []string, error) {
		result, err := New(nil).ReadFile(ctx, File{name, mediaType, content})
		return result.Texts, result.UnsearchableParts, err
	})
}

func TestHostileTextIsBoundedAndStaysAPossibleMatch(t *testing.T) {
	t.Parallel()
	for name, hostile := range listHostileMessages() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reservedBytes := 0
			content, err := extractMessage(t.Context(), hostile.content, func(byteCount int) error {
				reservedBytes += byteCount
				return nil
			})
			require.NoError(t, err)
			assert.LessOrEqual(t, reservedBytes, 4<<20+2*len(hostile.content))
			assert.Less(t, (len(content.Alternatives)+len(content.Links))*reading.AlternativeBytes, reservedBytes+512<<10)
			assert.Equal(t, match.Possible, evaluateZebra(t, hostile.field, content.ListMembers(query.Filter{}, nil)...))

			var texts []reading.Text
			for _, text := range readContent(t, "a.eml", []byte("MIME-Version: 1.0\n"+hostile.content)).Texts {
				texts = append(texts, text.GetReadings())
			}
			assert.NotEqual(t, match.No, evaluateZebra(t, email.FieldText, rowfit.NewContent(email.FieldText, texts...)), "as a file")
		})
	}
}

func TestHostileTextEndsWithItsRequest(t *testing.T) {
	t.Parallel()
	errNoMemory, content := errors.New("no memory"), listHostileMessages()["optional breaks"].content
	_, err := extractMessage(t.Context(), content, func(int) error { return errNoMemory })
	require.ErrorIs(t, err, errNoMemory)

	ctx, cancel := context.WithCancel(t.Context())
	extracted, err := extractMessage(ctx, content, func(int) error {
		cancel()
		return nil
	})
	require.ErrorIs(t, err, context.Canceled)
	assert.Less(t, len(extracted.Text), 10_000)
}

// Each of these took a time that is quadratic in its size, which would exceed the timeout of the test.
func TestUnclosedDelimitersTakeLinearTime(t *testing.T) {
	t.Parallel()
	repeat := func(piece string) string { return strings.Repeat(piece, hostileBytes/len(piece)) }
	for _, content := range []string{
		"Content-Type: text/enriched\n\n" + repeat("<param><a>") + " zebra",
		"Content-Type: text/html\n\n<style>" + repeat("/* content:'a'") + "</style>zebra",
		"To: " + repeat(`"\`) + " lee@south.example\n\nzebra",
	} {
		extracted, err := extractMessage(t.Context(), content, nil)
		require.NoError(t, err)
		assert.Equal(t, "zebra", extracted.Text)
		if parties := email.Parse([]byte(content)).ListAllParties(""); strings.HasPrefix(content, "To:") {
			assert.True(t, parties.LacksAddress)
			assert.Contains(t, strings.Join(parties.Names, " "), "lee@south.example")
		}
	}
}

func TestLongHeaderIsChargedToItsRequest(t *testing.T) {
	knownbug.Run(t, "the header is not charged", func(t *testing.T) {
		var recipients strings.Builder
		for index := 0; recipients.Len() < hostileBytes; index++ {
			fmt.Fprintf(&recipients, "user%d@north.example,\n ", index)
		}
		message, reservedBytes := email.Parse([]byte("To: "+recipients.String()+"lee@south.example\n\nzebra")), 0
		message.Account = reading.Account{Context: t.Context(), Reserve: func(byteCount int) error {
			reservedBytes += byteCount
			return nil
		}}
		content, err := message.ExtractWithHeader(nil)
		require.NoError(t, err)
		require.Contains(t, content.Text, "lee@south.example")
		require.GreaterOrEqual(t, reservedBytes, len(content.Text), "the header is not charged")
	})
}
