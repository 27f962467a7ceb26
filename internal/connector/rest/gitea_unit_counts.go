package rest

import (
	"context"
	"maps"
	"net/http"
	"sync"
)

// The probe of checkGiteaUnits must follow the list, since a unit can be hidden between the two. Counts of the units
// need not: the list has omitted no row if a unit has none, or if the counts add up to the list's total. So they are
// requested beside the list.

// unitSelection says, by the index in giteaUnits, which units are counted beside the next list. It changes only timing.
type unitSelection [2]bool

// unitCounts holds the rows of each of giteaUnits that match the filter of a list, or -1.
type unitCounts [2]int64

// provesListed reports whether a list of total rows has all rows of the unit at index.
func (counts unitCounts) provesListed(index int, total int64) bool {
	return counts[index] == 0 || min(counts[0], counts[1]) >= 0 && counts[0]+counts[1] == total
}

// readPageWithUnitCounts is readContinuousPage, beside the counts that would have served the previous list.
func (c *connector) readPageWithUnitCounts(ctx context.Context, sent call) (*page, unitCounts, error) {
	counts := unitCounts{-1, -1}
	var requests sync.WaitGroup
	if selected := c.countedUnits.Load(); selected != nil && c.admission.PipelineDepth > len(giteaUnits) {
		for index, unit := range giteaUnits {
			if selected[index] {
				requests.Go(func() { counts[index] = c.countGiteaUnit(ctx, sent, unit) })
			}
		}
	}
	read, err := c.readContinuousPage(ctx, sent)
	requests.Wait()
	return read, counts, err
}

// countGiteaUnit returns -1 after any failure, which checkGiteaUnits then meets again.
func (c *connector) countGiteaUnit(ctx context.Context, sent call, unit giteaUnit) int64 {
	sent.limit, sent.offset = 1, 0
	parameters := maps.Clone(c.Request.Query)
	parameters["type"] = alternatives{template(unit.listType)}
	received, err := c.fetchResource(ctx, resource{c.Request.Path, parameters}, c.bindPlaceholders(&sent), sent.memory)
	if err != nil || received.status != http.StatusOK {
		return -1
	}
	return received.readTotal(c.Response.Total)
}

// selectCountedUnits returns the counts that prove that a list omits no row of the units that it lacks. hasRows is true
// for each unit that may have a row.
func selectCountedUnits(lacking, hasRows unitSelection) *unitSelection {
	selected := lacking
	for index := range lacking {
		if lacking[index] && hasRows[index] {
			selected = unitSelection{true, true}
		}
	}
	return &selected
}
