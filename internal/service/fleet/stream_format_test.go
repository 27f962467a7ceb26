package fleet

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const fakeStreamFormat source.StreamFormat = 7

func TestStreamFormatCrossesTheHop(t *testing.T) {
	client := startFleet(t, 2, oneSlot)[1].source
	request := source.PageRequest{Limit: 1, ReplyStreamFormat: new(source.StreamFormat)}
	fetchPage := func(ctx context.Context) error {
		_, err := client.FetchPage(ctx, request, func(*source.Row) error { return nil })
		return err
	}
	require.NoError(t, execute(t.Context(), client, fetchPage))
	assert.Equal(t, fakeStreamFormat, *request.ReplyStreamFormat)
	request.StreamFormat = fakeStreamFormat + 1
	require.ErrorContains(t, execute(t.Context(), client, fetchPage), string(api.SourceReconfigured))
}
