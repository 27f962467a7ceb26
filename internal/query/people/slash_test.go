package people

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSlashBetweenANameAndAnAddressIsNoNotesAddress(t *testing.T) {
	for _, value := range []string{"Dana Weiss / dana@north.example", "Dana Weiss/ dana@north.example", "dweiss /dana@north.example"} {
		identifiers, err := splitIdentifiers(value, false, false)
		if err == nil {
			require.NotContains(t, identifiers, value)
		}
	}
	identifiers, err := splitIdentifiers("Dana Weiss/Legal/North@North", false, false)
	require.NoError(t, err)
	require.Equal(t, []string{"Dana Weiss/Legal/North@North"}, identifiers)
}
