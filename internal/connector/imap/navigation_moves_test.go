//go:build connectors

package imap

import (
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/emersion/go-imap/v2"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

var navigationSeedCount = flag.Uint64("navigation-seeds", 48, "the number of seeds of TestRandomMovesDuringNavigation")

var navigationFolders = []string{"a", "b", "c", "d", "e"}

// storedMessage has a unique subject. Copies share their messageID and day.
type storedMessage struct {
	subject, folder string
	messageID, day  int
	uid             imap.UID
}

// navigationFixture is an account whose messages are moved between the pages of an engine.
type navigationFixture struct {
	fixture
	node            *engine.Engine
	messages        []storedMessage
	lastUIDByFolder map[string]imap.UID
}

func newNavigationFixture(t *testing.T, account fixture, messages []storedMessage, hasMailboxes, hasGateway bool) *navigationFixture {
	f := &navigationFixture{fixture: account, messages: messages, lastUIDByFolder: map[string]imap.UID{}}
	textsByFolder := map[string][]string{}
	for index := range messages {
		stored := &messages[index]
		f.lastUIDByFolder[stored.folder]++
		stored.subject, stored.uid = fmt.Sprint("mail", index), f.lastUIDByFolder[stored.folder]
		textsByFolder[stored.folder] = append(textsByFolder[stored.folder],
			fmt.Sprintf("Message-ID: <%d@example.com>\r\nDate: %d Mar 2024 08:00:00 +0000\r\nSubject: %s\r\n\r\nword%d\r\n",
				stored.messageID, stored.day+1, stored.subject, stored.messageID%4))
	}
	for _, name := range navigationFolders {
		f.CreateMailbox(t, name, textsByFolder[name])
	}
	entry := f.FormatEntry("*")
	if hasMailboxes {
		entry = f.SelectUser(testserver.MailMasterUsername).FormatEntry("*") + "mailboxes: [other, " + f.Username + "]\n"
	}
	subject := conformance.NewSubject(t, Open, entry+"sortable: true")
	if hasGateway {
		subject = conformance.StartGateway(t, subject.OpenConnector(t))
	}
	f.node = conformance.NewEngine(t, subject)
	return f
}

func (f *navigationFixture) moveMessage(t *testing.T, subject, destination string) {
	if stored := &f.messages[slices.IndexFunc(f.messages, func(m storedMessage) bool { return m.subject == subject })]; stored.folder != destination {
		f.moveMessages(t, stored.folder, destination, stored.uid)
		f.lastUIDByFolder[destination]++
		stored.folder, stored.uid = destination, f.lastUIDByFolder[destination]
	}
}

// subjectPage holds the subjects of the rows of a page, and of those without may_repeat.
type subjectPage struct {
	api.PageInfo
	subjects, unmarkedSubjects []string
}

func (p *subjectPage) buildRequest(isBackward bool) api.SearchRequest {
	if isBackward {
		return api.SearchRequest{PageToken: p.PreviousPageToken}
	}
	return api.SearchRequest{PageToken: p.NextPageToken}
}

func (f *navigationFixture) readPage(t *testing.T, request api.SearchRequest) subjectPage {
	page, err := f.node.Search(t.Context(), engine.Caller{}, &request)
	require.NoError(t, err)
	defer page.Release()
	require.NotEqual(t, api.StopRecovering, page.StopReason)
	result := subjectPage{PageInfo: page.PageInfo, unmarkedSubjects: []string{}}
	for _, row := range page.Rows {
		var fields struct{ Subject string }
		require.NoError(t, json.Unmarshal(row.Fields, &fields))
		result.subjects = append(result.subjects, fields.Subject)
		if !row.MayRepeat {
			result.unmarkedSubjects = append(result.unmarkedSubjects, fields.Subject)
		}
	}
	return result
}

// TestRandomMovesDuringNavigation pages in both directions, and then to one end while messages near the position are moved.
func TestRandomMovesDuringNavigation(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t)
	for seed := range *navigationSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, hasCopies := rand.New(rand.NewPCG(seed, 2)), seed&12 != 0
			messages := make([]storedMessage, []int{6, 10, 60}[random.IntN(3)])
			for index := range messages {
				messageID := index
				if hasCopies {
					messageID = random.IntN(len(messages) / 3)
				}
				messages[index] = storedMessage{messageID: messageID, day: messageID % 2, folder: navigationFolders[random.IntN(len(navigationFolders))]}
			}
			f := newNavigationFixture(t, fixture{server.SelectUser(fmt.Sprint("user", seed))}, messages, seed&1 != 0, seed&2 != 0)
			f.checkRandomMoves(t, random, hasCopies)
		})
	}
}

func (f *navigationFixture) checkRandomMoves(t *testing.T, random *rand.Rand, hasCopies bool) {
	request := api.SearchRequest{
		Query: []string{"*", "NOT word3"}[random.IntN(2)], Order: []api.Order{api.OrderOldest, api.OrderNewest}[random.IntN(2)], PageSize: new(100),
	}
	expected := f.readPage(t, request).subjects
	request.PageSize = new(1 + random.IntN(len(f.messages)/4))
	if random.IntN(2) == 0 {
		request.StartTime = map[api.Order]string{api.OrderOldest: "2024-03-01", api.OrderNewest: "2024-03-02"}[request.Order]
	}
	// boundary is the index in expected at which the page of request starts, or at which it ends if isBackward.
	boundary, isBackward := 0, false
	for range 1 + random.IntN(6) {
		page := f.readPage(t, request)
		if isBackward {
			boundary -= len(page.subjects)
		}
		end := boundary + len(page.subjects)
		require.Equal(t, expected[boundary:end], page.unmarkedSubjects)
		if isBackward = boundary > 0 && (end == len(expected) || random.IntN(5) < 2); !isBackward {
			boundary = end
		}
		request = page.buildRequest(isBackward)
	}
	if isBackward {
		slices.Reverse(expected)
		boundary = len(expected) - boundary
	}
	delivered := slices.Clone(expected[:boundary])
	for moveCount := 1 + random.IntN(3); request.PageToken != ""; moveCount-- {
		if moveCount > 0 {
			index := min(max(len(delivered)+random.IntN(4)-2, 0), len(expected)-1)
			f.moveMessage(t, expected[index], navigationFolders[random.IntN(len(navigationFolders))])
		}
		page := f.readPage(t, request)
		for _, subject := range page.unmarkedSubjects {
			require.NotContains(t, delivered, subject, "a row repeats without may_repeat")
		}
		if isBackward {
			slices.Reverse(page.unmarkedSubjects)
		}
		if !hasCopies {
			require.Equal(t, expected[len(delivered):][:len(page.subjects)], page.unmarkedSubjects)
		}
		delivered, request = append(delivered, page.subjects...), page.buildRequest(isBackward)
	}
	require.Subset(t, delivered, expected)
}

// checkCopyMovedAcrossATurn moves the last of copyCount copies before the others, between Previous and Next.
func checkCopyMovedAcrossATurn(t *testing.T, account fixture, copyCount int, hasGateway bool) {
	f := newNavigationFixture(t, account, slices.Repeat([]storedMessage{{folder: "c"}}, copyCount), false, hasGateway)
	page := f.readPage(t, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(copyCount - 1)})
	last := f.readPage(t, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(1)})
	page = f.readPage(t, last.buildRequest(true))
	f.moveMessage(t, last.subjects[0], "a")
	require.Contains(t, f.readPage(t, api.SearchRequest{PageToken: page.NextPageToken, PageSize: new(100)}).subjects, last.subjects[0])
}

func TestCopyMovedAcrossATurnIsDelivered(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t)
	for _, copyCount := range []int{2, 5, 16, 17, 18, 40} {
		for _, hasGateway := range []bool{false, true} {
			checkCopyMovedAcrossATurn(t, fixture{server.SelectUser(fmt.Sprint("user", copyCount, "x", hasGateway))}, copyCount, hasGateway)
		}
	}
}

// TestMoveAmongManyCopiesAtAnyTurnLosesNone has pages that end among the copies, and other mail of that second around them.
func TestMoveAmongManyCopiesAtAnyTurnLosesNone(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t)
	for seed := range uint64(16) {
		random := rand.New(rand.NewPCG(seed, 4))
		messages := slices.Repeat([]storedMessage{{folder: "c"}}, 17+random.IntN(20))
		for index := range random.IntN(8) {
			messages = append(messages, storedMessage{folder: "c", messageID: 1 + index})
		}
		f := newNavigationFixture(t, fixture{server.SelectUser(fmt.Sprint("user", seed))}, messages, false, seed&1 != 0)
		request := api.SearchRequest{Query: "*", Order: []api.Order{api.OrderOldest, api.OrderNewest}[seed>>1&1], PageSize: new(100)}
		expected := f.readPage(t, request).subjects
		boundary := 16 + random.IntN(len(expected)-16)
		request.PageSize = &boundary
		second := f.readPage(t, api.SearchRequest{PageToken: f.readPage(t, request).NextPageToken, PageSize: new(1)})
		previous := f.readPage(t, api.SearchRequest{PageToken: second.PreviousPageToken, PageSize: new(1 + random.IntN(boundary))})
		moved := expected[boundary-random.IntN(2)*(1+random.IntN(boundary))]
		f.moveMessage(t, moved, []string{"a", "e"}[random.IntN(2)])
		remainder := f.readPage(t, api.SearchRequest{PageToken: previous.NextPageToken, PageSize: new(100)})
		require.Subset(t, remainder.subjects, expected[boundary:], "seed %d", seed)
		require.Subset(t, expected[boundary:], remainder.unmarkedSubjects, "seed %d", seed)
	}
}

func TestMessageMovedAtATurnIsNotRepeated(t *testing.T) {
	t.Parallel()
	messages := []storedMessage{{folder: "c", messageID: 1}, {folder: "c", messageID: 2}, {folder: "c", messageID: 3}}
	runOnEveryRoute(t, testserver.StartDovecot(t), messages, func(t *testing.T, f *navigationFixture) {
		for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
			first := f.readPage(t, api.SearchRequest{Query: "*", Order: order, PageSize: new(2)})
			last := f.readPage(t, first.buildRequest(false))
			destination := map[api.Order]string{api.OrderOldest: "a", api.OrderNewest: "e"}[order]
			f.moveMessage(t, last.subjects[0], destination)
			previous := f.readPage(t, last.buildRequest(true))
			require.Equal(t, first.subjects, previous.unmarkedSubjects)
			f.moveMessage(t, first.subjects[1], destination)
			page := f.readPage(t, api.SearchRequest{PageToken: previous.NextPageToken, PageSize: new(100)})
			require.Equal(t, last.subjects, page.subjects)
			require.Equal(t, last.subjects, page.unmarkedSubjects)
		}
	})
}
