package s3

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

// buildDocumentObjects puts each title into a file name, since a row has its text only if the query reads that.
func buildDocumentObjects() map[string][]byte {
	contentByKey := map[string][]byte{"2021/": nil}
	for _, document := range conformance.ListDocuments() {
		extension := filesample.Extensions[document.Number%len(filesample.Extensions)]
		custodian := document.Custodian[:min(len(document.Custodian), 200)]
		key := fmt.Sprintf("%d/by %s/%s.%s", 2021+document.Number%3, custodian, document.Title, extension)
		contentByKey[key] = filesample.Build(extension, strings.Repeat("filler ", document.Number%7))
	}
	return contentByKey
}

func startBucket(t testing.TB, contentByKey map[string][]byte) *s3mock.Bucket {
	bucket := s3mock.Start(t)
	for key, content := range contentByKey {
		bucket.Put(key, content)
	}
	return bucket
}

func newSubject(t testing.TB, bucket *s3mock.Bucket, settings string) conformance.Subject {
	return conformance.NewSubject(t, Open, "name: files\ntype: s3\nurl: "+bucket.URL+"\n"+settings)
}

func intercept(bucket *s3mock.Bucket, handler func(http.ResponseWriter, *http.Request) bool) {
	bucket.Intercept.Store(&handler)
}

func TestConformance(t *testing.T) {
	conformance.Run(t, newSubject(t, startBucket(t, buildDocumentObjects()), ""))
}

func TestSearchesTheTextOfEveryFormat(t *testing.T) {
	contentByKey := map[string][]byte{"photo.JPG": []byte("zebra"), "broken.pdf": []byte("%PDF-1.7"), "empty": nil,
		"long.txt": []byte(strings.Repeat("filler ", 5000) + "okapi"), "large.txt": make([]byte, 50_000)}
	for _, extension := range filesample.Extensions {
		contentByKey["a."+extension] = filesample.Build(extension, "A wire transfer to Zürich, zebra"+extension)
	}
	connector := newSubject(t, startBucket(t, contentByKey), "max_row_bytes: 4096\nmax_file_bytes: 40000").OpenConnector(t)
	for _, extension := range filesample.Extensions {
		assert.Equal(t, []string{"a." + extension}, conformance.SearchIDs(t, connector, `"wire transfer" zürich zebra`+extension))
	}
	conformance.CheckSearches(t, connector, map[string]string{
		"okapi": "long.txt", "photo": "photo.JPG", "extension:jpg": "photo.JPG", "size:0": "empty", "attachment_text:wire": "a.eml a.zip",
		"unsearchable:true": "broken.pdf large.txt photo.JPG", "key:*.pdf NOT wire": "broken.pdf",
	})
	rows := conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "zebrazip id:a.zip"))
	assert.JSONEq(t, `["a.zip/reports/inner.pdf"]`, string(rows[0].GetValue("matched_attachments")))
}

func TestDownloadsOnlyWhatCanChangeTheResult(t *testing.T) {
	bucket := s3mock.Start(t)
	for index := range 3000 {
		bucket.Put(fmt.Sprintf("Legal/%d/%04d.%s", 2021+index/1000, index, []string{"txt", "csv", "png"}[index%3]), []byte("zebra"))
	}
	connector := newSubject(t, bucket, "prefix: Legal/").OpenConnector(t)
	for queryText, expected := range map[string]struct{ rowCount, downloadCount, maxListingCount int }{
		"*":                                                   {3000, 0, 9},
		"name:0007 OR size>5":                                 {1, 0, 10},
		"time<2024-03-01 zebra":                               {0, 2000, 10},
		"time<2024-03-01 extension:png zebra":                 {0, 0, 10},
		"key:legal/2022/* extension:txt":                      {333, 0, 1},
		"key:legal/2022/100* zebra":                           {7, 7, 1},
		"id:Legal/2023/2001.txt zebra":                        {1, 1, 1},
		"key:legal/2021/001* NOT extension:csv zebra":         {3, 3, 1},
		"key:legal/2021/001* (name:0012 OR size>5) NOT okapi": {1, 1, 1},
	} {
		bucket.ListingCount.Store(0)
		bucket.DownloadCount.Store(0)
		assert.Len(t, conformance.SearchIDs(t, connector, queryText), expected.rowCount, queryText)
		assert.EqualValues(t, expected.downloadCount, bucket.DownloadCount.Load(), queryText)
		assert.LessOrEqual(t, int(bucket.ListingCount.Load()), expected.maxListingCount, queryText)
	}
	request := conformance.NewRequest(t, connector, "csv")
	request.OmitsContent = true
	bucket.DownloadCount.Store(0)
	conformance.ReadRows(t, connector, request)
	assert.EqualValues(t, 1000, bucket.DownloadCount.Load(), "a count skips the files whose names match")
}

// limitedAccount is the memory of one request.
type limitedAccount struct{ remainingBytes atomic.Int64 }

var errNoMemory = errors.New("no memory")

func (a *limitedAccount) Reserve(byteCount int) error {
	if a.remainingBytes.Add(-int64(byteCount)) < 0 {
		a.remainingBytes.Add(int64(byteCount))
		return errNoMemory
	}
	return nil
}

func TestMemoryForOneFileIsEnough(t *testing.T) {
	bucket := s3mock.Start(t)
	for index := range 40 {
		bucket.Put(fmt.Sprint(index), []byte(strings.Repeat("zebra ", 30_000)))
	}
	connector := newSubject(t, bucket, "max_page_size: 40").OpenConnector(t)
	request := conformance.NewRequest(t, connector, "zebra")
	fetchWithin := func(byteCount int64) (rows []conformance.Row, err error) {
		account := new(limitedAccount)
		account.remainingBytes.Store(byteCount)
		request.Memory = account
		rows, request.Cursor, err = conformance.FetchRows(t.Context(), connector, request)
		return rows, err
	}
	rows, err := fetchWithin(1200 << 10)
	require.NoError(t, err)
	assert.Equal(t, conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "zebra")), rows, "the reply does not depend on the memory")
	_, err = fetchWithin(200 << 10)
	assert.Same(t, errNoMemory, err)
}

func TestRejectsFaultyReplies(t *testing.T) {
	const firstKey = "<ListBucketResult><Contents><Key>b</Key></Contents>"
	for _, test := range []struct {
		path           string
		status         int
		body           string
		code           api.SourceCode
		expectedDetail string
	}{
		{"/records", 200, "<ListAllMyBucketsResult/>", api.SourceInvalidResponse, "check that url names one"},
		{"/records", 200, firstKey, api.SourceInvalidResponse, "not the listing"},
		{"/records", 200, firstKey + "<Contents><Key>a</Key></Contents></ListBucketResult>", api.SourceCursorLoop, "do not ascend"},
		{"/records", 200, firstKey + strings.Repeat("<Contents/>", 1000) + "</ListBucketResult>", api.SourceOverlongPage, "max-keys"},
		{"/records", 200, "<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>", api.SourceCursorLoop, "held no key"},
		{"/records", 400, "<Error><Code>AuthorizationHeaderMalformed</Code><Region>eu-west-1</Region></Error>", api.SourceInvalidResponse, "is in eu-west-1"},
		{"/records/a", 503, "<Error><Code>SlowDown</Code></Error>", api.SourceRateLimited, "503"},
		{"/records/a", 400, "<Error><Code>ExpiredToken</Code></Error>", api.SourceInvalidResponse, "expired"},
		{"/records/a", 404, "Not found at the proxy", api.SourceInvalidResponse, "404"},
		{"/records/a", 400, "<Error><Code>RequestTimeout</Code></Error>", api.SourceInvalidResponse, "400"},
		{"/records/a", 400, "<Error><Code>KMS.ThrottlingException</Code></Error>", api.SourceRateLimited, "400"},
	} {
		bucket := startBucket(t, map[string][]byte{"a": []byte("zebra")})
		intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
			if request.URL.Path == test.path {
				writer.WriteHeader(test.status)
				_, _ = io.WriteString(writer, test.body)
			}
			return request.URL.Path == test.path
		})
		connector := newSubject(t, bucket, "").OpenConnector(t)
		conformance.RequireFailure(t, connector, conformance.NewRequest(t, connector, "zebra"), test.code, test.expectedDetail)
	}
}

func TestFollowsEmptyTruncatedListings(t *testing.T) {
	for _, flag := range []string{"<IsTruncated>true</IsTruncated>", ""} {
		bucket := startBucket(t, map[string][]byte{"a": nil})
		intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
			emptyCount, _ := strconv.Atoi(strings.TrimPrefix(request.FormValue("continuation-token"), "x+="))
			if emptyCount < 1500 {
				_, _ = fmt.Fprintf(writer, "<ListBucketResult>%s<NextContinuationToken>x+=%d</NextContinuationToken></ListBucketResult>", flag, emptyCount+1)
			}
			return emptyCount < 1500
		})
		assert.Equal(t, []string{"a"}, conformance.SearchIDs(t, newSubject(t, bucket, "").OpenConnector(t), "*"))
	}
}

func TestServesNoObjectOutsideThePrefix(t *testing.T) {
	bucket := startBucket(t, map[string][]byte{"legal/": nil, "legal/a b+c.txt": []byte("inside"), "payroll/a": []byte("outside")})
	connector := newSubject(t, bucket, "prefix: legal/").OpenConnector(t)
	reader := connector.(source.RecordReader)
	for _, id := range []string{"payroll/a", "legal/../payroll/a", "", "legal/", "legal/a"} {
		_, err := reader.OpenContent(t.Context(), id)
		require.ErrorIs(t, err, source.ErrRecordNotFound, id)
	}
	conformance.CheckSearches(t, connector, map[string]string{"id:payroll/a": "", "key:payroll/*": ""})
	assert.Zero(t, bucket.DownloadCount.Load())
	requireContent(t, connector, "legal/a b+c.txt", []byte("inside"))
	assert.Contains(t, connector.(source.ScopeDescriber).DescribeScope(), `/records whose keys start with "legal/"`)
}

func requireContent(t *testing.T, connector source.Connector, id string, expected []byte) {
	t.Helper()
	content, err := connector.(source.RecordReader).OpenContent(t.Context(), id)
	require.NoError(t, err, id)
	defer content.Body.Close()
	body, err := io.ReadAll(content.Body)
	require.NoError(t, err)
	require.Equal(t, expected, body)
	require.EqualValues(t, len(expected), content.ByteCount)
}

func TestRejectsInvalidSettings(t *testing.T) {
	const url = "url: 'http://127.0.0.1:1/records', "
	conformance.CheckRejections(t, Open, map[string]string{
		"url: 's3://records'":                            "HTTP address of the bucket",
		"url: 'http://127.0.0.1:1/records/legal'":        "set prefix",
		url + "prefix: /legal":                           "leading slash",
		url + "credentials: {secret_access_key: secret}": "access_key_id is required",
		url + "max_file_bytes: 1GiB":                     "max_file_bytes",
		url + "max_cursor_bytes: 24":                     "at least 48",
		url + "sortable: true":                           "order of its keys",
		url + "fields: {a: {type: text}}":                "fixed",
		"url: 'http://store.example/records', credentials: {access_key_id: a, secret_access_key: secret}": "without TLS",
	})
}

func TestParticipantsOfMailFiles(t *testing.T) {
	connector := newSubject(t, startBucket(t, map[string][]byte{
		"a.eml":    []byte("From: \"Weiss, Dana\" <dw@north.example>\r\nDelivered-To: lee@north.example\r\n\r\nhello"),
		"b.eml":    []byte("From: journal@north.example\r\nX-MS-Journal-Report:\r\n\r\nSender: ann@north.example\r\nBcc: lee@north.example\r\n"),
		"c.eml":    []byte("From: list@north.example\r\nX-Original-From: lee@north.example\r\n\r\nhello"),
		"d.eml":    []byte("From: ann@north.example\r\nX-MS-Exchange-Organization-BCC: lee@north.example\r\n\r\nhello"),
		"memo.txt": []byte("Dana Weiss wrote to lee@north.example"),
	}), "").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{`participants:"Dana Weiss"`: "a.eml", "participants:lee@north.example": "a.eml b.eml c.eml d.eml"})
}
