package rest

import (
	"context"
	"sync"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// detailPrefetch holds the requests for details that locators predict. They are sent beside the list, and not after it. A wrong
// prediction costs a request, and changes no row.
type detailPrefetch struct {
	// fetchByAddress is not modified once the requests have started. Each function sends its request once.
	fetchByAddress map[string]func() (*reply, error)
	running        sync.WaitGroup
}

// prefetchDetails fills c.prefetched, and starts its requests.
func (c *connector) prefetchDetails(ctx context.Context, lookups []*lookup, memory source.MemoryAccount) {
	var fetches []func() (*reply, error)
	c.prefetched.fetchByAddress = map[string]func() (*reply, error){}
	addFetch := func(owner *connector, target resource, values bindings) {
		fetch := sync.OnceValues(func() (*reply, error) { return owner.fetchWithRetries(ctx, target, values, memory) })
		c.prefetched.fetchByAddress[c.buildAddress(target, values)] = fetch
		fetches = append(fetches, fetch)
	}
	var plainIDs []string
	for _, sought := range lookups {
		if plainPattern.MatchString(sought.id) {
			plainIDs = append(plainIDs, sought.id)
		}
	}
	for index, detail := range c.details {
		isSelected := detail.isWorthSelecting(plainIDs)
		if isSelected {
			addFetch(c, *detail.Select, c.bindRows(plainIDs))
		}
		for _, sought := range lookups {
			if sought.id != "" && (sought.detailMask&(1<<index) != 0 || detail.Select != nil && !isSelected) {
				values := sought.owner.bindRow(sought.id)
				values.bindPosition(0, 1)
				addFetch(sought.owner, detail.resource, values)
			}
		}
	}
	c.prefetched.running.Go(func() {
		// The row that needs a reply reports its failure.
		_ = runConcurrently(ctx, c.admission.PipelineDepth, fetches, func(_ context.Context, fetch func() (*reply, error)) error {
			_, _ = fetch()
			return nil
		})
	})
}

// fetchDetail is fetchResource for one of the many requests of a page.
func (c *connector) fetchDetail(ctx context.Context, target resource, values bindings, memory source.MemoryAccount) (*reply, error) {
	if c.prefetched != nil {
		if fetch := c.prefetched.fetchByAddress[c.buildAddress(target, values)]; fetch != nil {
			return fetch()
		}
	}
	return c.fetchWithRetries(ctx, target, values, memory)
}

func (c *connector) fetchWithRetries(ctx context.Context, target resource, values bindings, memory source.MemoryAccount) (received *reply, err error) {
	err = httpsource.RetryRowRequest(ctx, func() (err error) {
		received, err = c.fetchResource(ctx, target, values, memory)
		return err
	})
	return received, err
}
