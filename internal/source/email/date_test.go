package email

import (
	"testing"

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
