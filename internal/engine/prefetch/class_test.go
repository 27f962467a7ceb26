package prefetch

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/scheduler"
)

func TestClassFollowsTheWorkAndNotTheSizeOfRows(t *testing.T) {
	for name, test := range map[string]struct {
		rowCount     int64
		rowsPerMatch float64
		finished     cost
		isExport     bool
		expected     scheduler.Class
	}{
		"a page":                          {rowCount: 51, rowsPerMatch: 1, expected: scheduler.ClassPage},
		"the largest page":                {rowCount: 1001, rowsPerMatch: 1, expected: scheduler.ClassPage},
		"a filter that keeps half":        {rowCount: 1000, rowsPerMatch: 2, expected: scheduler.ClassPage},
		"a filter that keeps 1 in 500":    {rowCount: 1000, rowsPerMatch: 500, expected: scheduler.ClassScan},
		"a page that has found few rows":  {rowCount: 50, rowsPerMatch: 2, finished: cost{rowCount: 1000, matchCount: 2}, expected: scheduler.ClassScan},
		"an export that reads a few rows": {rowCount: 10, rowsPerMatch: 1, isExport: true, expected: scheduler.ClassBackground},
	} {
		for _, rowBytes := range []int64{500, 8 << 10, 1 << 20} {
			footprint := Footprint{RowSize: &RowSize{}, RowsPerMatch: test.rowsPerMatch}
			footprint.RowSize.average.Store(rowBytes)
			current := worker{prefetcher: &Prefetcher{options: Options{IsExport: test.isExport}}, finished: test.finished}
			assert.Equal(t, test.expected, current.selectClass(footprint.estimateCost(test.rowCount)), "%s, with rows of %d bytes", name, rowBytes)
		}
	}
}
