package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var validRows = []string{
	`{"id":"1"}`,
	`{"id":"","a":null}`,
	" {\r\n\t\"a\" : [ 1 ,\n -0.5e+10 , { \"b\" : [ ] , \"c\":{}} ] ,\n \"id\" : \"7\" , \"t\":true,\"f\":false\n}",
	`{"\u0069d":"a\"b\\\/\b\f\n\r\t\u00e9\ud83d\ude00","n\u0061me":"\ud800 \udc00\ud800\u0041"}`,
	`{"id":"9007199254740993","amount":9007199254740993.000000000000000001,"text":"Grüße aus 東京, a long value"}`,
	`{"id":1,"a":1,"a":2,"id":"last"}`,
	"{\"id\":\"1\",\"text\":\"caf\xe9 \xff\xfe\",\"na\xe9\":[\"\xc3\"]}",
}

func parseRow(t *testing.T, text string) *Record {
	t.Helper()
	var row Record
	length, err := row.Parse([]byte(text))
	require.NoError(t, err)
	require.Equal(t, len(text), length)
	return &row
}

func TestParseRejectsInvalidRows(t *testing.T) {
	for expected, rows := range map[error][]string{
		ErrMissingID: {`{}`, `{"id":17}`, `{"id":null}`, `{"ID":"1"}`, `{"a":{"id":"1"}}`, `{"id":"1","id":2}`},
		ErrNotObject: {`[]`, `null`, `"id"`},
		ErrTooDeep:   {`{"a":` + strings.Repeat("[", MaxDepth)},
		ErrSyntax: {
			`{"id":"1",}`, `{"id" "1"}`, `{id:"1"}`, `{"a":01}`, `{"a":1.}`, `{"a":-}`, `{"a":1e}`, `{"a":+1}`, `{"a":NaN}`,
			`{"a":tru}`, `{"a":[1,]}`, `{"a":[1}`, `{"a":{1:2}}`, `{"a":"\x"}`, `{"a":"\u12g4"}`, "{\"a\":\"line\nbreak in it\"}",
		},
	} {
		for _, text := range rows {
			_, err := new(Record).Parse([]byte(text))
			assert.ErrorIs(t, err, expected, text)
		}
	}
}

func TestParseReportsEveryPrefixAsIncomplete(t *testing.T) {
	for _, text := range validRows {
		for length := range len(text) {
			_, err := new(Record).Parse([]byte(text[:length]))
			require.ErrorIs(t, err, ErrIncomplete, text[:length])
			_, err = SkipValue([]byte(text[:length]))
			require.ErrorIs(t, err, ErrIncomplete, text[:length])
		}
	}
}

func TestParseDoesNotAllocate(t *testing.T) {
	var row Record
	data := []byte(`{"\u0069d":"\n","time":"2024-03-01T08:00:00+05:30","to":["a",{"b":1}]}`)
	assert.Zero(t, testing.AllocsPerRun(10, func() {
		_, _ = row.Parse(data)
		_, _, _ = row.GetTime()
	}))
}

func TestAppendFieldsKeepsValuesOnOneLine(t *testing.T) {
	row := parseRow(t, "{\"a\": 1.50e2, \"id\":\"x\", \"b\":[1,\r\n2], \"c\":\"\\u00e9\\n\xff\"}")
	assert.Equal(t, []byte(`{"a":1.50e2,"b":[1,2],"c":"\u00e9\n`+"\uFFFD"+`"}`), row.AppendFields(nil))
}

func TestGetTime(t *testing.T) {
	actual, ok, err := parseRow(t, `{"id":"1","time":"2024-03-01T01:00:00.123456789\u002b02:00"}`).GetTime()
	require.NoError(t, err)
	assert.True(t, ok)
	assert.Equal(t, time.Date(2024, 2, 29, 23, 0, 0, 123456789, time.UTC), actual)

	actual, ok, err = parseRow(t, `{"id":"1","time":["2024-03-02",null,"soon","2024-03-01"]}`).GetTime()
	require.NoError(t, err)
	assert.True(t, ok)
	assert.Equal(t, time.Date(2024, 3, 1, 0, 0, 0, 0, time.UTC), actual)

	for text, expected := range map[string]error{
		`{"id":"1","time":[]}`: nil, `{"id":"1"}`: nil, `{"id":"1","time":null}`: nil, `{"id":"1","time":5}`: ErrInvalidTime,
		`{"id":"1","time":"2023-02-29T00:00:00Z"}`: ErrInvalidTime, `{"id":"1","time":"03/01/2024"}`: ErrInvalidTime,
		`{"id":"1","time":"0000-00-00 00:00:00"}`: nil, `{"id":"1","time":""}`: nil, `{"id":"1","time":"Fri, 1 Mar 2024 08:00:00 IST"}`: ErrInvalidTime,
	} {
		_, ok, err := parseRow(t, text).GetTime()
		assert.False(t, ok, text)
		assert.Equal(t, expected, err, text)
	}
}

func TestParseTimeValueReadsUnambiguousFormats(t *testing.T) {
	expected := time.Date(2024, 3, 1, 8, 0, 0, 0, time.UTC)
	for _, text := range []string{
		"2024-03-01T08:00:00.000+0000", "2024-03-01 08:00:00", "2024-03-01T08:00", "2024-03-01 09:00:00+01", " 2024-03-01 13:30:00 +05:30 ",
		"2024-03-01 08:00:00 UTC", "2024-03-01 03:00:00 -0500 EST", "2024-03-01T09:00:00+01:00[Europe/Berlin]", "2024-03-01T08:00:00,0Z",
		"2024/03/01 08:00:00", "20240301T080000Z", "Fri, 01 Mar 2024 08:00:00 GMT", "1 Mar 2024 09:00 +0100 (CET)",
		"1709280000", "1709280000000", "1709280000.0",
	} {
		actual, ok, err := ParseTimeValue([]byte(text))
		require.NoError(t, err, text)
		assert.True(t, ok, text)
		assert.Equal(t, expected, actual, text)
	}
}

func TestIterateScalars(t *testing.T) {
	for value, expected := range map[string][]string{
		``: nil, `null`: nil, `{"a":1}`: nil, `[ ]`: nil, `5`: {`5`}, `"a,]"`: {`"a,]"`},
		`[ "a,]" , null, [[1.5], {"b":[2]}], true]`: {`"a,]"`, `1.5`, `true`},
	} {
		var actual []string
		for scalar := range IterateScalars([]byte(value)) {
			actual = append(actual, string(scalar))
		}
		assert.Equal(t, expected, actual, value)
	}
}

func TestBuilder(t *testing.T) {
	var builder Builder
	var row Record
	for _, invalid := range []string{``, `1,"id":"2"`, `{`, `"a`} {
		builder.Reset("1")
		builder.AddJSON("a", []byte(invalid))
		require.ErrorIs(t, builder.Finish(&row), ErrSyntax, invalid)
	}
	builder.Reset(`a"b`)
	builder.AddString("subject", "x\n\x01")
	builder.AddString("id", "ignored")
	builder.AddStrings("to", []string{"a", "b"})
	builder.AddTime("time", time.Date(2024, 3, 1, 9, 0, 0, 5, time.FixedZone("", 3600)))
	builder.AddJSON("amount", []byte("12"))
	require.NoError(t, builder.Finish(&row))
	assert.Equal(t, `a"b`, string(row.ID))
	assert.JSONEq(t, `{"subject":"x\n\u0001","to":["a","b"],"time":"2024-03-01T08:00:00.000000005Z","amount":12}`, string(row.AppendFields(nil)))
}

func decodeFirstValue(data []byte) (value any, length int, err error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	err = decoder.Decode(&value)
	return value, int(decoder.InputOffset()), err
}

// FuzzParse compares SkipValue, Parse and AppendFields with encoding/json.
func FuzzParse(f *testing.F) {
	for _, text := range validRows {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		data = append(slices.Clip(data), ' ')
		expected, expectedLength, expectedErr := decodeFirstValue(data)
		length, err := SkipValue(data)
		if errors.Is(err, ErrTooDeep) {
			return
		}
		require.Equal(t, expectedErr == nil, err == nil, "%v, %v", expectedErr, err)
		if err == nil {
			require.Equal(t, expectedLength, length)
		}

		var row Record
		length, err = row.Parse(data)
		members, _ := expected.(map[string]any)
		id, hasID := members["id"].(string)
		require.Equal(t, hasID, err == nil, err)
		if !hasID {
			return
		}
		require.Equal(t, expectedLength, length)
		require.Equal(t, id, string(bytes.Runes(row.ID)))
		fields := row.AppendFields(nil)
		require.True(t, utf8.Valid(fields) && !bytes.ContainsAny(fields, "\r\n"))
		actual, _, err := decodeFirstValue(fields)
		require.NoError(t, err)
		delete(members, "id")
		require.Equal(t, members, actual)
	})
}

func FuzzAppendString(f *testing.F) {
	f.Add("plain \"quoted\" \\ \x00\x1f\n\r\t é \xff \uFFFD 😀")
	f.Fuzz(func(t *testing.T, text string) {
		literal := AppendString(nil, text)
		var actual string
		require.NoError(t, json.Unmarshal(literal, &actual))
		require.True(t, utf8.Valid(literal))
		require.Equal(t, []rune(text), []rune(actual))
	})
}

// FuzzParseRFC3339 compares ParseRFC3339 with time.Parse, which also accepts some text that RFC 3339 does not.
func FuzzParseRFC3339(f *testing.F) {
	for _, text := range []string{"2024-02-29", "2024-03-01t08:00:00z", "0000-01-01 23:59:59.1234567891-23:59", "2024-04-31T08:00:00Z"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		actual, ok := ParseRFC3339([]byte(text))
		canonical := strings.ToUpper(strings.Replace(text, " ", "T", 1))
		if len(text) == len(time.DateOnly) {
			canonical += "T00:00:00Z"
		}
		expected, err := time.Parse(time.RFC3339, canonical)
		if ok {
			require.NoError(t, err)
			require.True(t, expected.Equal(actual))
		} else if err == nil {
			formatted, _ := expected.MarshalText()
			require.NotEqual(t, text, string(formatted), "valid timestamp was rejected")
		}
	})
}

func BenchmarkGetTime(b *testing.B) {
	var row Record
	_, err := row.Parse([]byte(`{"id":"1","time":"2024-03-01T08:15:42.123456Z"}`))
	for b.Loop() {
		_, _, err = row.GetTime()
	}
	require.NoError(b, err)
}

func TestDropReplacedMembersRestoresTheMembersOfSetMember(t *testing.T) {
	for _, text := range []string{`{"id":"1"}`, `{"country":"fr","id":"\u0031","a":[1, 2],"a":3}`, `{"id":"1","co\u0075ntry":1,"b":null,"country":2}`} {
		var row, parsed Record
		_, err := row.Parse([]byte(text))
		require.NoError(t, err)
		row.SetMember([]byte("country"), []byte(`"de"`))
		row.SetMember([]byte("site"), []byte(`"ulm"`))
		_, err = parsed.Parse(row.JSON)
		require.NoError(t, err)
		parsed.DropReplacedMembers(len(row.Members))
		assert.Equal(t, row.Members, parsed.Members, text)
		assert.Equal(t, "1", string(parsed.ID))
		assert.Equal(t, `"de"`, string(parsed.GetValue("country")))
	}
}
