package s3

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

func formatDatedMail(year int, text string) string {
	return fmt.Sprintf("From: a@example.com\r\nMessage-ID: <%d@example>\r\nDate: 5 Mar %d 10:00:00 +0000\r\n\r\n%s\r\n", year, year, text)
}

// buildDatedObjects returns files whose own dates lie before 2024.
func buildDatedObjects() map[string][]byte {
	const separator = "From a@example.com Mon Jan  1 00:00:00 2001\r\n"
	office := filesample.BuildOffice("word/document.xml", "<w:document><w:p><w:t>zebra</w:t></w:p></w:document>", "docProps/core.xml",
		"<cp:coreProperties><dcterms:created>2012-03-05T10:00:00Z</dcterms:created><dcterms:modified>2013-03-05T10:00:00Z</dcterms:modified></cp:coreProperties>")
	pdf := strings.Replace(string(filesample.Build("pdf", "zebra")), "/Root", "/Info 90 0 R /Root", 1)
	return map[string][]byte{
		"a.eml":  []byte(formatDatedMail(2019, "zebra")),
		"b.mbox": []byte(separator + formatDatedMail(2015, "zebra") + "\r\n" + separator + formatDatedMail(2021, "okapi")),
		"c.zip":  filesample.BuildZIP("inner.eml", formatDatedMail(2017, "zebra")),
		"d.docx": office,
		"e.eml":  filesample.BuildMail("From: a@example.com\r\nDate: 5 Mar 2010 10:00:00 +0000\r\n", "zebra", "d.docx", office),
		"f.odt": filesample.BuildZIP("mimetype", "application/vnd.oasis.opendocument.text", "META-INF/manifest.xml", "<manifest/>",
			"content.xml", "<office:text><text:p>zebra</text:p></office:text>",
			"meta.xml", "<office:meta><meta:creation-date>2008-03-05T10:00:00.123456789</meta:creation-date></office:meta>"),
		"g.pdf": []byte(strings.Replace(pdf, "xref", "90 0 obj\n<</CreationDate (D:20060305100000+01'00')>>\nendobj\nxref", 1)),
		"h.txt": []byte("zebra"),
	}
}

func checkDocumentDates(t *testing.T, connector source.Connector) {
	inYear := func(year int) string { return fmt.Sprintf("(time>=%d-01-01 time<%d-01-01)", year, year+1) }
	const all = "a.eml b.mbox c.zip d.docx e.eml f.odt g.pdf h.txt"
	conformance.CheckSearches(t, connector, map[string]string{
		inYear(2019): "a.eml", inYear(2015): "b.mbox", inYear(2021): "b.mbox", inYear(2017): "c.zip", inYear(2012): "d.docx",
		inYear(2013): "d.docx", inYear(2010): "e.eml", inYear(2008): "f.odt", inYear(2006): "g.pdf", inYear(2016): "",
		"time>=2024-01-01": all, "NOT " + inYear(2019): all, "NOT time>=2012-01-01": "e.eml f.odt g.pdf",
		inYear(2019) + " zebra": "a.eml", inYear(2019) + " gnu": "", inYear(2019) + " OR okapi": "a.eml b.mbox",
		"time<2020-01-01 extension:eml": "a.eml e.eml",
	})
	request := conformance.NewRequest(t, connector, inYear(2019))
	rows := conformance.ListMatches(t, connector, request)
	assert.JSONEq(t, `"2019-03-05T10:00:00Z"`, string(rows[0].GetValue("time")))
	assert.NotNil(t, rows[0].GetValue("upload_time"))
	assert.Nil(t, rows[0].GetValue("text"), "the query reads no text")
	conformance.CheckLocators(t, connector, request, rows, rows)
}

func TestFileMatchesADateRangeByItsOwnDate(t *testing.T) {
	bucket := startBucket(t, buildDatedObjects())
	checkDocumentDates(t, newSubject(t, bucket, "").OpenConnector(t))

	bucket.DownloadCount.Store(0)
	conformance.CheckSearches(t, newSubject(t, bucket, "").OpenConnector(t), map[string]string{"time>=2024-01-01 name:a": "a.eml"})
	conformance.CheckSearches(t, newSubject(t, bucket, "document_dates: false").OpenConnector(t), map[string]string{"time<2024-01-01 zebra": ""})
	assert.Zero(t, bucket.DownloadCount.Load())
}

func TestWithheldFileMatchesEveryDateRange(t *testing.T) {
	bucket := startBucket(t, buildDatedObjects())
	intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
		isDenied := strings.HasSuffix(request.URL.Path, "a.eml")
		if isDenied {
			s3mock.WriteError(writer, request, http.StatusForbidden, "AccessDenied")
		}
		return isDenied
	})
	conformance.CheckSearches(t, newSubject(t, bucket, "").OpenConnector(t), map[string]string{"time<2007-01-01": "a.eml g.pdf"})
}

func TestMediaFileThatFailsADateRangeIsUnread(t *testing.T) {
	photo := append([]byte("\x89PNG\r\n\x1a\n"), make([]byte, 100)...)
	connector := newSubject(t, startBucket(t, map[string][]byte{
		"a.jpg": photo, "b.mp3": {0}, "c.mov": {0}, "d": photo, "e.zip": filesample.BuildZIP("a.png", string(photo)),
		"f.zip":  filesample.BuildZIP("a.png", string(photo), "b.docx", "PK\x03\x04"),
		"g.eml":  filesample.BuildMail("From: a@example.com\r\nDate: 5 Mar 2010 10:00:00 +0000\r\n", "zebra", "a.png", photo),
		"h.docx": filesample.BuildOffice("word/document.xml", "<w:p><w:t>zebra</w:t></w:p>", "word/media/image1.png", string(photo)),
	}), "").OpenConnector(t)
	listUnreadIDs := func(text string, revision source.RuleRevision) (ids []string) {
		request := conformance.NewRequest(t, connector, text)
		request.RuleRevision = revision
		matcher := match.Compile(request.Residual)
		for _, row := range conformance.ReadRows(t, connector, request) {
			require.False(t, matcher.Match(&row.Record))
			if len(matcher.ListUnreadReasons(&row.Record)) > 0 {
				ids = append(ids, string(row.ID))
			}
		}
		return ids
	}
	for _, text := range []string{"time<2000-01-01", "time<2000-01-01 okapi"} {
		assert.Equal(t, strings.Fields("a.jpg b.mp3 c.mov d e.zip f.zip"), listUnreadIDs(text, source.RuleRevisionCurrent), text)
		assert.Equal(t, []string{"f.zip"}, listUnreadIDs(text, source.RuleRevisionFormat6), text)
	}
	assert.Equal(t, []string{"b.mp3"}, listUnreadIDs("time<2000-01-01 extension:mp3", source.RuleRevisionCurrent))
}

func TestRequesterPaysBucket(t *testing.T) {
	bucket := startBucket(t, map[string][]byte{"a.txt": []byte("zebra")})
	intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
		isDenied := request.Header.Get("X-Amz-Request-Payer") != "requester" ||
			!strings.Contains(request.Header.Get("Authorization"), "x-amz-request-payer")
		if isDenied {
			s3mock.WriteError(writer, request, http.StatusForbidden, "AccessDenied")
		}
		return isDenied
	})
	const credentials = "credentials: {access_key_id: a, secret_access_key: b}\n"
	conformance.RequireFailure(t, newSubject(t, bucket, credentials).OpenConnector(t), source.PageRequest{}, api.SourceInvalidResponse, "requester_pays: true")
	connector := newSubject(t, bucket, credentials+"requester_pays: true").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"zebra": "a.txt"})
	requireContent(t, connector, "a.txt", []byte("zebra"))
}

func TestDeniedPrefixBlocksNoOther(t *testing.T) {
	contentByKey := map[string][]byte{}
	for key := range strings.FieldsSeq("a/1 a/2 hr/1/a hr/1/b hr/1/c hr/2/a hr/3 z/1 z/2") {
		contentByKey[key] = []byte("zebra")
	}
	bucket := startBucket(t, contentByKey)
	intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
		isDenied := strings.HasPrefix(request.URL.Query().Get("prefix"), "hr/")
		if isDenied {
			s3mock.WriteError(writer, request, http.StatusForbidden, "AccessDenied")
		}
		return isDenied
	})
	connector := newSubject(t, bucket, "").OpenConnector(t)
	for _, limit := range []int{1, 3} {
		request := conformance.NewRequest(t, connector, "zebra")
		request.Limit = limit
		rows := conformance.ListMatches(t, connector, request)
		require.Equal(t, strings.Fields("a/1 a/2 hr/1/a hr/1/ hr/ z/1 z/2"), conformance.ListIDs(rows))
		var parts []string
		require.NoError(t, json.Unmarshal(rows[4].GetValue("unsearchable_parts"), &parts))
		assert.Equal(t, []string{"hr/: listing denied"}, parts)
	}
}
