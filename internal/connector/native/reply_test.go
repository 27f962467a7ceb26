package native

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

var testLimits = replyLimits{maxRowCount: 1000, maxRowBytes: 1 << 20, maxCursorBytes: 24}

func newResponse(body io.Reader, encoding string) *http.Response {
	return &http.Response{Body: io.NopCloser(body), ContentLength: -1, Header: http.Header{"Content-Encoding": {encoding}}}
}

// parseRows returns each row as its JSON text followed by its cursor.
func parseRows(t testing.TB, body io.Reader, encoding string, limits replyLimits) ([]string, source.Cursor, error) {
	var rows []string
	response := newResponse(body, encoding)
	defer response.Body.Close()
	reply, err := parseSearchReply(t.Context(), response, limits, func(row *source.Row) error {
		rows = append(rows, string(row.JSON)+string(row.Cursor))
		return nil
	})
	assert.Empty(t, parseGate, "a slot of parseGate leaked")
	return rows, reply.nextCursor, err
}

func requireFailure(t testing.TB, err error, code api.SourceCode) source.Error {
	t.Helper()
	failure, ok := errors.AsType[*source.Error](err)
	require.True(t, ok, "expected a *source.Error, got %v", err)
	require.Equal(t, code, failure.Code, failure.Detail)
	return *failure
}

func compress(t testing.TB, encoding string, body io.Reader) []byte {
	var buffer bytes.Buffer
	var writer io.WriteCloser = gzip.NewWriter(&buffer)
	if encoding == "zstd" {
		var err error
		writer, err = zstd.NewWriter(&buffer)
		require.NoError(t, err)
	}
	_, err := io.Copy(writer, body)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return buffer.Bytes()
}

// endlessReader repeats one byte and counts what it has served.
type endlessReader struct {
	value     byte
	byteCount int
}

func (r *endlessReader) Read(buffer []byte) (int, error) {
	r.byteCount += len(buffer)
	return copy(buffer, bytes.Repeat([]byte{r.value}, len(buffer))), nil
}

func TestParseAcceptsLegalReplies(t *testing.T) {
	for body, expected := range map[string]struct {
		rows   []string
		cursor source.Cursor
	}{
		`{"rows":[],"next_cursor":null}`:                                                           {},
		`{"rows":[],"next_cursor":""}`:                                                             {cursor: source.NewCursor("")},
		`{"next_cursor":"a\/+=%2B\u00e9","rows":[{"id":"1"}]}`:                                     {[]string{`{"id":"1"}`}, source.NewCursor("a/+=%2Bé")},
		`{"took":12,"r\u006fws":[],"x":{"rows":[1]},"next_cursor":"007","y":1}`:                    {cursor: source.NewCursor("007")},
		`{"rows":[{"id":"1","n":9007199254740993}],"cursors":1,"next_cursor":""}`:                  {[]string{`{"id":"1","n":9007199254740993}`}, source.NewCursor("")},
		"\uFEFF {\r\n\"rows\" : [ {\"id\":\"1\"} ,\t{\"id\":\"2\"} ] , \"next_cursor\" : null }\n": {rows: []string{`{"id":"1"}`, `{"id":"2"}`}},
	} {
		for _, reader := range []io.Reader{iotest.DataErrReader(strings.NewReader(body)), iotest.OneByteReader(strings.NewReader(body))} {
			rows, cursor, err := parseRows(t, reader, "", testLimits)
			require.NoError(t, err, body)
			assert.Equal(t, expected.rows, rows, body)
			assert.Equal(t, expected.cursor, cursor, body)
		}
	}
}

func TestParseRejectsMalformedReplies(t *testing.T) {
	for body, expectedDetail := range map[string]string{
		`<html>`:                           "not a JSON object",
		`{"rows":[]}`:                      `no member "next_cursor"`,
		`{"next_cursor":null}`:             `no member "rows"`,
		`{"rows":null,"next_cursor":null}`: `one array "rows"`,
		`{"rows":[],"rows":[],"next_cursor":null}`:        `one array "rows"`,
		`{"rows":[],"next_cursor":10}`:                    `one "next_cursor"`,
		`{"rows":[],"next_cursor":"a","next_cursor":"b"}`: `one "next_cursor"`,
		"{\"rows\":[],\"next_cursor\":\"\xff\"}":          "valid UTF-8",
		`{"rows":[{"secret":1}],"next_cursor":null}`:      `"id"`,
		`{"rows":[{"id":1}],"next_cursor":null}`:          `"id"`,
		`{"rows":[{"id":"1"},],"next_cursor":null}`:       "JSON",
		`{"rows":[{"id":"1"}{"id":"2"}]}`:                 "JSON",
		`{"rows":[],"next_cursor":null,}`:                 "JSON",
		`{1:2}`:                                           "JSON",
		`{"rows":[],"next_cursor":null} secret`:           "continues after",
	} {
		_, _, err := parseRows(t, strings.NewReader(body), "", testLimits)
		failure := requireFailure(t, err, api.SourceInvalidResponse)
		assert.Contains(t, failure.Detail, expectedDetail, body)
		assert.NotContains(t, failure.Detail, "secret")
		assert.False(t, failure.Transient, body)
	}
}

func TestParseRejectsEveryCutBody(t *testing.T) {
	const text = `{"rows":[{"id":"1","a":[1.5,true]},{"id":"2"}],"total":12,"next_cursor":"c"}`
	for _, encoding := range []string{"", "gzip", "zstd"} {
		body := []byte(text)
		if encoding != "" {
			body = compress(t, encoding, strings.NewReader(text))
		}
		for length := range body {
			_, _, err := parseRows(t, bytes.NewReader(body[:length]), encoding, testLimits)
			requireFailure(t, err, api.SourceInvalidResponse)
		}
		_, _, err := parseRows(t, io.MultiReader(bytes.NewReader(body), iotest.ErrReader(io.ErrUnexpectedEOF)), encoding, testLimits)
		assert.True(t, requireFailure(t, err, api.SourceInvalidResponse).Transient)
	}
}

func TestParseStopsEndlessBodiesEarly(t *testing.T) {
	for prefix, value := range map[string]byte{
		``: ' ', `{"rows":[`: '\n', `{"rows":[{"id":"`: 'x', `{"rows":[{`: ' ', `{"`: 'x', `{"x":`: '1',
		`{"next_cursor":"`: 'x', `{"rows":[],"next_cursor":null}`: ' ',
	} {
		endless := &endlessReader{value: value}
		_, _, err := parseRows(t, io.MultiReader(strings.NewReader(prefix), endless), "", testLimits)
		requireFailure(t, err, api.SourceOverlongPage)
		assert.Less(t, endless.byteCount, 3<<20, prefix)
	}
}

func TestParseRejectsCompressionBombs(t *testing.T) {
	for _, encoding := range []string{"gzip", "zstd"} {
		bomb := compress(t, encoding, io.LimitReader(&endlessReader{value: ' '}, 16<<20))
		_, _, err := parseRows(t, bytes.NewReader(bomb), encoding, testLimits)
		requireFailure(t, err, api.SourceOverlongPage)
	}
}

func TestParseEnforcesMaxRowBytesExactly(t *testing.T) {
	for _, rowBytes := range []int{100, windowBytes, 1 << 20} {
		row := `{"id":"` + strings.Repeat("x", rowBytes-len(`{"id":""}`)) + `"}`
		body := `{"rows":[` + row + `,` + row + `],"next_cursor":null}`
		rows, _, err := parseRows(t, strings.NewReader(body), "", replyLimits{maxRowCount: 2, maxRowBytes: rowBytes})
		require.NoError(t, err)
		assert.Equal(t, []string{row, row}, rows)

		_, _, err = parseRows(t, strings.NewReader(body), "", replyLimits{maxRowCount: 2, maxRowBytes: rowBytes - 1})
		requireFailure(t, err, api.SourceOverlongPage)
	}
}

func TestReadValueParsesLinearBytesWhenDripped(t *testing.T) {
	const length = 100_000
	stream := jsonStream{reader: iotest.OneByteReader(strings.NewReader(`"` + strings.Repeat("x", length) + `"`))}
	parsedBytes := 0
	_, err := stream.readValue(2*length, func(data []byte) (int, error) {
		parsedBytes += len(data)
		return record.SkipValue(data)
	})
	require.NoError(t, err)
	assert.Less(t, parsedBytes, 4*length)
}

func TestParsePairsRowCursors(t *testing.T) {
	limits := testLimits
	limits.hasRowCursors = true
	rows, _, err := parseRows(t, strings.NewReader(`{"cursors":["a","b\n"],"rows":[{"id":"1"},{"id":"2"}],"next_cursor":null}`), "", limits)
	require.NoError(t, err)
	assert.Equal(t, []string{`{"id":"1"}a`, `{"id":"2"}b` + "\n"}, rows)

	for _, body := range []string{
		`{"rows":[{"id":"1"}],"cursors":["a"],"next_cursor":null}`,
		`{"cursors":["a","b"],"rows":[{"id":"1"}],"next_cursor":null}`,
		`{"cursors":[1],"rows":[{"id":"1"}],"next_cursor":null}`,
	} {
		_, _, err = parseRows(t, strings.NewReader(body), "", limits)
		requireFailure(t, err, api.SourceInvalidResponse)
	}
}

// buildReply returns a reply of rows of about 500 bytes that compress about as well as text.
func buildReply(rowCount int) string {
	random := rand.New(rand.NewPCG(1, 2))
	words := rand.NewZipf(random, 1.1, 1, 5000)
	rows := make([]string, rowCount)
	for index := range rows {
		var text strings.Builder
		for text.Len() < 420 {
			text.WriteString(strconv.FormatUint(words.Uint64()*7919+50_000, 36) + " ")
		}
		rows[index] = fmt.Sprintf(`{"id":"%d","time":"2024-03-01T08:00:00Z","custodian":"alice","text":%q}`, index, text.String())
	}
	return `{"rows":[` + strings.Join(rows, ",") + `],"next_cursor":"c"}`
}

func TestParseDecodesSmallAndStreamedEncodings(t *testing.T) {
	limits := testLimits
	limits.maxRowCount = 3000
	for _, rowCount := range []int{1, limits.maxRowCount} {
		body := buildReply(rowCount)
		expected, _, err := parseRows(t, strings.NewReader(body), "", limits)
		require.NoError(t, err)
		require.Len(t, expected, rowCount)
		for _, encoding := range []string{"gzip", "zstd"} {
			encoded := compress(t, encoding, strings.NewReader(body))
			require.Equal(t, rowCount > 1, len(encoded) > maxBufferedEncodedBytes)
			rows, _, err := parseRows(t, bytes.NewReader(encoded), encoding, limits)
			require.NoError(t, err)
			assert.Equal(t, expected, rows)
		}
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestGateIsHeldForParsingAndNotForReading(t *testing.T) {
	body := strings.NewReader(buildReply(1000))
	response := newResponse(readerFunc(func(buffer []byte) (int, error) {
		assert.Empty(t, parseGate)
		return body.Read(buffer[:min(len(buffer), ungatedBytes)])
	}), "")
	defer response.Body.Close()
	var slotCounts []int
	_, err := parseSearchReply(t.Context(), response, testLimits, func(*source.Row) error {
		slotCounts = append(slotCounts, len(parseGate))
		return nil
	})
	require.NoError(t, err)
	assert.Equal(t, 0, slotCounts[0])
	assert.NotContains(t, slotCounts[100:], 0)
}

func FuzzParseSearchReply(f *testing.F) {
	f.Add([]byte(`{"rows":[{"id":"1","a":[{}]}],"x":-1e5,"next_cursor":"\u00e9"}`))
	f.Add([]byte(`{"next_cursor":null,"rows":[]} `))
	f.Fuzz(func(t *testing.T, body []byte) {
		rows, cursor, err := parseRows(t, bytes.NewReader(body), "", testLimits)
		drippedRows, drippedCursor, drippedErr := parseRows(t, iotest.OneByteReader(bytes.NewReader(body)), "", testLimits)
		require.Equal(t, err, drippedErr)
		require.Equal(t, rows, drippedRows)
		require.Equal(t, cursor, drippedCursor)
		if err == nil {
			require.True(t, json.Valid(bytes.TrimPrefix(body, []byte("\uFEFF"))))
		}
	})
}

func BenchmarkParseSearchReply(b *testing.B) {
	for _, rowCount := range []int{10, 1000} {
		text := buildReply(rowCount)
		for _, encoding := range []string{"identity", "gzip", "zstd"} {
			body := []byte(text)
			if encoding != "identity" {
				body = compress(b, encoding, strings.NewReader(text))
			}
			b.Run(fmt.Sprintf("rows=%d/%s", rowCount, encoding), func(b *testing.B) {
				b.SetBytes(int64(len(text)))
				reader := bytes.NewReader(nil)
				response := newResponse(reader, encoding)
				defer response.Body.Close()
				for b.Loop() {
					reader.Reset(body)
					_, err := parseSearchReply(b.Context(), response, testLimits, func(*source.Row) error { return nil })
					require.NoError(b, err)
				}
				b.ReportMetric(float64(len(body)), "wire-B")
			})
		}
	}
}

func TestEveryRowOfAReplyMayBeOversized(t *testing.T) {
	const rowCount, maxRowBytes = 12, 64 << 10
	row := `{"id":"` + strings.Repeat("x", (oversizedRowFactor-1)*maxRowBytes) + `"}`
	body := `{"rows":[` + strings.Repeat(row+",", rowCount-1) + row + `],"next_cursor":null}`
	limits := replyLimits{maxRowCount: rowCount, maxRowBytes: maxRowBytes, oversizedRowBytes: oversizedRowFactor * maxRowBytes}
	rows, _, err := parseRows(t, strings.NewReader(body), "", limits)
	require.NoError(t, err)
	assert.Len(t, rows, rowCount)
}
