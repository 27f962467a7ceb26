package outputs

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	_ "github.com/fedsearch/fedsearch/internal/cli" // A change to the binary must invalidate cached test results.
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
	"github.com/fedsearch/fedsearch/internal/testutil/paritycorpus"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

var (
	seed       = flag.Uint64("seed", 1, "the seed of the queries and the faults")
	binaryPath string
)

func TestMain(m *testing.M) {
	directory, err := os.MkdirTemp("", "fedsearch-outputs-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(directory)
	binaryPath = filepath.Join(directory, "fedsearch")
	if output, err := exec.Command("go", "build", "-o", binaryPath, "../../cmd/fedsearch").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("build fedsearch: %v\n%s", err, output))
	}
	m.Run()
}

// The source a is a table, b a bucket, and c a tracker with a partition for each project.
const nodeConfiguration = `
token_key_file: token.keys
source_timeout: 1m
auth: {mode: none}
sources:
  - name: a
    type: native
    url: %[1]s/table
    sortable: true
    ordered_by: id
    max_page_size: 40
    hedging: off
    warm_connections: 0
    constants: {site: paris, team: legal}
    aliases: {body: text, content: text, sender: owner}
    fields:
      amount: {type: number}
      from: {type: keyword}
      owner: {type: keyword}
      subject: {type: text}
      text: {type: text}
      time: {type: time}
  - name: b
    type: s3
    url: %[1]s/records
    max_page_size: 20
    hedging: off
    constants: {site: paris, team: legal}
    aliases: {body: text, content: text}
  - name: c
    type: rest
    url: %[1]s
    max_page_size: 20
    hedging: off
    null_keys: none
    orders_ties_by_id: true
    constants: {site: lyon}
    variables: {project: "1,2"}
    partitions: {variable: project, field: custodian}
    request:
      path: /projects/{project}/tickets
      credentials_check: none
      query: {limit: "{limit}", offset: "{offset}", from: "{time.from}", to: "{time.to}", order: "{order}"}
    orders: {source: asc, oldest: asc, newest: desc}
    paging: {type: time, has_more: has_more}
    response: {rows: tickets, max_results: none}
    details:
      comments: {path: "/projects/{project}/tickets/{row.id}/comments", fields: {comment_text: "#.body"}}
      files: {path: "/projects/{project}/tickets/{row.id}/files", attachments: "@this"}
    attachments: {path: "/files/{attachment.id}", id: id, name: name}
    fields:
      from: {type: keyword}
      subject: {type: text}
      comment_text: {type: text}
      time: {type: time, pushdown: inexact}
`

const mailWithAttachment = "From: lee@south.example\r\nDate: 11 Jan 2024 10:00:00 +0000\r\nMessage-ID: <a@south.example>\r\n" +
	"Content-Type: multipart/mixed; boundary=b\r\n\r\n--b\r\n\r\nsee the file\r\n--b\r\nContent-Disposition: attachment; filename=fee.txt\r\n" +
	"Content-Transfer-Encoding: base64\r\n\r\ndGhlIGtpY2tiYWNr\r\n--b--\r\n"

// federation is one node over the corpus. The traffic on both sides of the node passes an injector.
type federation struct {
	// url leads to the node through nodeFaults.
	url                      string
	configuration, tokenKey  string
	sourceFaults, nodeFaults faultInjector
	bucket                   *s3mock.Bucket
	// ticketCount is the number of tickets in each project.
	ticketCount atomic.Int64
}

func startFederation(t *testing.T) *federation {
	f := &federation{bucket: s3mock.Start(t), tokenKey: token.GenerateKey()}
	f.ticketCount.Store(4)
	paritycorpus.PutFiles(f.bucket)
	routes := http.NewServeMux()
	routes.Handle("/table", paritycorpus.NewHandler(t))
	routes.Handle("/table/", paritycorpus.NewHandler(t))
	routes.Handle("/records", f.bucket)
	routes.Handle("/records/", f.bucket)
	f.addTrackerRoutes(routes)
	sources := httptest.NewServer(f.sourceFaults.wrapHandler(routes))
	t.Cleanup(sources.Close)
	f.configuration = fmt.Sprintf(nodeConfiguration, sources.URL)
	proxy := httputil.NewSingleHostReverseProxy(f.startNode(t))
	proxy.Transport = &http.Transport{DisableCompression: true, DisableKeepAlives: true}
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	balancer := httptest.NewServer(f.nodeFaults.wrapHandler(proxy))
	t.Cleanup(balancer.Close)
	f.url = balancer.URL
	return f
}

// addArrivals adds the rows that a catch-up must find.
func (f *federation) addArrivals() {
	f.ticketCount.Store(7)
	f.bucket.Put("mail/40.eml", []byte(mailWithAttachment))
	f.bucket.Put("mail/41.eml", []byte(strings.Replace(mailWithAttachment, "see the file", "a wire transfer", 1)))
}

func getCorpusText(index int) string { return paritycorpus.Texts[index%len(paritycorpus.Texts)] }

// addTrackerRoutes serves tickets with one comment each. Those with an odd number also have a file.
func (f *federation) addTrackerRoutes(routes *http.ServeMux) {
	getNumber := func(request *http.Request) int {
		number, _ := strconv.Atoi(request.PathValue("number"))
		return number
	}
	routes.HandleFunc("/projects/{project}/tickets", f.serveTickets)
	routes.HandleFunc("/projects/{project}/tickets/{number}/comments", func(writer http.ResponseWriter, request *http.Request) {
		_ = json.NewEncoder(writer).Encode([]map[string]any{{"id": getNumber(request), "body": getCorpusText(getNumber(request) + 2)}})
	})
	routes.HandleFunc("/projects/{project}/tickets/{number}/files", func(writer http.ResponseWriter, request *http.Request) {
		files := []map[string]any{}
		if number := getNumber(request); number%2 == 1 {
			files = append(files, map[string]any{"id": number, "name": "note.txt"})
		}
		_ = json.NewEncoder(writer).Encode(files)
	})
	routes.HandleFunc("/files/{number}", func(writer http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprintf(writer, "note%d on %s", getNumber(request), getCorpusText(getNumber(request)/2))
	})
}

func (f *federation) serveTickets(writer http.ResponseWriter, request *http.Request) {
	from, _ := time.Parse(time.RFC3339, request.FormValue("from"))
	to, _ := time.Parse(time.RFC3339, cmp.Or(request.FormValue("to"), "9999-01-01T00:00:00Z"))
	tickets := []map[string]any{}
	for number := 1; number <= int(f.ticketCount.Load()); number++ {
		if created := time.Date(2024, time.January, 1+5*number, 0, 0, 0, 0, time.UTC); !created.Before(from) && !created.After(to) {
			tickets = append(tickets, map[string]any{
				"id": number, "time": created, "subject": getCorpusText(number), "from": paritycorpus.Addresses[number%len(paritycorpus.Addresses)],
			})
		}
	}
	if request.FormValue("order") == "desc" {
		slices.Reverse(tickets)
	}
	offset, _ := strconv.Atoi(request.FormValue("offset"))
	limit, _ := strconv.Atoi(request.FormValue("limit"))
	tickets = tickets[min(offset, len(tickets)):]
	_ = json.NewEncoder(writer).Encode(map[string]any{"tickets": tickets[:min(limit, len(tickets))], "has_more": len(tickets) > limit})
}

// startNode returns the address of a node that is ready.
func (f *federation) startNode(t *testing.T) *url.URL {
	directory, address := t.TempDir(), &url.URL{Scheme: "http", Host: loopback.ReserveAddress(t)}
	require.NoError(t, os.WriteFile(filepath.Join(directory, "token.keys"), []byte(f.tokenKey), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "fedsearch.yaml"), []byte(f.configuration), 0o600))
	command := exec.CommandContext(t.Context(), binaryPath, "serve", "--config", "fedsearch.yaml", "--listen", address.Host)
	var stderr strings.Builder
	command.Dir, command.Stderr, command.Env = directory, &stderr, append(os.Environ(), "GOMAXPROCS=2")
	require.NoError(t, command.Start())
	exited := make(chan struct{})
	go func() {
		_ = command.Wait() // The end of the test kills the node.
		close(exited)
	}()
	t.Cleanup(func() { <-exited })
	for {
		if response, err := http.Get(address.String() + "/readyz"); err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			if response.Body.Close(); response.StatusCode == http.StatusOK {
				return address
			}
		}
		select {
		case <-exited:
			require.FailNow(t, "the node has exited", stderr.String())
		case <-time.After(10 * time.Millisecond):
		}
	}
}
