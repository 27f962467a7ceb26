package conformance

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"time"
)

// documentCount exceeds 100, the size to which several systems clamp a page.
const documentCount = 130

// Document is one record of the test data. A zero value stands for a missing or null one.
//
// A source must store Title unchanged, in a field of type text. It stores as many of the other values as it can,
// under any names and with any precision: the suite derives its queries from the rows that the source returns.
type Document struct {
	// Number counts from 1.
	Number int
	// Title is one line that starts with a marker that is unique to the document.
	Title     string
	Body      string
	Custodian string
	Tags      []string
	// Amount is a JSON number literal.
	Amount string
	// Time has microseconds and a zone. It is unrelated to Number, and shared by several documents.
	Time time.Time
}

// The values differ in case, in normalization form, and in characters that fold to ASCII (the Kelvin sign, the long
// s, the sharp s, ligatures) or that have a meaning in LIKE patterns, regular expressions and wildcard queries.
var (
	keywords = []string{
		"", "alice", "Alice", "ALICE", "alicia", "ali_e", "ali%", "bob", "Bob Smith", "o'brien", `back\slash`, "a*b?",
		"Jos\u00e9", "Jose\u0301", "JOS\u00c9", "jose", "stra\u00dfe", "STRASSE", "\u212aarl", "karl", "\u017fam", "Sam",
		"田中", "Ωμέγα", "İpek", "ipek", strings.Repeat("long", 80),
	}
	phrases = []string{
		"wire transfer", "Wire  Transfer", "WIRE-TRANSFER", "transferred", "hardwired", "zebra", "Zebra's", "zebras",
		"caf\u00e9", "cafe\u0301", "CAF\u00c9", "cafe", "Stra\u00dfe", "strasse", "o\ufb03ce", "office", "\u212aelvin",
		"kelvin", "bob@example.com", "snake_case", "v1.2.3", "1,000", "100%", "the", "running", "東京都の送金記録",
		"送金wire記録", "Ωμέγα", "перевод", "don\u2019t",
	}
	amounts = []string{
		"", "0", "5", "5.00", "-5", "0.1", "999.99", "1000", "1000.01", "16777217", "9007199254740992", "9007199254740993",
	}
	times = []string{
		"", "2024-03-01T00:00:00Z", "2024-02-29T23:59:59.999999Z", "2024-03-01T00:00:00.000001Z",
		"2024-03-01T00:30:00+14:00", "2024-02-29T23:30:00-12:00", "2024-03-01T05:29:59+05:30", "2024-03-01T23:59:59Z",
		"2024-03-01T16:00:00-08:00", "2024-03-01T08:00:00.123456Z", "2024-03-01T08:00:00.123999Z",
		"2024-03-10T02:30:00Z", "2023-12-31T23:00:00-01:00", "1999-12-31T23:59:59Z", "2031-07-04T12:00:00+02:00",
	}
)

// ListDocuments returns the test data, which is the same in every call.
func ListDocuments() []Document {
	random := rand.New(rand.NewPCG(1, 1))
	documents := make([]Document, documentCount)
	for index := range documents {
		document := Document{
			Number:    index + 1,
			Title:     formatMarker(index+1) + " " + phrases[index%len(phrases)],
			Body:      strings.Join(pickValues(random, phrases, random.IntN(4)), ", "),
			Custodian: keywords[index%len(keywords)],
			Tags:      pickValues(random, keywords[1:], random.IntN(3)),
			Amount:    pickValue(random, amounts),
		}
		// The empty string does not parse, which leaves the zero time.
		document.Time, _ = time.Parse(time.RFC3339, pickValue(random, times))
		documents[index] = document
	}
	return documents
}

var markerPattern = regexp.MustCompile(`doc\d{4}`)

func formatMarker(number int) string { return fmt.Sprintf("doc%04d", number) }

func pickValue[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func pickValues[T any](random *rand.Rand, values []T, count int) []T {
	var picked []T
	for range count {
		picked = append(picked, pickValue(random, values))
	}
	return picked
}
