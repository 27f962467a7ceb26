package native

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

var errNoMemory = errors.New("no memory")

type limitedAccount struct{ freeBytes int }

func (a *limitedAccount) Reserve(byteCount int) error {
	if a.freeBytes -= byteCount; a.freeBytes < 0 {
		return errNoMemory
	}
	return nil
}

func TestOversizedRowIsChargedAndLeftToTheCaller(t *testing.T) {
	const rowBytes = 2 << 20
	opened := openSource(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(writer, `{"rows":[{"id":"1","text":"%s"}],"next_cursor":null}`, strings.Repeat("x", rowBytes))
	}, mailFields)
	for freeBytes, expectedErr := range map[int]error{rowBytes / 2: errNoMemory, 3 * rowBytes: nil} {
		request := firstRequest
		request.Memory = &limitedAccount{freeBytes}
		_, err := opened.FetchPage(t.Context(), request, func(row *source.Row) error {
			require.Greater(t, len(row.JSON), opened.Capabilities().MaxRowBytes)
			return nil
		})
		require.Equal(t, expectedErr, err)
	}
}
