//go:build connectors

package imap

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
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

// loadCompany gives each of mailboxCount users messageCount messages in each of two folders. It returns the source entry.
func loadCompany(server *testserver.Dovecot, mailboxCount, messageCount int) string {
	var names []string
	for index := range mailboxCount {
		name := fmt.Sprintf("person%d@north.example", index)
		server.WriteMaildir(name, "INBOX", generateMessages(fmt.Sprintf("in%dx", index), messageCount))
		server.WriteMaildir(name, "Sent", generateMessages(fmt.Sprintf("out%dx", index), messageCount))
		names = append(names, name)
	}
	path := server.WriteFile("users.txt", strings.Join(names, "\n"))
	return server.SelectUser(testserver.MailMasterUsername).FormatEntry("*") + "mailboxes_file: " + path + "\n"
}

func TestFiveHundredMailboxes(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t)
	entry := loadCompany(server, 500, 2)
	connector := openConnector(t, entry)
	rows := conformance.ReadRows(t, connector, source.PageRequest{})
	require.Len(t, rows, 2000)
	assert.Len(t, slices.Compact(slices.Sorted(slices.Values(conformance.ListIDs(rows)))), len(rows))
	remainder := conformance.ReadRows(t, openConnector(t, entry), newResumeRequest(source.OrderSource, rows[:1950]))
	assert.Equal(t, conformance.ListIDs(rows[1950:]), conformance.ListIDs(remainder))

	for _, order := range allOrders {
		recorder := startRecorder(t, server.Address())
		connector := openConnector(t, strings.Replace(entry, server.Address(), recorder.address, 1))
		request := conformance.NewRequest(t, connector, "(custodian:person7 OR custodian:PERSON8@north.example OR custodian:person499*) -folder:Sent")
		request.Order = order
		assert.ElementsMatch(t, strings.Fields("in7x0 in7x1 in8x0 in8x1 in499x0 in499x1"), listMember(t, conformance.ReadRows(t, connector, request), "subject"))
		commands, _ := recorder.takeTraffic()
		assert.Equal(t, 3, strings.Count(commands, "AUTHENTICATE"), order)
	}

	conformance.RequireFailure(t, openConnector(t, entry+"limits: {max_concurrency: 1}"), source.PageRequest{Order: source.OrderNewest},
		api.SourceOverlongPage, "all 500 selected mailboxes")

	reader, id := connector.(source.RecordReader), string(rows[0].ID)
	_, err := reader.OpenContent(t.Context(), id)
	require.NoError(t, err)
	_, err = openConnector(t, server.SelectUser(testserver.MailMasterUsername).FormatEntry("*")+"mailboxes: [other]").(source.RecordReader).OpenContent(t.Context(), id)
	assert.ErrorIs(t, err, source.ErrRecordNotFound, "an id opens no mailbox outside the source")
}

func TestDiscoveredMailboxes(t *testing.T) {
	t.Parallel()
	server := testserver.StartCyrus(t)
	messagesByUser := map[string][]string{}
	for index, document := range conformance.ListDocuments() {
		name := []string{"ann", "bob.smith", "cy"}[index%3]
		messagesByUser[name] = append(messagesByUser[name], document.FormatMessage())
	}
	for name, messages := range messagesByUser {
		server.SelectUser(name).CreateMailbox(t, "INBOX", messages[:30])
		server.SelectUser(name).CreateMailbox(t, "Archive/2024", messages[30:])
	}
	entry := server.SelectUser(testserver.MailMasterUsername).FormatEntry("*")
	subject := conformance.NewSubject(t, Open, entry+"mailboxes_prefix: user/\nsortable: true")
	subject.IsSlow = true
	conformance.Run(t, subject)
	conformance.RequireFailure(t, openConnector(t, entry+"mailboxes_prefix: absent/"), source.PageRequest{}, api.SourceUnreachable, "mailboxes_prefix")
}

func TestUserWhoIsNoMasterIsRefused(t *testing.T) {
	t.Parallel()
	connector := openConnector(t, testserver.StartDovecot(t).FormatEntry("*")+"mailboxes: [ann]")
	conformance.RequireFailure(t, connector, source.PageRequest{}, api.SourceUnreachable, `the mailbox "ann"; check username and password, that username is a master user`)
}

func TestXOAUTH2(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t)
	server.SelectUser("ann").CreateMailbox(t, "INBOX", generateMessages("a", 2))
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		claims, _ := base64.RawURLEncoding.DecodeString(strings.Split(request.FormValue("assertion")+".", ".")[1])
		token := "revoked"
		if request.FormValue("scope") == "mail" || strings.Contains(string(claims), `"sub":"ann"`) {
			token = testserver.MailPassword
		}
		writer.Header().Set("Content-Type", "application/json")
		fmt.Fprintf(writer, `{"access_token": %q, "token_type": "Bearer", "expires_in": 3600}`, token)
	}))
	defer provider.Close()
	privateKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	account, err := json.Marshal(map[string]string{
		"client_email": "search@project.example", "token_uri": provider.URL,
		"private_key": string(pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(privateKey)})),
	})
	require.NoError(t, err)

	openWith := func(keys string) source.Connector {
		return openConnector(t, fmt.Sprintf("{name: test, type: imap, url: 'imap://%s/*', %s}", server.Address(), keys))
	}
	client := fmt.Sprintf("oauth2: {token_url: %q, client_id: a, client_secret: b, scopes: ", provider.URL)
	for _, keys := range []string{
		"username: ann, " + client + "[mail]}", "mailboxes: [ann, bob], " + client + "[mail]}",
		"mailboxes: [ann], oauth2: {service_account_file: " + server.WriteFile("account.json", string(account)) + "}",
	} {
		assert.Len(t, conformance.ReadRows(t, openWith(keys), source.PageRequest{}), 2, keys)
	}
	conformance.RequireFailure(t, openWith("username: ann, "+client+"[other]}"), source.PageRequest{}, api.SourceUnreachable, "check oauth2")
}

// The second login is sent together with the listing, whose commands the server answers after it has refused that login.
func TestLoginThatIsSentWithTheListingCanBeRefused(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t)
	server.WriteMaildir("ann", "INBOX", generateMessages("a", 2))
	opened := openConnector(t, server.SelectUser(testserver.MailMasterUsername).FormatEntry("*")+"mailboxes: [ann, 'in valid']")
	require.Len(t, conformance.SearchIDs(t, opened, "custodian:ann"), 2)
	require.True(t, opened.(*connector).listsWithLogin.Load())
	assert.ElementsMatch(t, []string{"in valid.0.0"}, conformance.SearchIDs(t, opened, "-custodian:ann"))
}
