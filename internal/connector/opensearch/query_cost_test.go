package opensearch

import (
	"io"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"unicode"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/connector/common/spelling"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// captureNumberListSearch returns the request for a list of 20 numbers in two text fields.
func captureNumberListSearch(t *testing.T) string {
	var lastBody atomic.Pointer[[]byte]
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		reply := `{"cases": {"mappings": {"properties": {"key": {"type": "long"}, "subject": {"type": "text"}, "body": {"type": "text"}}}}}`
		if request.Method == http.MethodPost {
			body, _ := io.ReadAll(request.Body)
			lastBody.Store(&body)
			reply = "{" + completeShards + "}"
		}
		_, _ = io.WriteString(writer, reply)
	}))
	t.Cleanup(server.Close)
	numbers := make([]string, 20)
	for index := range numbers {
		numbers[index] = strconv.Itoa(123457 + 41893*index)
	}
	entry := "{name: test, type: opensearch, url: '" + server.URL + "', index: cases, id_field: key, fields: {subject: {type: text}, body: {type: text}}}"
	conformance.SearchIDs(t, conformance.NewSubject(t, Open, entry).OpenConnector(t), strings.Join(numbers, " OR "))
	return string(*lastBody.Load())
}

func TestListOfNumbersScansTheTermDictionaryFewTimes(t *testing.T) {
	scanCount := strings.Count(captureNumberListSearch(t), anyRegexp+"[^0-9a-z")
	assert.Positive(t, scanCount)
	assert.LessOrEqual(t, scanCount, 16)
}

func TestUnusualTermRegexpHasEveryIgnoredCharacter(t *testing.T) {
	ignoredPattern := regexp.MustCompile(spelling.IrregularCharacters + "|[\u0307" + spelling.InvisibleCharacters + "]")
	termPattern := regexp.MustCompile("^(?:" + unusualTermRegexp + ")$")
	for character := range rune(unicode.MaxRune) {
		if term := "a" + string(character) + "b"; ignoredPattern.MatchString(term) {
			assert.Regexp(t, termPattern, term)
		}
	}
}

func TestListOfNumbersTakesFewExpressions(t *testing.T) {
	regexpCount := strings.Count(captureNumberListSearch(t), `"regexp"`)
	knownbug.Run(t, "is not less than or equal to", func(t *testing.T) { assert.LessOrEqual(t, regexpCount, maxRegexpCount) })
}
