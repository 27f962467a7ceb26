//go:build connectors

package imap

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// testCreatedFolders creates folders while more finished ones change than a cursor can tell apart.
func (f fixture) testCreatedFolders(t *testing.T) {
	for name := range strings.FieldsSeq("A B C D E F") {
		f.CreateMailbox(t, name, generateMessages(name, 5))
	}
	routes := openRoutes(t, openConnector(t, f.FormatEntry("*")))
	var (
		requests []source.PageRequest
		folders  []string
	)
	for _, route := range routes {
		rows := conformance.ReadRows(t, route, source.PageRequest{})
		requests, folders = append(requests, newResumeRequest(source.OrderSource, rows[:22])), slices.Compact(listMember(t, rows, fieldFolder))
	}
	checkRemainder := func() {
		for index, route := range routes {
			assert.Len(t, conformance.ReadRows(t, route, requests[index]), 8)
		}
	}
	for index, name := range folders[:4] {
		f.CreateMailbox(t, name, generateMessages("new", 1))
		f.CreateMailbox(t, fmt.Sprint("Holiday", index), nil)
	}
	checkRemainder()
	require.NoError(t, f.Connect(t).Delete(folders[0]).Wait())
	checkRemainder()

	f.moveMessages(t, folders[5], folders[1], 1, 2, 3, 4, 5)
	require.NoError(t, f.Connect(t).Delete(folders[5]).Wait())
	for index, route := range routes {
		remainder := conformance.ReadRows(t, route, requests[index])
		assert.Subset(t, listMember(t, remainder, "subject"), []string{folders[5] + "0", folders[5] + "4"})
		assert.Equal(t, conformance.ListIDs(remainder[:3]), conformance.ListIDs(selectUnmarked(remainder)))
		assert.Equal(t, conformance.ListIDs(conformance.ReadRows(t, route, source.PageRequest{})), conformance.ListIDs(remainder[3:]))
	}
}

// testMovedTies moves a message across a cursor that rests among messages of one second without a Message-ID.
func (f fixture) testMovedTies(t *testing.T) {
	subjects := strings.Fields("A B C D")
	for _, name := range subjects {
		f.CreateMailbox(t, name, []string{"Date: 1 Mar 2024 08:00:00 +0000\r\nSubject: " + name + "\r\n\r\nbody\r\n"})
	}
	var (
		checks  []func()
		folders []string
	)
	for _, route := range openRoutes(t, openConnector(t, f.FormatEntry("*")+"sortable: true")) {
		for _, order := range allOrders[1:] {
			rows := conformance.ReadRows(t, route, source.PageRequest{Order: order})
			folders = listMember(t, rows, fieldFolder)
			checks = append(checks, func() {
				all := slices.Concat(rows[:2], conformance.ReadRows(t, route, newResumeRequest(order, rows[:2])))
				assert.ElementsMatch(t, subjects, listMember(t, all, "subject"), order)
			})
		}
	}
	f.moveMessages(t, folders[3], folders[0], 1)
	for _, check := range checks {
		check()
	}
}

func TestNewMailboxIsSearchedAtOnce(t *testing.T) {
	t.Parallel()
	server := testserver.StartCyrus(t)
	server.SelectUser("ann").CreateMailbox(t, "INBOX", generateMessages("a", 1))
	entry := server.SelectUser(testserver.MailMasterUsername).FormatEntry("*") + "mailboxes_prefix: user/"
	searching, opening := openConnector(t, entry), openConnector(t, entry)
	for _, connector := range []source.Connector{searching, opening} {
		require.Len(t, conformance.ReadRows(t, connector, source.PageRequest{}), 1)
	}
	server.SelectUser("bob").CreateMailbox(t, "INBOX", generateMessages("b", 1))
	ids := conformance.SearchIDs(t, openConnector(t, entry), "custodian:bob")
	require.Len(t, ids, 1)
	conformance.CheckWalks(t, searching, api.SearchRequest{Query: "custodian:bob"}, ids)
	_, err := opening.(source.RecordReader).OpenContent(t.Context(), ids[0])
	assert.NoError(t, err)
}
