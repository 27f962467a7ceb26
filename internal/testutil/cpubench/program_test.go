package cpubench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/sim/cluster"
)

const (
	refusalDelay      = 100 * time.Millisecond
	memorySampleCount = 6
	// Memory is measured with one client in memoryLoadDivisor, because a collection counts what is allocated while it runs.
	memoryLoadDivisor = 4
)

var errRefused = errors.New("the response has status 503")

// program is a node or the floor, with its clients.
type program struct {
	process *cluster.Process
	kind    pageKind
	client  *http.Client
	// debugURL is empty for the floor.
	debugURL string
	requests []string

	pageCount, refusalCount, sourceRequestCount atomic.Int64
	// usage covers the measurement. inFlightBytes is the live heap and the stacks for each client, less those of the idle node.
	usage         counters
	inFlightBytes float64
}

type counters struct {
	seconds, cpuSeconds, pageCount, refusalCount, sourceRequestCount, allocationCount, allocatedBytes float64
}

func (c counters) subtract(start counters) counters {
	return counters{
		c.seconds - start.seconds, c.cpuSeconds - start.cpuSeconds, c.pageCount - start.pageCount, c.refusalCount - start.refusalCount,
		c.sourceRequestCount - start.sourceRequestCount, c.allocationCount - start.allocationCount, c.allocatedBytes - start.allocatedBytes,
	}
}

func newProgram(process *cluster.Process, kind pageKind) *program {
	return &program{process: process, kind: kind, client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: kind.clientCount}}}
}

var sourceRequestsPattern = regexp.MustCompile(`source_requests;desc=(\d+)`)

// fetchPage checks the status and that the page has rows. The workloads check their content.
func (p *program) fetchPage(request string, body *bytes.Buffer) error {
	response, err := p.client.Post(p.process.GetURL()+"/v1/search", "application/json", strings.NewReader(request))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body.Reset()
	switch _, err = body.ReadFrom(response.Body); {
	case err != nil:
		return err
	case response.StatusCode == http.StatusServiceUnavailable:
		p.refusalCount.Add(1)
		time.Sleep(refusalDelay)
		return errRefused
	case response.StatusCode != http.StatusOK || !bytes.HasPrefix(body.Bytes(), []byte(`{"rows":[{`)):
		return fmt.Errorf("%s answered with status %d and no rows: %.300s", p.process.Name, response.StatusCode, body)
	}
	p.pageCount.Add(1)
	if found := sourceRequestsPattern.FindStringSubmatch(response.Header.Get("Server-Timing")); found != nil {
		requestCount, _ := strconv.ParseInt(found[1], 10, 64)
		p.sourceRequestCount.Add(requestCount)
	}
	return nil
}

func (p *program) retryPage(request string, body *bytes.Buffer) error {
	for {
		if err := p.fetchPage(request, body); !errors.Is(err, errRefused) {
			return err
		}
	}
}

func (p *program) collectRequests() error {
	var body bytes.Buffer
	for _, request := range p.kind.searches {
		for pageNumber := 1; pageNumber <= p.kind.lastPage; pageNumber++ {
			if pageNumber >= p.kind.firstPage {
				p.requests = append(p.requests, request)
			}
			err := p.retryPage(request, &body)
			var page struct {
				NextPageToken string `json:"next_page_token"`
			}
			if err := cmp.Or(err, json.Unmarshal(body.Bytes(), &page)); err != nil {
				return err
			}
			request = `{"page_token":"` + page.NextPageToken + `"}`
		}
	}
	return nil
}

func (p *program) runClient(ctx context.Context) error {
	time.Sleep(rand.N(warmUpDuration / 4))
	var body bytes.Buffer
	for ctx.Err() == nil {
		if err := p.fetchPage(p.requests[rand.N(len(p.requests))], &body); err != nil && !errors.Is(err, errRefused) {
			return err
		}
	}
	return nil
}

func (p *program) measure() error {
	ctx, cancel := context.WithCancel(context.Background())
	fullLoad, reduceLoad := context.WithCancel(ctx)
	remainingCount := (p.kind.clientCount + memoryLoadDivisor - 1) / memoryLoadDivisor
	var clients errgroup.Group
	for index := range p.kind.clientCount {
		clientContext := fullLoad
		if index < remainingCount {
			clientContext = ctx
		}
		clients.Go(func() error { return p.runClient(clientContext) })
	}
	time.Sleep(warmUpDuration)
	err := cmp.Or(p.measureUsage(), p.saveProfile("heap", "heap"))
	reduceLoad()
	time.Sleep(warmUpDuration / 8)
	_, flushError := p.measureLiveBytes() // The pools of the full load last for one collection.
	var loadedBytes float64
	for range memorySampleCount {
		time.Sleep(rand.N(warmUpDuration / 16))
		liveBytes, sampleError := p.measureLiveBytes()
		loadedBytes, err = loadedBytes+liveBytes/memorySampleCount, cmp.Or(err, sampleError)
	}
	cancel()
	err = cmp.Or(err, flushError, clients.Wait())
	idleBytes, idleError := p.measureLiveBytes()
	p.inFlightBytes = (loadedBytes - idleBytes) / float64(remainingCount)
	return cmp.Or(err, idleError)
}

func (p *program) measureUsage() error {
	start, startError := p.readCounters()
	var profiler errgroup.Group
	profiler.Go(func() error {
		return p.saveProfile("cpu", fmt.Sprintf("profile?seconds=%.0f", measuredDuration.Seconds()))
	})
	time.Sleep(*measuredDuration)
	end, endError := p.readCounters()
	p.usage = end.subtract(start)
	return cmp.Or(startError, endError, profiler.Wait())
}

func (p *program) readCounters() (counters, error) {
	metrics, err := p.fetchText(p.process.GetURL() + "/metrics")
	if err != nil {
		return counters{}, err
	}
	process, err := procfs.NewProc(p.process.GetPID())
	if err != nil {
		return counters{}, err
	}
	stat, err := process.Stat()
	return counters{
		seconds: float64(time.Now().UnixMicro()) / 1e6, cpuSeconds: stat.CPUTime(),
		pageCount: float64(p.pageCount.Load()), refusalCount: float64(p.refusalCount.Load()), sourceRequestCount: float64(p.sourceRequestCount.Load()),
		allocationCount: findNumber(metrics, "go_memstats_mallocs_total"), allocatedBytes: findNumber(metrics, "go_memstats_alloc_bytes_total"),
	}, err
}

// measureLiveBytes forces a collection. The result includes what the node allocates during it.
func (p *program) measureLiveBytes() (float64, error) {
	if p.debugURL == "" {
		return 0, nil
	}
	text, err := p.fetchText(p.debugURL + "heap?gc=1&debug=1")
	return findNumber(text, "# HeapAlloc =") + findNumber(text, "# Stack ="), err
}

// findNumber returns the number that follows name at the start of a line of text, or zero.
func findNumber(text, name string) (number float64) {
	_, rest, _ := strings.Cut(text, "\n"+name+" ")
	_, _ = fmt.Sscan(rest, &number)
	return number
}

func (p *program) fetchText(url string) (string, error) {
	response, err := p.client.Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func (p *program) saveProfile(extension, path string) error {
	if p.debugURL == "" || *profileDirectory == "" {
		return nil
	}
	content, err := p.fetchText(p.debugURL + path)
	return cmp.Or(err, os.WriteFile(filepath.Join(*profileDirectory, p.kind.name+"-"+p.process.Name+"."+extension), []byte(content), 0o600))
}

func (p *program) getMicrosecondsPerPage() float64 {
	return 1e6 * p.usage.cpuSeconds / p.usage.pageCount
}

func (p *program) formatRow(floor *program) string {
	usage := p.usage
	row := fmt.Sprintf("%s\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.2f\t", p.kind.name, p.process.Name, usage.pageCount/usage.seconds,
		100*usage.cpuSeconds/usage.seconds, usage.refusalCount, p.getMicrosecondsPerPage(), p.getMicrosecondsPerPage()/floor.getMicrosecondsPerPage())
	if p == floor {
		return row + "\t\t\t\t"
	}
	return row + fmt.Sprintf("%.1f\t%.0f\t%.0f\t%.0f\t", usage.sourceRequestCount/usage.pageCount,
		usage.allocationCount/usage.pageCount, usage.allocatedBytes/usage.pageCount/1000, p.inFlightBytes/1000)
}
