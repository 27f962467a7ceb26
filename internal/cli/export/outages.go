package export

import (
	"errors"
	"sync"

	"github.com/fedsearch/fedsearch/api"
)

// outageTracker counts, for each source, the consecutive downloads that it has failed after all their retries.
type outageTracker struct {
	mutex                sync.Mutex
	failureCountBySource map[string]int
}

// getUnavailableSource returns the source that err reports as down, or "". A rate limit is no outage.
func getUnavailableSource(err error) string {
	if problem, ok := errors.AsType[*api.Problem](err); ok && len(problem.Sources) == 1 {
		if code := problem.Sources[0].Code; code == api.SourceUnreachable || code == api.SourceTimeout || code == api.SourceInvalidResponse {
			return problem.Sources[0].Source
		}
	}
	return ""
}

// recordResult takes the final result of a download from sourceName.
func (t *outageTracker) recordResult(sourceName string, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if getUnavailableSource(err) == sourceName {
		t.failureCountBySource[sourceName]++
	} else if err == nil {
		delete(t.failureCountBySource, sourceName)
	}
}

// shouldRetry is false if err is from a source that has failed maxDownloadCount consecutive downloads.
func (t *outageTracker) shouldRetry(err error) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.failureCountBySource[getUnavailableSource(err)] < maxDownloadCount
}
