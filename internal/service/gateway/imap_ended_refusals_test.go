//go:build connectors

package gateway_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// refusalWalk pages through a mailbox in which the server can refuse the folder B.
type refusalWalk struct {
	server                        testserver.MailServer
	entry, path, refusedDirectory string
	// request is nil after the last page.
	request    *api.SearchRequest
	rows       []string
	wasRefused bool
}

// newRefusalWalk creates the folders A, B and C, whose keys have that order.
func newRefusalWalk(t *testing.T, path string, messagesByFolder [3][]string, request api.SearchRequest) *refusalWalk {
	server := testserver.StartDovecot(t)
	w := &refusalWalk{entry: server.FormatEntry("*") + "sortable: true\n", path: path, request: &request}
	w.server = server.MailServer
	for index, name := range []string{"A", "B", "C"} {
		server.CreateMailbox(t, name, messagesByFolder[index])
	}
	w.refusedDirectory = filepath.Dir(server.WriteMaildir(server.Username, "B", nil))
	t.Cleanup(func() { assert.NoError(t, os.Chmod(w.refusedDirectory, 0o700)) })
	return w
}

// readPages reads up to pageCount pages, each on a new node, which has neither prefetched rows nor an open folder.
func (w *refusalWalk) readPages(t *testing.T, pageCount int, isRefused bool) error {
	mode := os.FileMode(0o700)
	if isRefused {
		mode = 0
	}
	require.NoError(t, os.Chmod(w.refusedDirectory, mode))
	if w.wasRefused && !isRefused {
		// If the refusal began during a prefetch, Dovecot could not remove its lock, and would wait 2 minutes for it.
		require.NoError(t, os.RemoveAll(filepath.Join(w.refusedDirectory, "dovecot-uidlist.lock")))
	}
	w.wasRefused = isRefused
	for ; pageCount > 0 && w.request != nil; pageCount-- {
		page, err := openBothPaths(t, w.entry)[w.path].Search(t.Context(), engine.Caller{}, w.request)
		if err != nil {
			return err
		}
		for _, row := range page.Rows {
			w.rows = append(w.rows, describeMailRow(t, row))
		}
		if w.request = nil; page.NextPageToken != "" {
			w.request = &api.SearchRequest{PageToken: page.NextPageToken}
		}
	}
	return nil
}

const refusalRowOfB = "<nil> B folder: refused by the server"

func TestRefusalThatEndsAmongCopiesIsNoticed(t *testing.T) {
	for _, path := range []string{"direct", "gateway"} {
		for order, pageSize := range map[api.Order]int{api.OrderOldest: 4, api.OrderNewest: 3} {
			t.Run(path+"/"+string(order), func(t *testing.T) {
				t.Parallel()
				copies := generateMail("copy", 3)
				w := newRefusalWalk(t, path, [3][]string{copies, generateMail("B", 3), copies},
					api.SearchRequest{Query: "*", Order: order, PageSize: &pageSize})
				require.NoError(t, w.readPages(t, 1, true))
				require.Equal(t, pageSize-1, slices.Index(w.rows, "copy1"), "expected the page to end at a first copy")
				reopened := *w
				reopened.rows = nil
				require.NoError(t, reopened.readPages(t, 10, false))
				remainder := map[api.Order]string{api.OrderOldest: "B2 copy2 copy2", api.OrderNewest: "B1 copy0 copy0 B0"}[order]
				assert.Equal(t, "<nil> <nil> folder: not served during a part of this search copy1 copy1 "+remainder, strings.Join(reopened.rows, " "))
				require.NoError(t, w.readPages(t, 10, true))
				assert.ElementsMatch(t, []string{"copy0", "copy0", "copy1", "copy1", "copy2", "copy2", refusalRowOfB}, w.rows)
			})
		}
	}
}

func TestFolderThatIsRefusedAtTheCursorRepeatsNoMessage(t *testing.T) {
	const prefix = "A0 B0 B1 C0 C1 C2 C3 C4 C5 C6 C7"
	for _, path := range []string{"direct", "gateway"} {
		for name, staysRefused := range map[string]bool{"reopened": false, "refused to the end": true} {
			t.Run(path+"/"+name, func(t *testing.T) {
				t.Parallel()
				w := newRefusalWalk(t, path, [3][]string{generateMail("A", 1), generateMail("B", 4), generateMail("C", 8)},
					api.SearchRequest{Query: "*", Order: api.OrderInterleave, PageSize: new(3)})
				require.NoError(t, w.readPages(t, 1, false))
				require.NoError(t, w.readPages(t, 1, true))
				require.NoError(t, w.readPages(t, 10, staysRefused))
				expected := prefix + " B2 B3"
				if staysRefused {
					expected = prefix + " " + refusalRowOfB
				}
				assert.Equal(t, expected, strings.Join(w.rows, " "))
			})
		}
	}
}

func TestMessageThatArrivesBehindARefusedFolderIsNotLost(t *testing.T) {
	for _, path := range []string{"direct", "gateway"} {
		t.Run(path, func(t *testing.T) {
			t.Parallel()
			w := newRefusalWalk(t, path, [3][]string{generateMail("A", 1), generateMail("B", 4), generateMail("C", 4)},
				api.SearchRequest{Query: "*", Order: api.OrderInterleave, PageSize: new(3)})
			require.NoError(t, w.readPages(t, 1, false))
			w.server.CreateMailbox(t, "A", generateMail("new", 1))
			require.ErrorContains(t, w.readPages(t, 10, true), "restart this source", w.rows)
			require.NoError(t, w.readPages(t, 10, false))
			assert.ElementsMatch(t, strings.Fields("A0 B0 B1 B2 B3 C0 C1 C2 C3 new0"), w.rows)
		})
	}
}
