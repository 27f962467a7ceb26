package registry

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestRunAheadRequiresOpaqueCursors(t *testing.T) {
	settings, err := config.ParseSource("{name: a, type: native, url: 'http://a.invalid', cursor_type: keyset, loop_guard: run_ahead, fields: {tag: {type: keyword}}}")
	require.NoError(t, err)
	_, err = Open(settings, source.Environment{FleetSize: 1, Timeout: time.Second})
	require.ErrorContains(t, err, "requires opaque cursors")
}
