package gateway_test

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestAliasUnderAnEarlierEntryMatchesDisplayNames(t *testing.T) {
	knownbug.Run(t, "the alias misses the display names", func(t *testing.T) {
		current := startGateway(t, "", strings.NewReplacer(
			"time: created", "time: created, author_name: owner", "author: {type: keyword}", "author: {type: keyword}, author_name: {type: text}",
			"aliases: {custodian: owner}\n", "aliases: {sender: author}\n",
		).Replace(serveCases(t))).entry
		// Release 0.7.0 printed neither the display names of an alias nor the trait of its target.
		earlier := regexp.MustCompile(`(?m)^ *sender_name:.*\n|author: 1, |, sender_name: 3`).ReplaceAllString(convertToEarlierEntry(current), "")
		require.NotContains(t, earlier, "sender_name")
		listMatches := func(entry, queryText string) []string {
			return listIDs(fetchPage(t, newEngine(t, entry), api.SearchRequest{Query: queryText}))
		}
		expected := listMatches(current, "author:ann")
		require.NotEmpty(t, expected)
		require.Equal(t, expected, listMatches(current, "sender:ann"))
		require.Equal(t, expected, listMatches(earlier, "sender:ann"), "the alias misses the display names")
	})
}
