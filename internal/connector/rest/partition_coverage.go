package rest

import (
	"slices"
	"strconv"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A walk misses the rows that it passes while their partition is unserved. If a refusal starts or ends during the walk, the page is
// therefore refused, or a row that stands for the missed ones comes at once.

// refusalGracePeriod is how long after a partition was served its refusal counts as a temporary failure.
const refusalGracePeriod = 5 * time.Minute

// checkCoverage compares the unserved ones among streams with stored, the coverage of the cursor of request, which may be nil. It puts
// the row for a difference first in listed, and returns the new coverage.unservedDigest.
func (p *partitionedConnector) checkCoverage(request source.PageRequest, stored *coverage, streams []*partitionStream, listed *batch) (uint64, error) {
	var digest uint64
	isMerged := request.Order != source.OrderSource
	for _, stream := range streams {
		if stream.isServed {
			p.servedTimes.Store(stream.owner.partition.hash, time.Now())
		} else if stream.unserved != nil && isMerged {
			digest ^= stream.owner.partition.hash & unservedDigestMask
		}
	}
	isComparable := isMerged && stored != nil
	if isComparable && stored.unservedDigest == digest {
		return digest, nil
	}
	// A range starts without a cursor, and so without the coverage of the rows before it.
	lacksCoverage := isMerged && stored == nil && (request.Cursor.Valid || slices.ContainsFunc(listPredicates(request.Filter), isRangeBound))
	for _, stream := range streams {
		if stream.unserved == nil {
			continue
		}
		hasRow := stream.owner.needsUnservedRow(request)
		if (!hasRow || lacksCoverage || isComparable || stream.isInterrupted) && p.mayBeOutage(stream) {
			return 0, p.base.newInterruptionError()
		}
		if hasRow && lacksCoverage && request.IsUnverified != nil {
			*request.IsUnverified = true
		}
	}
	if isComparable {
		changed := p.buildChangeEntry(request.Cursor, streams, stored.unservedDigest^digest)
		*listed = *newKeysetBatch(slices.Insert(listed.entries, 0, changed), !listed.next.Valid, request.Limit)
	}
	return digest, nil
}

// checkRangeCoverage fails if a range has other withheld partitions than the first reply of its walk. A range has no cursor,
// so the source.StreamFormat identifies them. It omits the partitions without a row, such as guests, which change daily.
func (p *partitionedConnector) checkRangeCoverage(request source.PageRequest, streams []*partitionStream) error {
	isRange := slices.ContainsFunc(listPredicates(request.Filter), isRangeBound)
	if request.Order == source.OrderSource || !isRange && request.StreamFormat != 0 {
		return request.ReportStreamFormat(request.StreamFormat)
	}
	var digest uint64
	for _, stream := range streams {
		// A walk that began before token format 6 covers fewer partitions.
		isCovered := request.UsesContract || stream.owner.partition.shouldBeServed || p.base.selectsByName(request.Filter)
		if stream.unserved != nil && isCovered && stream.owner.needsUnservedRow(source.PageRequest{Filter: request.Filter}) {
			digest ^= stream.owner.partition.hash
		}
	}
	if request.ReportStreamFormat(source.NewStreamFormat(strconv.FormatUint(digest, 10))) != nil {
		return source.Errorf(api.SourceChanged, "the API has begun or ceased to refuse a %s during this search; "+
			"try again later, or restart this source", p.base.Partitions.Variable)
	}
	return nil
}

// mayBeOutage reports whether the partition of stream, which is unserved, will probably be served again soon.
func (d *partitionDirectory) mayBeOutage(stream *partitionStream) bool {
	servedTime, isKnown := d.servedTimes.Load(stream.owner.partition.hash)
	return isKnown && !stream.unserved.isDenied && time.Since(servedTime.(time.Time)) < refusalGracePeriod
}

func (c *connector) newInterruptionError() error {
	return source.Errorf(api.SourceUnreachable, "the API refuses a %s that it served less than %v ago", c.Partitions.Variable, refusalGracePeriod)
}

// buildChangeEntry returns the row for the partition whose hash ends with difference. If several partitions have changed, the row has none.
func (p *partitionedConnector) buildChangeEntry(position source.Cursor, streams []*partitionStream, difference uint64) entry {
	changed := entry{cursor: []byte(position.Value), unservedReason: p.base.formatInterruptionReason(), mayRepeat: true}
	for _, stream := range streams {
		if stream.owner.partition.hash&unservedDigestMask == difference {
			changed.owner = stream.owner
		}
	}
	return changed
}

func (c *connector) formatInterruptionReason() string {
	return c.Partitions.Variable + ": not served during a part of this search"
}
