package rest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const companyEntry = "preset: graph_mail\nvariables: {mailbox: '*'}\n"

// company is a Graph tenant. The id of a user is its name, and a user with nil messages has no mailbox.
type company struct {
	*mockAPI
	messagesByUser map[string][]document
	// deniedUser names the mailbox that the application may not read.
	deniedUser string
}

func startCompany(t *testing.T, messagesByUser map[string][]document) *company {
	tenant := &company{messagesByUser: messagesByUser}
	tenant.mockAPI = startAPI(t, tenant.serve)
	return tenant
}

func (c *company) serve(writer http.ResponseWriter, request *http.Request) any {
	segments := strings.Split(strings.TrimPrefix(request.URL.Path, "/v1.0/"), "/")
	if len(segments) == 1 {
		return c.listUsers(readInteger(request, "$skiptoken"))
	}
	user, _, _ := strings.Cut(segments[1], "@")
	messages := c.messagesByUser[user]
	if len(segments) > 3 {
		messages = filterDocuments(messages, func(entry document) bool { return fmt.Sprint(entry.Number) == segments[3] })
	}
	switch {
	case user == c.deniedUser:
		writer.WriteHeader(http.StatusForbidden)
		return object{"error": object{"code": "ErrorAccessDenied"}}
	case messages != nil && len(segments) > 3 && len(messages) == 0:
		writer.WriteHeader(http.StatusNotFound)
		return object{"error": object{"code": "ErrorItemNotFound"}}
	case messages == nil:
		writer.WriteHeader(http.StatusNotFound)
		return object{"error": object{"code": "MailboxNotEnabledForRESTAPI"}}
	case len(segments) == 4:
		return formatGraphMessage(messages[0])
	case len(segments) == 5:
		return messages[0].FormatMessage()
	}
	matches, skip, limit := selectGraphMessages(messages, request), readInteger(request, "$skip"), readInteger(request, "$top")
	reply := object{"value": mapSlice(sliceWindow(matches, skip, limit), formatGraphMessage)}
	if skip+limit < len(matches) {
		reply["@odata.nextLink"] = fmt.Sprint("/?$skip=", skip+limit)
	}
	return reply
}

func (c *company) listUsers(offset int) object {
	users := []object{}
	for _, name := range sliceWindow(slices.Sorted(maps.Keys(c.messagesByUser)), offset, 100) {
		user := object{"id": name, "mail": name + "@example.com", "displayName": "Dr " + name}
		if name == "licensed" || name == "hybrid" {
			user["assignedLicenses"] = []object{{"skuId": "1"}}
			user["onPremisesSyncEnabled"] = object{"hybrid": true}[name]
		}
		if name == "guest" {
			user["userType"] = "Guest"
		}
		users = append(users, user)
	}
	if offset+100 >= len(c.messagesByUser) {
		return object{"value": users}
	}
	return object{"value": users, "@odata.nextLink": fmt.Sprint("/users?$skiptoken=", offset+100)}
}

func (c *company) listRowIDs() []string {
	var ids []string
	for user, messages := range c.messagesByUser {
		ids = append(ids, mapSlice(messages, func(entry document) string { return fmt.Sprint(user, ":", entry.Number) })...)
	}
	return ids
}

func TestConformanceOfCompanyMail(t *testing.T) {
	t.Parallel()
	messagesByUser := map[string][]document{"guest": nil, "new": {}}
	for index, entry := range listTimedDocuments() {
		user := fmt.Sprint("user", index%3)
		messagesByUser[user] = append(messagesByUser[user], entry)
	}
	conformance.Run(t, conformance.Subject{Settings: parseSettings(t, startCompany(t, messagesByUser).url, companyEntry+"partitions: {limits: {max_requests: 0}}"), Open: Open, IsSlow: true})
}

func TestCustodianSelectsMailboxes(t *testing.T) {
	t.Parallel()
	random, messagesByUser := rand.New(rand.NewPCG(1, 2)), map[string][]document{"guest": nil}
	for index := range 500 {
		messagesByUser[fmt.Sprint("user", index)] = generateRuns(random, 1, 1)
	}
	tenant := startCompany(t, messagesByUser)
	opened := openConnector(t, tenant.url, companyEntry)
	assert.ElementsMatch(t, tenant.listRowIDs(), conformance.SearchIDs(t, opened, "*"))
	assert.Equal(t, partitionHashBytes+maxTimeCursorBytes, opened.Capabilities().MaxCursorBytes)

	tenant.requests = nil
	ids := conformance.SearchIDs(t, opened, `(custodian:user7 OR custodian:USER8@example.com OR custodian:"dr user9") time>=2020-01-01`)
	assert.ElementsMatch(t, []string{"user7:1", "user7:2", "user8:1", "user8:2", "user9:1", "user9:2"}, ids)
	assert.Len(t, tenant.requests, 6+3, "the pages of the users, and the selected mailboxes")
	requireFindings(t, opened, "warning: Graph does not list the messages of archive mailboxes", "warning: 1 of the 501 entries")
}

func TestCompanyBookmarkSurvivesChangesOfMailboxes(t *testing.T) {
	t.Parallel()
	random, tenant := rand.New(rand.NewPCG(3, 4)), startCompany(t, nil)
	for index := range 45 {
		tenant.messagesByUser = map[string][]document{}
		for user := range 5 {
			tenant.messagesByUser[fmt.Sprint("user", user)] = generateRuns(random, random.IntN(3), 1+random.IntN(16), random.IntN(3))
		}
		request := source.PageRequest{Order: append(timeOrders, source.OrderSource)[index%3], Limit: 1 + random.IntN(9)}
		original, err := walkRows(t, openConnector(t, tenant.url, companyEntry+"max_page_size: 12"), request)
		require.NoError(t, err)
		require.ElementsMatch(t, tenant.listRowIDs(), listIDs(original))

		rowCount := 1 + random.IntN(len(original))
		removedUser := fmt.Sprint("user", random.IntN(8))
		if index%2 == 0 {
			removedUser, _, _ = strings.Cut(original[rowCount-1].id, ":")
		}
		delete(tenant.messagesByUser, removedUser)
		tenant.messagesByUser["new"] = []document{}
		request.Cursor = original[rowCount-1].cursor
		remaining, err := walkRows(t, openConnector(t, tenant.url, companyEntry+"max_page_size: 12"), request)
		require.NoError(t, err)
		isRemoved := func(id string) bool { return strings.HasPrefix(id, removedUser+":") }
		require.Equal(t, slices.DeleteFunc(listIDs(original[rowCount:]), isRemoved), listIDs(remaining))
	}
}

func TestListedMailboxes(t *testing.T) {
	documents := listTimedDocuments()
	tenant := startCompany(t, map[string][]document{"alice": documents[:2], "bob": documents[2:3], "carol": documents[3:4]})
	opened := openConnector(t, tenant.url, "preset: graph_mail\nvariables: {mailbox: 'Alice@example.com, bob@example.com'}")
	rows, err := walkRows(t, opened, conformance.NewRequest(t, opened, "custodian:bob"))
	require.NoError(t, err)
	require.Equal(t, []string{"bob@example.com:3"}, listIDs(rows))

	text, err := fetchRecordJSON(t, opened, rows[0].id)
	require.NoError(t, err)
	assert.Equal(t, rows[0].json, text)
	content, body := readContent(t, opened, rows[0].id)
	assert.Equal(t, "message/rfc822", content.MediaType)
	assert.Equal(t, documents[2].FormatMessage(), body)
	requireNoRecord(t, opened, "carol@example.com:4", "bob@example.com:4", "3")

	mistyped := openConnector(t, tenant.url, "preset: graph_mail\nvariables: {mailbox: 'alice@example.com, bop@example.com'}")
	assert.Equal(t, opened.Capabilities().CursorFormat, mistyped.Capabilities().CursorFormat)
	expectedIDs := []string{"alice@example.com:1", "alice@example.com:2", "bop@example.com:unsearchable"}
	assert.ElementsMatch(t, expectedIDs, conformance.SearchIDs(t, mistyped, "*"))
	requireFindings(t, mistyped, "warning: Graph does not list", "fault: 1 of the 2 entries of variables.mailbox are not searched")
}

func TestGraphParticipants(t *testing.T) {
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		message := object{"id": "a", "receivedDateTime": "2024-03-01T08:00:00Z"}
		for _, property := range []string{"from", "sender", "replyTo", "toRecipients", "ccRecipients", "bccRecipients"} {
			assert.Contains(t, strings.Split(request.FormValue("$select"), ","), property)
			person := object{"emailAddress": object{"address": property + "@north.example", "name": "Dana " + property}}
			if message[property] = person; property != "from" && property != "sender" {
				message[property] = []object{person}
			}
		}
		return object{"value": []object{message}}
	})
	opened := openConnector(t, mock.url, presetEntries["graph_mail"])
	assert.Equal(t, []string{"a"}, conformance.SearchIDs(t, opened, `bcc:bccRecipients@north.example sender:sender@north.example `+
		`reply_to:replyTo@north.example "Dana from" "Dana sender" "Dana replyTo" "Dana toRecipients" "Dana ccRecipients" "Dana bccRecipients"`))
}

func TestGraphOtherParties(t *testing.T) {
	newMessage := func(id, fieldName, value, text string) object {
		return object{"id": id, "internetMessageHeaders": []object{{"name": fieldName, "value": value}}, "body": object{"content": text}}
	}
	const report = "Sender: ann@north.example\r\nSubject: hello\r\nBcc: lee@north.example, Expanded: board@north.example\r\n"
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		assert.Contains(t, strings.Split(request.FormValue("$select"), ","), "internetMessageHeaders")
		return object{"value": []object{
			newMessage("a", "RESENT-TO", `bob@north.example, "Weiss, Dana" <dw@north.example>`, ""),
			newMessage("b", "X-MS-Journal-Report", "", report), newMessage("c", "X-Mailer", "a quotation", report),
		}}
	})
	opened := openConnector(t, mock.url, presetEntries["graph_mail"])
	for value, expectedID := range map[string]string{"dw@north.example": "a", `"Dana Weiss"`: "a", "lee@north.example": "b", "board@north.example": "b"} {
		assert.Equal(t, []string{expectedID}, conformance.SearchIDs(t, opened, "participants:"+value), value)
	}
}

func TestMailboxesOnPremisesAreNamed(t *testing.T) {
	tenant := startCompany(t, map[string][]document{"alice": listTimedDocuments()[:3], "dana": nil, "erik": nil, "frida": listTimedDocuments()[3:5]})
	opened := openConnector(t, tenant.url, companyEntry)
	unservedIDs := []string{"dana:unsearchable", "erik:unsearchable"}
	assert.ElementsMatch(t, unservedIDs, conformance.SearchIDs(t, opened, "unsearchable:true"))
	assert.ElementsMatch(t, append(tenant.listRowIDs(), unservedIDs[0]), conformance.SearchIDs(t, opened, "NOT custodian:erik"))
	node := newEngine(t, token.GenerateKey(), sourceEntry{tenant.url, companyEntry})
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
		result := walkEngine(t, node, api.SearchRequest{Query: "unsearchable:true OR time>1900-01-01", Order: order, PageSize: new(1)}, nil)
		require.NoError(t, result.err)
		assert.ElementsMatch(t, append(tenant.listRowIDs(), unservedIDs...), result.ids, order)
	}

	text, err := fetchRecordJSON(t, opened, unservedIDs[0])
	require.NoError(t, err)
	assert.JSONEq(t, `{"id": "dana:unsearchable", "custodian": ["dana@example.com", "dana", "Dr dana"],
		"unsearchable_parts": ["mailbox: hosted on-premises, inactive or unlicensed"],
		"unsearched_fields": ["attachment_text", "attachments", "bcc", "bcc_name", "categories", "cc", "cc_name", "from", "from_name", "location", "message_id", "other_parties",
		"other_parties_name", "rendered_text", "reply_to", "reply_to_name", "sender", "sender_name", "subject", "text", "time", "to", "to_name"]}`, text)
	requireNoRecord(t, opened, "alice:unsearchable")
	assert.Contains(t, fmt.Sprint(opened.(source.Diagnoser).Diagnose(t.Context(), nil)), "dana@example.com, erik@example.com")
	assert.Contains(t, opened.(source.ScopeDescriber).DescribeScope(), "on-premises")
}

func TestUnservedMailboxIsARowOfEachSearch(t *testing.T) {
	t.Parallel()
	tenant := startCompany(t, map[string][]document{"alice": listTimedDocuments()[:3], "licensed": nil, "guest": nil, "hybrid": nil})
	opened := openConnector(t, tenant.url, companyEntry)
	allIDs := append(tenant.listRowIDs(), "licensed:unsearchable", "hybrid:unsearchable")
	for _, order := range []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest} {
		for text, expectedIDs := range map[string][]string{
			"kickback": {"licensed:unsearchable", "hybrid:unsearchable"}, "time>1990-01-01 time<2100-01-01": allIDs,
			"custodian:alice OR custodian:guest": append(tenant.listRowIDs(), "guest:unsearchable"),
		} {
			conformance.CheckWalks(t, opened, api.SearchRequest{Query: text, Order: order}, expectedIDs)
		}
	}
	conformance.CheckWalks(t, opened, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: "1990-01-01T00:00:00Z"}, tenant.listRowIDs())
	conformance.CheckWalks(t, opened, api.SearchRequest{Query: "*", Order: api.OrderNewest, StartTime: "2100-01-01T00:00:00Z"}, allIDs)
	assert.Len(t, conformance.SearchIDs(t, opened, "unsearchable:true"), 3)
}

func TestGraphMessageIDIsFoundWithAndWithoutBrackets(t *testing.T) {
	mock := startAPI(t, func(http.ResponseWriter, *http.Request) any {
		return object{"value": []object{{"id": "a", "internetMessageId": "<1@north.example>"}, {"id": "b"}}}
	})
	opened := openConnector(t, mock.url, presetEntries["graph_mail"])
	assert.JSONEq(t, `"<1@north.example>"`, string(conformance.ReadRows(t, opened, source.PageRequest{})[0].GetValue("message_id")))
	conformance.CheckSearches(t, opened, map[string]string{
		`message_id:"1@north.example"`: "a", "message_id:1@nor*": "a", "message_id:@north.example": "a", "message_id:*": "a", "-message_id:<1@north.example>": "b",
		"message_id:1@north.example": "a", "message_id:<1@north.example>": "a", `message_id:"<1@north.example>"`: "a", "message_id:2@north.example": "",
	})
}

func TestRecordLinkSurvivesAListThatShrinksToOneMailbox(t *testing.T) {
	mock := startAPI(t, func(http.ResponseWriter, *http.Request) any { return object{"id": "a", "attachments": []object{}} })
	reader := openConnector(t, mock.url, presetEntries["graph_mail"]).(source.RecordReader)
	require.NoError(t, reader.FetchRecord(t.Context(), "alice@example.com:a", func(row *source.Row) error {
		assert.Equal(t, "alice@example.com:a", string(row.ID))
		return nil
	}))
	assert.ErrorIs(t, reader.FetchRecord(t.Context(), "bob@example.com:a", nil), source.ErrRecordNotFound)
}

func TestGraphPartyWithoutAReadableAddressIsAPossibleMatch(t *testing.T) {
	newParty := func(address any) object { return object{"emailAddress": object{"name": "Dana", "address": address}} }
	mock := startAPI(t, func(http.ResponseWriter, *http.Request) any {
		var messages []object
		for index, address := range []any{
			"dana@north.example", "lee@north.example", "/O=NORTH/OU=EXCHANGE/CN=RECIPIENTS/CN=1-DANA",
			"IMCEAEX-_O=NORTH_CN=DANA@relay.example", "Dana", "", nil,
		} {
			messages = append(messages, object{
				"id": fmt.Sprint(index), "receivedDateTime": "2024-03-01T08:00:00Z",
				"from": newParty(address), "ccRecipients": []object{newParty("bob@south.example"), newParty(address)},
			})
		}
		return object{"value": append(messages, object{"id": "draft", "receivedDateTime": "2024-03-01T08:00:00Z"})}
	})
	opened := openConnector(t, mock.url, presetEntries["graph_mail"])
	for _, field := range []string{"from", "cc", "participants"} {
		conformance.CheckWalks(t, opened, api.SearchRequest{Query: field + ":dana@north.example"}, []string{"0", "2", "3", "4", "5", "6"})
	}
	conformance.CheckWalks(t, opened, api.SearchRequest{Query: "-from:dana@north.example"}, []string{"1", "2", "3", "4", "5", "6", "draft"})
	conformance.CheckWalks(t, opened, api.SearchRequest{Query: "to:dana@north.example"}, nil)
}

func TestGraphListsItsMailboxes(t *testing.T) {
	tenant := startCompany(t, map[string][]document{"alice": {}, "bob": {}, "guest": nil})
	for _, entry := range []string{companyEntry, "preset: graph_mail\nvariables: {mailbox: 'Bob@example.com, alice@example.com'}\n"} {
		opened := openConnector(t, tenant.url, entry)
		values := source.ListValues(t.Context(), opened, "custodian", time.Minute)
		assert.True(t, values.IsClosed && values.AreMailboxes)
		assert.Equal(t, []string{"alice@example.com", "bob@example.com"}, values.Names)
		assert.Contains(t, values.Aliases, "alice")
		forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
			page, err := openEngine(opened).Search(t.Context(), engine.Caller{}, &api.SearchRequest{Query: "custodian:alcie"})
			require.NoError(t, err)
			defer page.Release()
			assert.Regexp(t, `unknown_value.*alice`, string(page.AppendJSON(nil)))
		})
	}
}
