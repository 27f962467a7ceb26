package opensearch

import (
	"context"
	"errors"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/httpsource"
)

// indexCheckParameters has local, so that the request needs no cluster manager.
const indexCheckParameters = "expand_wildcards=all&local=true&filter_path=*.settings.index.uuid"

// runWithIndexCheck calls search, which translates filter for m, and verifyIndexes at the same time if the source's limits allow.
func (c *connector) runWithIndexCheck(ctx context.Context, m *mapping, filter query.Filter, search func() error) error {
	if _, terms := filter.SplitRangeBounds(); terms.Kind == query.KindTrue {
		return search()
	}
	checkContext, cancel := context.WithCancel(ctx)
	defer cancel()
	checkErr := make(chan error, 1)
	if err := runWithinLimits(ctx, func() error {
		go func() {
			checkErr <- runWithinLimits(checkContext, func() error { return c.verifyIndexes(checkContext, m) })
		}()
		return search()
	}); err != nil {
		return err
	}
	return <-checkErr
}

func runWithinLimits(ctx context.Context, sendRequest func() error) error {
	monitor := source.GetMonitor(ctx)
	release, err := monitor.AcquireSlot(ctx)
	if err == nil {
		defer release()
		err = monitor.AdmitRequest(ctx)
	}
	if err != nil {
		return httpsource.NewTimeoutError()
	}
	sendTime := time.Now()
	err = sendRequest()
	if failure, isFailure := errors.AsType[*source.Error](err); isFailure || err == nil {
		monitor.RecordOutcome(sendTime, failure)
	}
	return err
}

// verifyIndexes fails if a name in m no longer means the same index, since a search takes a new index with that name or alias for the
// old one. The retry then has the new mapping.
func (c *connector) verifyIndexes(ctx context.Context, m *mapping) error {
	indexByName, err := c.fetchIndexUUIDs(ctx)
	if err != nil {
		return err
	}
	for _, name := range m.indexNames {
		if indexByName[name].Settings.Index.UUID != m.uuidByIndex[name] {
			c.mapping.Store(nil)
			c.verifiedMapping.Store(nil)
			return source.Errorf(api.SourceUnreachable, "an index was replaced or deleted, and the mapping will be read again")
		}
	}
	return nil
}

// fetchIndexUUIDs prefers the endpoint for which the cluster renders no mapping. That has a permission of its own.
func (c *connector) fetchIndexUUIDs(ctx context.Context) (indexByName map[string]indexDescription, err error) {
	if !c.isSettingsEndpointRefused.Load() {
		err = c.fetchDocument(ctx, "_settings/index.uuid", indexCheckParameters, nil, &indexByName)
		if failure, isFailure := errors.AsType[*source.Error](err); !isFailure || failure.IsRetryable() {
			return indexByName, err
		}
	}
	err = c.fetchDocument(ctx, "", indexCheckParameters, nil, &indexByName)
	c.isSettingsEndpointRefused.Store(err == nil)
	return indexByName, err
}
