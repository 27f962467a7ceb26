package email

import (
	"encoding/base64"
	"math/rand/v2"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

// escapePattern finds the escapes that a column lacks the readings of. TestEscapeInAColumnIsAPossibleMatch shows that.
var escapePattern = regexp.MustCompile(`[%=][0-9A-F]{2}|\\`)

func matchColumn(t *testing.T, term, text string) bool {
	parsed, err := query.Parse(term)
	require.NoError(t, err)
	row := record.Record{Members: []record.Member{{Name: []byte("column"), Value: record.AppendString(nil, text)}}}
	return match.Compile(parsed.Bind(query.Schema{{Name: "column", Type: query.Text, Traits: query.TraitMarkup}})).Match(&row)
}

func TestSameTextGivesTheSameHitsInASubjectABodyAndAFile(t *testing.T) {
	pieces := []string{
		"zebra", "ze%62ra", "ze&#98;ra", `ze\u0062ra`, "wire%20transfer", "wire transfer", "Z&uuml;rich", "Z=C3=BCrich", `CORP\tsmith`, "Re:", "50%", "AT&T",
		"https://a.example/?u=https%3A%2F%2Fzebra.example",
	}
	random, possibleCount := rand.New(rand.NewPCG(3, 6)), 0
	for range 200 {
		text := pieces[random.IntN(len(pieces))] + " " + pieces[random.IntN(len(pieces))]
		subject := []string{text, "=?utf-8?B?" + base64.StdEncoding.EncodeToString([]byte(text)) + "?="}[random.IntN(2)]
		rawHeader := "Subject: " + subject + "\r\n\r\n"
		message := Parse([]byte(rawHeader + text))
		content, err := message.Extract(nil)
		require.NoError(t, err)
		for _, term := range []string{"zebra", `"wire transfer"`, "zürich", "smith", "tsmith", "zeb*", "wire NEAR/2 zebra"} {
			resultByField := map[string]match.Result{}
			for _, field := range []string{FieldSubject, FieldText, "file"} {
				parsed, err := query.Parse(field + ":(" + term + ")")
				require.NoError(t, err)
				filter := parsed.Bind(query.Schema{{Name: field, Type: query.Text}})
				members := slices.Concat(message.ListHeaderMembers(), content.ListMembers(filter, nil))
				var row record.Record
				document := rowfit.Document{ID: "1", Members: append(members, rowfit.NewContent("file", reading.Text{Value: text}))}
				require.NoError(t, document.BuildRow(&row, 1<<20, filter))
				resultByField[field] = match.Compile(filter).Evaluate(&row)
				if scan := (match.SourceScan{Screen: match.NewScreen(filter)}); field == FieldSubject && scan.Screen != nil && resultByField[field] != match.No {
					_, isDecided := ScreenRaw(&scan, []byte(rawHeader), nil)
					require.False(t, isDecided && scan.Screen.Rejects(&scan.State), "the screen for %s on %q", term, subject)
				}
			}
			require.Equal(t, resultByField["file"], resultByField[FieldText], "%s on the body %q", term, text)
			require.Equal(t, resultByField["file"], resultByField[FieldSubject], "%s on the subject %q", term, subject)
			if !escapePattern.MatchString(text) {
				require.Equal(t, resultByField["file"] != match.No, matchColumn(t, term, text), "%s on the column %q", term, text)
			}
			if resultByField["file"] == match.Possible {
				possibleCount++
			}
		}
	}
	require.Greater(t, possibleCount, 100)
}
