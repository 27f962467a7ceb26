package knownbug

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExpectedFailurePasses(t *testing.T) {
	t.Run("a (sub)test", func(t *testing.T) {
		Run(t, `row \d+ is missing`, func(t *testing.T) { t.Fatal("row 7 is missing") })
	})
}

func TestOtherOutcomesFail(t *testing.T) {
	require.ErrorContains(t, checkFailure([]byte("PASS"), nil, "missing"), "the test passes")
	require.ErrorContains(t, checkFailure([]byte("connection refused"), errors.New("exit status 1"), "missing"), "without output that matches")
}
