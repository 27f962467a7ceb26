package email

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/mailsample"
)

func readPlainText(name, mediaType string, content []byte) ([]Attachment, []string, error) {
	part := NewPart(Header{"Content-Type": {mediaType}}, content)
	if !strings.HasPrefix(part.MediaType, "text/") {
		return nil, []string{name + ": unsupported format"}, nil
	}
	text, _, _ := part.Render()
	return []Attachment{{Name: name, Text: strings.TrimSpace(text.Value)}}, nil, nil
}

func buildRow(t testing.TB, raw string, maxRowBytes int, residual query.Filter) *record.Record {
	message := Parse([]byte(raw))
	content, err := message.Extract(readPlainText)
	require.NoError(t, err)
	date, _ := ParseDate(message.Header)
	document := rowfit.Document{ID: "1", Time: date, Members: append(message.ListHeaderMembers(), content.ListMembers(residual, nil)...)}
	var row record.Record
	require.NoError(t, document.BuildRow(&row, maxRowBytes, residual))
	return &row
}

func TestSamples(t *testing.T) {
	for _, sample := range mailsample.LoadSamples(t) {
		sample.CheckRow(t, buildRow(t, sample.Message, 1<<20, query.Filter{}))
		// Files on Unix have other line ends, and an editor may add a byte order mark.
		sample.CheckRow(t, buildRow(t, "\ufeff"+strings.ReplaceAll(sample.Message, "\r\n", "\n"), 1<<20, query.Filter{}))
	}
}

// FuzzMessage checks that no message is refused, and that every row is valid and within its limit.
func FuzzMessage(f *testing.F) {
	const maxRowBytes = 2048
	for _, sample := range mailsample.LoadSamples(f) {
		f.Add(sample.Message)
	}
	f.Add("Subject: " + strings.Repeat("\x01", 3000) + "\r\nFrom: " + strings.Repeat("a@b,", 1000) + "\r\n\r\n" + strings.Repeat("é", 3000))
	f.Fuzz(func(t *testing.T, raw string) {
		row := buildRow(t, raw, maxRowBytes, query.Filter{})
		require.LessOrEqual(t, len(row.JSON), maxRowBytes)
		require.True(t, json.Valid(row.JSON) && utf8.Valid(row.JSON))
	})
}

const messageWithAttachments = "Content-Type: multipart/mixed; boundary=b\n\n--b\n\nlion\n" +
	"--b\nContent-Disposition: attachment; filename=a.txt\n\nlion\n" +
	"--b\nContent-Type: message/rfc822; name=b.eml\nContent-Disposition: attachment\n\nContent-Disposition: attachment; filename=c.txt\n\nzebra\n--b--"

func TestRowNamesTheAttachmentsThatMatch(t *testing.T) {
	filter := conformance.BindQuery(t, "zebra", query.Schema{{Name: FieldAttachmentText, Type: query.Text}})
	assert.JSONEq(t, `["b.eml/c.txt"]`, string(buildRow(t, messageWithAttachments, 1<<20, filter).GetValue(FieldMatchedAttachments)))
}

func TestRowOfSearchHoldsPassagesOfLongAttachment(t *testing.T) {
	raw := "Content-Disposition: attachment; filename=a.txt\n\n" + strings.Repeat("filler ", 50_000) + "zebra"
	row := buildRow(t, raw, 1<<20, conformance.BindQuery(t, "zebra", query.Schema{{Name: FieldAttachmentText, Type: query.Text}}))
	assert.Less(t, len(row.JSON), 2*searchedAttachmentBytes)
	assert.Contains(t, string(row.JSON), "filler zebra")
	assert.Greater(t, len(buildRow(t, raw, 1<<20, query.Filter{}).JSON), 350_000)
}

func TestAttachmentsAreReadOnlyOnRequest(t *testing.T) {
	content, err := Parse([]byte(messageWithAttachments)).Extract(nil)
	require.NoError(t, err)
	assert.Equal(t, Content{Text: "lion", AttachmentNames: []string{"a.txt", "b.eml"}}, content)
}

func TestErrorOfFileReaderFailsTheMessage(t *testing.T) {
	errTimeout := errors.New("timeout")
	_, err := Parse([]byte(messageWithAttachments)).Extract(func(string, string, []byte) ([]Attachment, []string, error) { return nil, nil, errTimeout })
	assert.ErrorIs(t, err, errTimeout)
}

func TestLimitsAreReported(t *testing.T) {
	var nested strings.Builder
	for depth := range 1000 {
		fmt.Fprintf(&nested, "Content-Type: multipart/mixed; boundary=b%d\n\n--b%[1]d\n", depth)
	}
	for raw, expected := range map[string]string{
		nested.String(): "multipart/mixed: nested too deeply",
		"Content-Type: multipart/mixed; boundary=b\n\n" + strings.Repeat("--b\n", 100_000): "text/plain: too many parts",
	} {
		content, err := Parse([]byte(raw)).Extract(nil)
		require.NoError(t, err)
		assert.Equal(t, []string{expected}, content.UnsearchableParts)
	}
}

func TestParseDate(t *testing.T) {
	for value, expected := range map[string]string{
		"Fri, 1 Mar 2024 00:30:00 +1400":  "2024-02-29T10:30:00Z",
		"01 MAR 2024 08:00 est (Eastern)": "2024-03-01T13:00:00Z",
		"Mon, 1 Mar 69 08:00:00 CEST":     "2069-03-01T06:00:00Z",
		"1 Mar 2024 20:00:00 -05:00":      "2024-03-02T01:00:00Z",
		"1 Mar 2024 8:00:00 PM -0500":     "2024-03-02T01:00:00Z",
		"1 Mar 2024 8:00 p.m. EST":        "2024-03-02T01:00:00Z",
		"1 Mar 2024 20:00:00 GMT-0500":    "2024-03-02T01:00:00Z",
		"1 Mar 2024 20:00:00 UTC-5":       "2024-03-02T01:00:00Z",
		"1 Mar 2024 20:00:00 -500":        "2024-03-02T01:00:00Z",
		"1 Mar 2024 20:00:00 +10":         "2024-03-01T10:00:00Z",
		"1 Mar 2024 20:00:00 +5:30":       "2024-03-01T14:30:00Z",
		"Fri Mar  1 08:00:00 JST 2024":    "2024-02-29T23:00:00Z",
		"Sat, 31 Dec 2016 23:59:60 -0000": "2016-12-31T23:59:59Z",
		"Fri, (a (b)) 1 Mar 24 08:00 EST": "2024-03-01T13:00:00Z",
		"Fri, 1 Mar 2024 08:00:00 +9959":  "2024-03-01T08:00:00Z",
		"14-MAR-2003 10:15:00":            "2003-03-14T10:15:00Z",
		"Fri, 14-Mar-03 10:15:00.25 EST":  "2003-03-14T15:15:00Z",
		"Fri 1 Mar 2024 8:0:5 GMT+01:00":  "2024-03-01T07:00:05Z",
		"1 Mar 102 08:00:00+0100":         "2002-03-01T07:00:00Z",
		"1 March 2024":                    "2024-03-01T00:00:00Z",
		"2024-03-01T08:00:00-05:00":       "2024-03-01T13:00:00Z",
		"2024/03/01 Fri":                  "2024-03-01T00:00:00Z",
		"Fri Mar  1 08:00:00 PST 2024":    "2024-03-01T16:00:00Z",
		"Friday, March 1, 2024 12:30 AM":  "2024-03-01T00:30:00Z",
		"Fri, 30 Feb 2024 08:00:00 +0000": "",
		"Fri, 1 Mar 2024 24:00:00 +0000":  "",
		"Fri, 1 Mar 0102 08:00:00 +0000":  "",
		"03/01/2024 08:00":                "",
	} {
		date, ok := ParseDate(Header{"Date": {value}})
		if assert.Equal(t, expected != "", ok, value) && ok {
			assert.Equal(t, expected, date.Format(time.RFC3339), value)
		}
	}
}
