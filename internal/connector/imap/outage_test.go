package imap

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// addOutage makes server refuse its first refusalCount FETCH commands as unavailable.
func addOutage(server scriptedServer, refusalCount int64) scriptedServer {
	var fetchCount atomic.Int64
	isFetch := func(words []string) bool { return slices.Contains(words, "FETCH") }
	server.getStatus = func(command string) string {
		if isFetch(strings.Fields(command)) && fetchCount.Add(1) <= refusalCount {
			return "NO [UNAVAILABLE] try again later"
		}
		return ""
	}
	server.getReply = func(words []string) string {
		if isFetch(words) && fetchCount.Load() <= refusalCount {
			return "* OK nothing\r\n"
		}
		return ""
	}
	return server
}

func TestOutageOfAnyLengthWithholdsNoMessage(t *testing.T) {
	enableUIDOnly := strings.NewReplacer("* CAPABILITY IMAP4rev1", "* ENABLED UIDONLY\r\n* CAPABILITY IMAP4rev1 UIDONLY MESSAGELIMIT=100").Replace
	for name, server := range map[string]scriptedServer{
		"1 message": {uids: []uint32{1}}, "2 messages": {uids: []uint32{1, 2}}, "5 messages": {uids: []uint32{1, 2, 3, 4, 5}},
		"UIDONLY": {uids: []uint32{2, 4, 6}, editReply: enableUIDOnly},
	} {
		t.Run(name, func(t *testing.T) {
			for _, order := range []source.Order{source.OrderSource, source.OrderNewest} {
				request := source.PageRequest{Order: order}
				expected := conformance.ReadRows(t, server.openConnector(t), request)
				for refusalCount := range int64(25) {
					rows, _, err := conformance.FetchRows(t.Context(), addOutage(server, refusalCount).openConnector(t), request)
					if err == nil {
						require.Equal(t, expected, rows, "%d refusals in order %s", refusalCount, order)
						continue
					}
					var failure *source.Error
					require.ErrorAs(t, err, &failure)
					require.Equal(t, api.SourceRateLimited, failure.Code, "%d refusals in order %s", refusalCount, order)
				}
			}
		})
	}
}

func TestUnavailableMessageOfASmallFolderIsWithheld(t *testing.T) {
	server := newRefusingServer("NO [UNAVAILABLE] try again later", 2)
	server.uids = []uint32{1, 2}
	connector := server.openConnector(t)
	rows := conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "zebra"))
	require.Equal(t, []string{"1", "2"}, conformance.ListIDs(rows))
	assert.Contains(t, string(rows[1].JSON), "refused by the server")
}
