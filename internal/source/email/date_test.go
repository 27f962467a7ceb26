package email

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func FuzzUsualDateEqualsAnyDate(f *testing.F) {
	for _, value := range []string{"Fri, 01 Mar 2002 08:00:00 +0130 (CET)", "Fri, 1 Mar 2002 08:00:00 -2400", "Thu, 1 Jan 1970 00:00:00 +0000"} {
		f.Add(value)
	}
	f.Fuzz(func(t *testing.T, value string) {
		date, isUsual := parseUsualDate(value)
		if !isUsual {
			return
		}
		expected, ok := parseAnyDate(value, source.KeyRulesCurrent)
		require.True(t, ok)
		require.Equal(t, expected, date)
	})
}

func TestDateWithAWordBeforeItsClockKeepsTheClock(t *testing.T) {
	knownbug.Run(t, `actual +: "2024-03-01 00:00:00"`, func(t *testing.T) {
		date, _ := ParseDate(Header{"Date": {"March 1, 2024 at 11:30 PM"}})
		require.Equal(t, "2024-03-01 23:30:00", date.Format(time.DateTime))
	})
}

// Tokens of format 4 select source.KeyRulesCurrent, so reading this clock requires further rules.
func TestDateWithAWordBeforeItsClockKeepsItsStoredKey(t *testing.T) {
	for _, rules := range []source.KeyRules{source.KeyRulesFormat3, source.KeyRulesCurrent} {
		date, _ := ParseDateWithRules(Header{"Date": {"March 1, 2024 at 11:30 PM"}}, rules)
		require.Equal(t, "2024-03-01 00:00:00", date.Format(time.DateTime))
	}
}
