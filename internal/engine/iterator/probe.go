package iterator

import (
	"github.com/fedsearch/fedsearch/api"
)

// maxProbeRows bounds the rows and the replies of most probes.
const maxProbeRows = 1000

// prober runs the reads that check a source's contract, one after another. They deliver no row.
type prober struct {
	contract *Contract
	// read is the pending read, or nil if no probe runs.
	read              *Read
	remainingRowCount int
	isSought          func(*ScannedRow) bool
	finish            func(probeResult) error
}

// probeResult is undecided if neither flag is set: the probe has reached its bound, or its cursor has expired.
type probeResult struct {
	// row has the key that the source has sent, which is FirstKey for a row without one.
	row              ScannedRow
	isFound, isEnded bool
}

// findRow starts to read from first, up to about maxRowCount rows, for a row that isSought. It then calls finish, which
// may start another probe. first.Limit is zero for the greatest limit.
func (p *prober) findRow(first Read, maxRowCount int, isSought func(*ScannedRow) bool, finish func(probeResult) error) {
	if capabilities := &p.contract.Capabilities; first.Limit == 0 || capabilities.FixedPageSize {
		first.Limit = capabilities.MaxPageSize
	}
	first.OmitsMatches, first.FirstNewIndex = true, 0
	p.read, p.remainingRowCount, p.isSought, p.finish = &first, maxRowCount, isSought, finish
}

// readFirstRow is findRow for the first row that first selects.
func (p *prober) readFirstRow(first Read, finish func(probeResult) error) {
	first.Limit = 1
	p.findRow(first, maxProbeRows, func(*ScannedRow) bool { return true }, finish)
}

// acceptReply consumes the reply to p.read.
func (p *prober) acceptReply(reply *Reply) error {
	next := *p.read
	p.read = nil
	switch {
	case reply.Err == nil:
	case reply.Err.Code == api.SourceCursorExpired:
		return p.finish(probeResult{})
	default:
		return reply.Err
	}
	for index := range reply.Rows {
		if p.isSought(&reply.Rows[index]) {
			return p.finish(probeResult{row: reply.Rows[index], isFound: true})
		}
	}
	if p.remainingRowCount -= max(len(reply.Rows), 1); !reply.NextCursor.Valid || p.remainingRowCount <= 0 {
		return p.finish(probeResult{isEnded: !reply.NextCursor.Valid})
	}
	next.Cursor = reply.NextCursor
	p.read = &next
	return nil
}
