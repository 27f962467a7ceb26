package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

const probeTimeout = 30 * time.Second

// ProbeSpec describes a bare probe: pages that are fetched from the sources directly, with no engine.
type ProbeSpec struct {
	// PagesPerSecond is the rate of all shards together. Pages start as a Poisson process, whatever their latency.
	PagesPerSecond float64
	// A page fetches RowsPerSource rows from each of SourcesPerPage consecutive sources, in parallel.
	SourcesPerPage, RowsPerSource int
	WarmUp, Duration              time.Duration
	Seed                          uint64
}

// probeSource reads one source over a pool of HTTP/1.1 connections.
type probeSource struct {
	url    string
	client *http.Client
	// cursor is the latest next_cursor, so that the replies vary in size as those of a walk do.
	cursor atomic.Pointer[string]
}

// Probe measures what the links and sources of target allow at best.
func Probe(ctx context.Context, spec ProbeSpec, target *Target, schedule Schedule) (*report.Result, error) {
	if err := errors.Join(schedule.Validate(), target.validate(), spec.validate(len(target.SourceAddresses))); err != nil {
		return nil, err
	}
	spec.PagesPerSecond /= float64(schedule.countShards())
	client := &http.Client{Transport: apiclient.NewTransport(), Timeout: probeTimeout}
	defer client.CloseIdleConnections()
	sources, floor, err := spec.connectSources(ctx, target, client)
	if err != nil {
		return nil, err
	}
	w, err := schedule.openWindow(spec.WarmUp, spec.Duration)
	if err != nil {
		return nil, err
	}
	result, samples := schedule.newResult("probe", w), report.NewGroup("probe", 0, floor)
	result.Description = fmt.Sprintf("No engine: %d rows from each of %d sources a page.", spec.RowsPerSource, spec.SourcesPerPage)
	result.Groups = []*report.Group{samples}

	var tasks errgroup.Group
	tasks.Go(func() error { return measureUsage(ctx, target, w, result) })
	random := rand.New(rand.NewPCG(spec.Seed, uint64(schedule.Shard)))
	for due := w.warmUpStart; due.Before(w.end) && sleep.Until(ctx, due) == nil; {
		firstSource := random.IntN(len(sources))
		tasks.Go(func() error {
			startTime := time.Now()
			sample := spec.fetchPage(ctx, sources, firstSource, startTime)
			sample.Floor, sample.RoundTrip = floor, floor
			sample.IsResume = true
			w.addSample(samples, startTime, sample)
			return nil
		})
		due = due.Add(time.Duration(random.ExpFloat64() / spec.PagesPerSecond * float64(time.Second)))
	}
	return result, cmp.Or(tasks.Wait(), ctx.Err())
}

func (p *ProbeSpec) validate(sourceCount int) error {
	switch {
	case !(p.PagesPerSecond > 0) || p.RowsPerSource < 1 || p.Duration <= 0 || p.WarmUp < 0:
		return errors.New("the rate, the rows for each source and the duration must be positive, and the warm-up must not be negative")
	case p.SourcesPerPage < 1 || p.SourcesPerPage > sourceCount:
		return fmt.Errorf("%d sources a page is outside 1 to %d", p.SourcesPerPage, sourceCount)
	}
	return nil
}

// connectSources opens about twice the connections that each source needs on average, so that no page opens one.
func (p *ProbeSpec) connectSources(ctx context.Context, target *Target, client *http.Client) (sources []*probeSource, floor time.Duration, err error) {
	const spareConnectionCount = 10
	requestsPerSecond := p.PagesPerSecond * float64(p.SourcesPerPage) / float64(len(target.SourceAddresses))
	var requests errgroup.Group
	for index, address := range target.SourceAddresses {
		source := &probeSource{url: "http://" + address + "/search", client: client}
		roundTrip := target.Federation.Sources[index].Link.RoundTrip
		sources, floor = append(sources, source), max(floor, roundTrip)
		for range int(2*requestsPerSecond*roundTrip.Seconds()) + spareConnectionCount {
			requests.Go(func() error {
				_, err := source.fetchRows(ctx, p.RowsPerSource)
				return err
			})
		}
	}
	return sources, floor, requests.Wait()
}

func (p *ProbeSpec) fetchPage(ctx context.Context, sources []*probeSource, firstSource int, startTime time.Time) report.Sample {
	rowCounts, failures := make([]int, p.SourcesPerPage), make([]error, p.SourcesPerPage)
	var requests sync.WaitGroup
	for index := range p.SourcesPerPage {
		requests.Go(func() {
			rowCounts[index], failures[index] = sources[(firstSource+index)%len(sources)].fetchRows(ctx, p.RowsPerSource)
		})
	}
	requests.Wait()
	sample := report.Sample{Latency: time.Since(startTime), Outcome: report.OutcomeServed}
	if errors.Join(failures...) != nil {
		sample.Outcome, sample.ErrorCode = report.OutcomeFailed, "source_failed"
	}
	for _, rowCount := range rowCounts {
		sample.RowCount += rowCount
	}
	sample.NeededRowCount = int64(sample.RowCount)
	return sample
}

func (s *probeSource) fetchRows(ctx context.Context, limit int) (rowCount int, err error) {
	request := map[string]any{"filter": nil, "order": "source", "cursor": s.cursor.Load(), "limit": limit}
	response, err := apiclient.PostJSON(ctx, s.client, s.url, request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err
	}
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("POST %s: %s", s.url, response.Status)
	}
	var cursor *string
	if next := gjson.GetBytes(body, "next_cursor"); next.Type == gjson.String {
		cursor = &next.Str
	}
	s.cursor.Store(cursor)
	return int(gjson.GetBytes(body, "rows.#").Int()), nil
}
