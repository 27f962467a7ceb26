package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/workload/apiclient"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

const (
	// startSpread is the number of consecutive pages over which the walks of one search start. It covers two rounds
	// of a 60-source interleave, so the walks load all sources evenly from their first request. As many pages
	// before them are fetched at the group's page size, because larger pages leave cursors that cost more to resume.
	startSpread = 24
	// checkpointRows is the most rows between two checkpoints of an export.
	checkpointRows  = 10_000
	seekConcurrency = 32
	seekRetryDelay  = 200 * time.Millisecond
	// restartConcurrency leaves a large fleet the CPU time to reconnect to each node while the next ones start.
	restartConcurrency = 20
)

// position is a token with what it stands for. The token of a first page is empty.
type position struct {
	search pooledSearch
	token  string
	state  oracle.State
}

func newPosition(search pooledSearch) position {
	return position{search: search, state: search.NewState()}
}

// seekStarts moves each walk to its group's start page. The walks of one search and group share one seek.
func (d *driver) seekStarts(ctx context.Context, walks []*walk) error {
	walksBySearch := map[pooledSearch][]*walk{}
	for _, w := range walks {
		if w.group.StartPage > 1 {
			walksBySearch[w.start.search] = append(walksBySearch[w.start.search], w)
		}
	}
	if len(walksBySearch) == 0 {
		return nil
	}
	restoreLinks, err := d.disableLinks(ctx)
	if err != nil {
		return err
	}
	seeks, seekContext := errgroup.WithContext(ctx)
	seeks.SetLimit(seekConcurrency)
	for search, sharingWalks := range walksBySearch {
		seeks.Go(func() error {
			if err := d.seekSearch(seekContext, sharingWalks); err != nil {
				return fmt.Errorf("seek to page %d of query %q: %w", sharingWalks[0].group.StartPage, search.Query, err)
			}
			return nil
		})
	}
	if err := errors.Join(seeks.Wait(), restoreLinks()); err != nil || d.target.Cluster == nil {
		return err
	}
	// Fresh nodes have seen no token, and keep neither the peak memory of the seek nor its latency estimates.
	var restarts errgroup.Group
	restarts.SetLimit(restartConcurrency)
	for _, engine := range d.target.Cluster.Engines {
		restarts.Go(func() error { return engine.Restart(ctx) })
	}
	return restarts.Wait()
}

func (d *driver) seekSearch(ctx context.Context, walks []*walk) error {
	group, current := walks[0].group, walks[0].start
	for pageIndex := -startSpread; pageIndex < min(len(walks), startSpread); pageIndex++ {
		if err := d.seekOffset(ctx, &current, int64(group.StartPage-1+pageIndex)*int64(group.PageSize)); err != nil {
			return err
		}
		if pageIndex < 0 {
			continue
		}
		start := current
		if group.Mode == ModeBookmarks {
			if err := d.takeBookmark(ctx, &start); err != nil {
				return err
			}
		}
		d.recorder.RecordStart(start.search.Definition, start.token, start.state)
		for index := pageIndex; index < len(walks); index += startSpread {
			walks[index].start = start
		}
	}
	return nil
}

// takeBookmark replaces the token of current with the page_token of its page.
func (d *driver) takeBookmark(ctx context.Context, current *position) error {
	reply := d.client.Search(ctx, &api.SearchRequest{PageToken: current.token, PageSize: &current.search.pageSize})
	if reply.Page == nil {
		return fmt.Errorf("no bookmark: %s", describeFailure(reply))
	}
	current.token = reply.Page.PageToken
	return nil
}

// seekOffset advances current to exactly rowOffset: by an export while that cannot overshoot, and then by pages.
func (d *driver) seekOffset(ctx context.Context, current *position, rowOffset int64) error {
	lastProgressTime := time.Now()
	for current.state.RowOffset < rowOffset {
		request := current.search.BuildRequest(current.token)
		request.PageSize = new(int(min(rowOffset-current.state.RowOffset, api.MaxPageSize)))
		canExport := func() bool { return rowOffset-current.state.RowOffset >= checkpointRows }
		for reply := range d.sendRequest(ctx, request, canExport()) {
			next, violation := current.search.CheckReply(current.state, request, reply)
			switch {
			case violation != nil:
				return fmt.Errorf("wrong page: %v", violation)
			case reply.Page == nil && time.Since(lastProgressTime) > d.spec.PageTimeout:
				return fmt.Errorf("no progress within page_timeout %v: %s", d.spec.PageTimeout, describeFailure(reply))
			case reply.Page == nil:
				_ = sleep.For(ctx, seekRetryDelay)
			case reply.Page.NextPageToken == "":
				return fmt.Errorf("the walk ends after %d rows", next.RowOffset)
			default:
				current.token, current.state, lastProgressTime = reply.Page.NextPageToken, next, time.Now()
			}
			if !canExport() {
				break
			}
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// disableLinks switches the emulated links off, and returns a function that restores them. Only shard 0 does so.
func (d *driver) disableLinks(ctx context.Context) (restore func() error, err error) {
	if d.schedule.Shard != 0 {
		return func() error { return nil }, nil
	}
	var (
		mutex   sync.Mutex
		enabled admin.Clients
	)
	err = slices.Concat(d.target.SourceAdmins, d.target.SiteLinkAdmins).CallEach(func(client *admin.Client) error {
		settings, err := client.GetLink(ctx)
		mutex.Lock()
		defer mutex.Unlock()
		if err == nil && !settings.Off {
			enabled = append(enabled, client)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	restore = func() error { return enabled.SetLinksEnabled(context.WithoutCancel(ctx), true) }
	if err := enabled.SetLinksEnabled(ctx, false); err != nil {
		return nil, errors.Join(err, restore())
	}
	return restore, nil
}

func describeFailure(reply *apiclient.Reply) string {
	if reply.Problem != nil {
		return reply.Problem.Error()
	}
	return reply.Failure
}
