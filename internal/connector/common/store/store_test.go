package store

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

func TestComputeRangeAgreesWithTheShownTimes(t *testing.T) {
	origin := time.Unix(-20, 0).UTC()
	domain := TimeDomain{Min: origin.Add(8), Max: origin.Add(24), Resolution: 4}
	for operator, isAccepted := range map[query.Operator][3]bool{
		query.OpLess: {true, false, false}, query.OpLessOrEqual: {true, true, false}, query.OpEqual: {false, true, false},
		query.OpGreaterOrEqual: {false, true, true}, query.OpGreater: {false, false, true},
	} {
		for bound := range time.Duration(33) {
			times := domain.ComputeRange(&query.Predicate{Operator: operator, Time: origin.Add(bound)})
			for offset := time.Duration(0); offset <= 32; offset += domain.Resolution {
				stored, shown := origin.Add(offset), origin.Add(min(max(offset, 8), 24))
				isInRange := !times.IsEmpty && (times.Low == nil || !stored.Before(*times.Low)) && (times.High == nil || !stored.After(*times.High))
				assert.Equal(t, isAccepted[shown.Compare(origin.Add(bound))+1], isInRange, "%d %s %d", offset, operator, bound)
			}
		}
	}
}

func TestEachGroupHasAWordOfEachTerm(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		terms := make([][]string, 1+random.IntN(4))
		for index := range terms {
			for range 1 + random.IntN(5) {
				terms[index] = append(terms[index], strings.Repeat(string(rune('a'+random.IntN(5))), 1+random.IntN(3)))
			}
		}
		for _, group := range GroupWords(terms) {
			for _, words := range terms {
				assert.Regexp(t, `\b(`+strings.Join(group, "|")+`)\b`, strings.Join(words, " "))
			}
		}
	}
}

func TestRowBuilderListsAMemberThatItCannotHold(t *testing.T) {
	var (
		builder RowBuilder
		row     record.Record
	)
	builder.AddMember("deep", []byte(strings.Repeat("[", 2000)+strings.Repeat("]", 2000)))
	builder.AddMember("name", []byte(`"Ann"`))
	require.NoError(t, builder.BuildRow("1", &row))
	assert.Regexp(t, `^\{"id":"1","name":"Ann","unsearchable_parts":\["deep: .*"\]\}$`, string(row.JSON))
	require.NoError(t, builder.BuildRow("2", &row))
	assert.Equal(t, `{"id":"2"}`, string(row.JSON))
}
