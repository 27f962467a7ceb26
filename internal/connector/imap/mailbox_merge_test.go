package imap

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// companyServer imitates a server with one folder for each of many users. It ranks by arrival, and has no extension.
type companyServer struct {
	address string
	mutex   sync.Mutex
	// timesByUser holds the arrival of each message by UID, from 1 on. Zero stands for a deleted message.
	timesByUser map[string][]int64
	isRefused   map[string]bool
	// isSearched holds the users whose mailbox has received a SEARCH since takeSearchedCount.
	isSearched map[string]bool
}

// startCompany draws Zipf sizes, a life span for each mailbox, and times that often tie.
func startCompany(t *testing.T, mailboxCount, messageCount int) *companyServer {
	const firstTime, spanSeconds, tieSeconds = 1_500_000_000, 1000 * secondsPerDay, 600
	s := &companyServer{timesByUser: map[string][]int64{}, isRefused: map[string]bool{}, isSearched: map[string]bool{}}
	random := rand.New(rand.NewPCG(1, 2))
	for rank := range mailboxCount {
		start := max(0, random.Int64N(spanSeconds)-spanSeconds/2)
		end := min(spanSeconds, spanSeconds/2+1+random.Int64N(spanSeconds))
		times := make([]int64, int(float64(messageCount)/math.Log(float64(2*mailboxCount)))/(rank+1))
		for index := range times {
			times[index] = (firstTime + start + random.Int64N(end-start)) / tieSeconds * tieSeconds
		}
		s.timesByUser[fmt.Sprintf("u%x", random.Uint64())] = times
	}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	s.address = listener.Addr().String()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			go s.serveConnection(connection)
		}
	}()
	return s
}

func (s *companyServer) openConnector(t *testing.T) source.Connector {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var names []string
	for name := range s.timesByUser {
		names = append(names, name)
	}
	return openConnector(t, fmt.Sprintf("{name: test, type: imap, url: 'imap://%s/*', username: a, password: b, "+
		"time_source: arrival, mailboxes: [%s]}", s.address, strings.Join(names, ",")))
}

func (s *companyServer) serveConnection(connection net.Conn) {
	defer connection.Close()
	fmt.Fprint(connection, "* OK [CAPABILITY IMAP4rev1 SASL-IR] ready\r\n")
	user := ""
	for lines := bufio.NewScanner(connection); lines.Scan(); {
		words := append(strings.Fields(lines.Text()), "", "", "", "", "")
		if words[1] == "AUTHENTICATE" {
			response, _ := base64.StdEncoding.DecodeString(words[3]) // A wrong name has no messages.
			user, _, _ = strings.Cut(string(response), "\x00")
		}
		s.mutex.Lock()
		reply, status := s.buildReply(user, words[1:], lines.Text()), "OK"
		if s.isRefused[user] {
			reply, status = "", "NO"
		}
		s.mutex.Unlock()
		fmt.Fprintf(connection, "%s%s %s done\r\n", reply, words[0], status)
	}
}

var dateKeyPattern = regexp.MustCompile(`(SINCE|BEFORE) (\d+-\w+-\d+)`)

func (s *companyServer) buildReply(user string, words []string, line string) string {
	times := s.timesByUser[user]
	var existing scriptedServer
	for index, unixTime := range times {
		if unixTime != 0 {
			existing.uids = append(existing.uids, uint32(index+1))
		}
	}
	var reply strings.Builder
	switch words[0] + words[1] {
	case `EXAMINE"INBOX"`:
		return fmt.Sprintf("* %d EXISTS\r\n* OK [UIDVALIDITY 7] a\r\n* OK [UIDNEXT %d] a\r\n", len(existing.uids), len(times)+1)
	case `STATUS"INBOX"`:
		return fmt.Sprintf("* STATUS INBOX (MESSAGES %d UIDVALIDITY 7 UIDNEXT %d)\r\n", len(existing.uids), len(times)+1)
	case `LIST""`:
		return "* LIST () NIL INBOX\r\n"
	case "UIDSEARCH":
		s.isSearched[user] = true
		uids := existing.selectUIDs(words[3])
		for _, key := range dateKeyPattern.FindAllStringSubmatch(line, -1) {
			date, _ := time.Parse("2-Jan-2006", key[2]) // The client has formatted it.
			uids = slices.DeleteFunc(uids, func(uid uint32) bool { return (times[uid-1] < date.Unix()) == (key[1] == "SINCE") })
		}
		return "* SEARCH " + strings.Trim(fmt.Sprint(uids), "[]") + "\r\n"
	case "UIDFETCH":
		for _, uid := range existing.selectUIDs(words[2]) {
			header := fmt.Sprintf("Message-ID: <%d>\r\n\r\n", uid%3) // Some ties are copies.
			fmt.Fprintf(&reply, `* 1 FETCH (UID %d INTERNALDATE "%s" BODYSTRUCTURE ("text" "plain" NIL NIL NIL "7bit" 1 1) `+
				`BODY[1]<0> "a" BODY[HEADER.FIELDS (Date)]<0> {%d}`+"\r\n%s)\r\n",
				uid, time.Unix(times[uid-1], 0).UTC().Format("02-Jan-2006 15:04:05 -0700"), len(header), header)
		}
	}
	return reply.String()
}

func (s *companyServer) takeSearchedCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer clear(s.isSearched)
	return len(s.isSearched)
}

func (s *companyServer) modify(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
}

// listSortedIDs returns the ids of all messages, in the order of their keys.
func (s *companyServer) listSortedIDs(order source.Order) (ids []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var keys []timeKey
	nameByKey := map[uint64]string{}
	for name, times := range s.timesByUser {
		nameByKey[computeMailboxKey(name)] = name
		for index, unixTime := range times {
			uid := uint32(index + 1)
			keys = append(keys, timeKey{unixTime: unixTime, identity: hashIdentity(fmt.Sprint(uid % 3)), location: location{computeMailboxKey(name), 7, uid}})
		}
	}
	slices.SortFunc(keys, timeKey.compare)
	for _, key := range keys {
		if key.unixTime != 0 {
			ids = append(ids, fmt.Sprintf("%s.7.%d", nameByKey[key.mailboxKey], key.uid))
		}
	}
	if order == source.OrderNewest {
		slices.Reverse(ids)
	}
	return ids
}

// fetchPage asks for one row more than rowCount, and moves the cursor of request after the rows that it returns.
func fetchPage(t *testing.T, connector source.Connector, request *source.PageRequest, rowCount int) []string {
	request.Limit = rowCount + 1
	rows, next, err := conformance.FetchRows(t.Context(), connector, *request)
	require.NoError(t, err)
	if len(rows) > rowCount {
		rows, next = rows[:rowCount], source.NewCursor(rows[rowCount-1].Cursor)
	}
	require.LessOrEqual(t, len(next.Value), connector.Capabilities().MaxTimeCursorBytes+request.MaxHintBytes)
	request.Cursor = next
	return conformance.ListIDs(rows)
}

func TestNextPageSearchesFewOfManyMailboxes(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ mailboxCount, messageCount, maxSearchedCount int }{{500, 20_000, 70}, {10_000, 120_000, 200}} {
		if test.mailboxCount > 500 && testing.Short() {
			break // Under the race detector, the first page of so many mailboxes takes about as long as its timeout.
		}
		server := startCompany(t, test.mailboxCount, test.messageCount)
		connector := server.openConnector(t)
		request := source.PageRequest{Order: source.OrderNewest, MaxHintBytes: connector.Capabilities().MaxHintBytes}
		ids := fetchPage(t, connector, &request, 50)
		server.takeSearchedCount()
		for pageIndex := range 10 {
			ids = append(ids, fetchPage(t, connector, &request, 50)...)
			assert.Less(t, server.takeSearchedCount(), test.maxSearchedCount, "page %d of %d mailboxes", pageIndex, test.mailboxCount)
		}
		assert.Equal(t, server.listSortedIDs(request.Order)[:550], ids)
	}
}

// Hints of any size, and their loss, change no row. Neither do deletions, which leave bounds without a row.
func TestHintsChangeNoRow(t *testing.T) {
	t.Parallel()
	for seed, order := range []source.Order{source.OrderNewest, source.OrderOldest, source.OrderNewest, source.OrderOldest} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, server := rand.New(rand.NewPCG(uint64(seed), 3)), startCompany(t, 70, 900)
			connector := server.openConnector(t)
			capabilities := connector.Capabilities()
			request := source.PageRequest{Order: order, MaxHintBytes: []int{capabilities.MaxHintBytes, 30}[seed/2]}
			isDelivered := map[string]bool{}
			for isFirst := true; isFirst || request.Cursor.Valid; isFirst = false {
				expected := slices.DeleteFunc(server.listSortedIDs(order), func(id string) bool { return isDelivered[id] })
				ids := fetchPage(t, connector, &request, 1+random.IntN(40))
				require.True(t, slices.Equal(expected[:len(ids)], ids), "expected %v, got %v", expected[:len(ids)], ids)
				require.True(t, request.Cursor.Valid || len(ids) == len(expected), "the walk ends early")
				for _, id := range ids {
					isDelivered[id] = true
				}
				if random.IntN(10) == 0 {
					request.Cursor.Value, _ = capabilities.SplitCursor(request.Cursor.Value)
				}
				for _, id := range expected[len(ids):min(len(expected), len(ids)+random.IntN(2)*20)] {
					target := cursorLayout{hasFolders: true, hasMailboxes: true}.parseID(id)
					server.modify(func() { server.timesByUser[strings.Split(id, ".")[0]][target.uid-1] = 0 })
				}
			}
		})
	}
}

func TestHintOfAnotherListIsDiscarded(t *testing.T) {
	t.Parallel()
	server := startCompany(t, 100, 3000)
	connector := server.openConnector(t)
	request := source.PageRequest{Order: source.OrderOldest, MaxHintBytes: connector.Capabilities().MaxHintBytes}
	ids := fetchPage(t, connector, &request, 20)
	// One mailbox takes the place of another, so their number is the same.
	server.modify(func() {
		empty := slices.MinFunc(slices.Collect(maps.Keys(server.timesByUser)), func(a, b string) int {
			return cmp.Compare(slices.Min(server.timesByUser[b]), slices.Min(server.timesByUser[a]))
		})
		server.timesByUser["added"] = server.timesByUser[empty]
		delete(server.timesByUser, empty)
	})
	server.takeSearchedCount()
	ids = append(ids, fetchPage(t, server.openConnector(t), &request, 20)...)
	assert.Equal(t, 100, server.takeSearchedCount())
	assert.Equal(t, server.listSortedIDs(request.Order)[:40], ids)
}

// A refused mailbox has no bound, so every page tests whether the refusal has ended.
func TestEndOfARefusalIsNoticedDespiteHints(t *testing.T) {
	t.Parallel()
	server := startCompany(t, 100, 3000)
	refused, _, _ := strings.Cut(server.listSortedIDs(source.OrderOldest)[0], ".")
	server.modify(func() { server.isRefused[refused] = true })
	connector := server.openConnector(t)
	request := source.PageRequest{Order: source.OrderNewest, MaxHintBytes: connector.Capabilities().MaxHintBytes}
	var ids []string
	for range 3 {
		ids = fetchPage(t, connector, &request, 10)
		require.Len(t, ids, 10)
	}
	server.modify(func() { clear(server.isRefused) })
	rows := conformance.ReadRows(t, server.openConnector(t), source.PageRequest{Order: request.Order, Cursor: request.Cursor, Limit: 1000})
	assert.Contains(t, string(rows[0].JSON), interruptionPart)
	assert.True(t, rows[0].MayRepeat)
	expected := server.listSortedIDs(request.Order)
	assert.Equal(t, expected[slices.Index(expected, ids[9])+1:], conformance.ListIDs(rows[1:]))
}
