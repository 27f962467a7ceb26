package source

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"
)

// CustodianField names the person whose mailbox or files hold a row.
const CustodianField = "custodian"

const (
	// valueFetchTimeout bounds the delay of a page by a source that does not list its values.
	valueFetchTimeout = 2 * time.Second
	// valueRefreshAge is the age from which a use of cached values starts a fetch in the background.
	valueRefreshAge = time.Minute
)

// ValueSet holds all values that a keyword field can have in one source. The zero value means that they are unknown.
type ValueSet struct {
	IsClosed bool     `json:"closed"`
	Names    []string `json:"names,omitempty"`
	// Aliases lists the further spellings of Names that the field holds, such as the local part of an address.
	Aliases []string `json:"aliases,omitempty"`
	// AreMailboxes is true if Names lists the mailboxes that the source covers, which a manifest states.
	AreMailboxes bool `json:"mailboxes,omitempty"`
}

// ValueLister is implemented by a connector that knows all values of CustodianField, or of a field in
// Capabilities.ClosedFields.
type ValueLister interface {
	// ListValues may return a result that is up to maxAge old. The caller must not modify it. With a ctx that is done,
	// it returns at once, and a fetch that it has started goes on.
	ListValues(ctx context.Context, field string, maxAge time.Duration) ValueSet
}

// ListValues returns the values of field in the source of connector, if that knows them.
func ListValues(ctx context.Context, connector Connector, field string, maxAge time.Duration) ValueSet {
	if lister, canList := As[ValueLister](connector); canList {
		return lister.ListValues(ctx, field, maxAge)
	}
	return ValueSet{}
}

// ValueCache serves a ValueLister whose values take a request. Its zero value is ready, and safe for concurrent use.
type ValueCache struct {
	fetches      singleflight.Group
	entryByField sync.Map
}

type valueEntry struct {
	values    ValueSet
	fetchTime time.Time
}

// Load returns the values of field, and calls fetch unless it did so within maxAge. After a failure of fetch the values
// are unknown, since an earlier list must not pass for the current one.
func (c *ValueCache) Load(
	ctx context.Context, field string, maxAge time.Duration, fetch func(context.Context) (ValueSet, error),
) ValueSet {
	startFetch := func() <-chan singleflight.Result {
		return c.fetches.DoChan(field, func() (any, error) {
			// Other requests share the fetch, so it takes nothing from ctx.
			ctx, cancel := context.WithTimeout(context.Background(), valueFetchTimeout)
			defer cancel()
			values, err := fetch(ctx)
			if err != nil {
				values = ValueSet{}
			}
			c.entryByField.Store(field, valueEntry{values, time.Now()})
			return values, nil
		})
	}
	stored, _ := c.entryByField.Load(field)
	if entry, isCached := stored.(valueEntry); isCached && time.Since(entry.fetchTime) < maxAge {
		if time.Since(entry.fetchTime) > valueRefreshAge {
			startFetch()
		}
		return entry.values
	}
	select {
	case result := <-startFetch():
		return result.Val.(ValueSet)
	case <-ctx.Done():
		return ValueSet{}
	}
}
