package email

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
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
	date, _ := ParseDate(Header{"Date": {"March 1, 2024 at 11:30 PM"}})
	require.Equal(t, "2024-03-01 23:30:00", date.Format(time.DateTime))
}

func TestSeparatedClocksAreRead(t *testing.T) {
	for _, value := range []string{
		"March 2, 2024 at 12:00:00\u202fAM GMT+1", "Friday, 1 March 2024 at 23:00", "1 Mar 2024 - 18:00 EST", "2024-03-01 @ 23:00:00Z", "Mar 1, 2024, at 11 p.m.",
		"2. Mar 2024 um 00:00 Uhr MEZ", "1 mars 2024 à 23h00", "1 Mar 2024 EST 18:00", "March 1, 2024 11:00\u202fPM", "2024-03-01_23:00",
	} {
		date, _ := ParseDate(Header{"Date": {value}})
		require.Equal(t, "2024-03-01 23:00:00", date.Format(time.DateTime), value)
	}
}

func TestDatesWithoutASeparatedClockKeepTheirTimes(t *testing.T) {
	for _, day := range []string{"Fri, 1 Mar 2024", "01-MAR-24", "2024-03-01", "2024.3.1", "March 1, 2024", "Fri Mar  1", "Fri Mar 11"} {
		for _, clock := range []string{"", " 08:15", "T23:15:07.25", " 8.15.07", ", 8:15 PM", " 8:5:7", " 08 : 15 : 07"} {
			for _, suffix := range []string{"", "Z", " -05:00", " +0130", " EST", " GMT+01:00", " (at 10:00)", " 2024", " EST 2024", " -05:00 2024"} {
				header := Header{"Date": {day + clock + suffix}}
				expected, _ := ParseDateWithRules(header, source.KeyRulesCurrent)
				actual, _ := ParseDate(header)
				require.Equal(t, expected, actual, header)
			}
		}
	}
}

// Tokens of format 4 select source.KeyRulesCurrent.
func TestDateWithAWordBeforeItsClockKeepsItsStoredKey(t *testing.T) {
	for _, rules := range []source.KeyRules{source.KeyRulesFormat3, source.KeyRulesCurrent} {
		date, _ := ParseDateWithRules(Header{"Date": {"March 1, 2024 at 11:30 PM"}}, rules)
		require.Equal(t, "2024-03-01 00:00:00", date.Format(time.DateTime))
	}
}
