package terminal

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/schollz/progressbar/v3"
)

// Progress draws a count of rows on a terminal: a spinner until the total is known, then a bar. On any other
// output it draws nothing. Only SetTotal is safe for concurrent use.
type Progress struct {
	output      io.Writer
	isTerminal  bool
	description string
	total       atomic.Int64
	// bar was built for barTotal rows, or is nil.
	bar      *progressbar.ProgressBar
	barTotal int64
}

// NewProgress returns a Progress that draws nothing before the first Update.
func NewProgress(output io.Writer, description string) *Progress {
	_, isTerminal := GetWidth(output)
	return &Progress{output: output, isTerminal: isTerminal, description: description}
}

// SetTotal sets the expected number of rows. It may be an estimate.
func (p *Progress) SetTotal(rowCount int64) { p.total.Store(rowCount) }

// SetDescription names the next phase of the work.
func (p *Progress) SetDescription(description string) {
	if description != p.description {
		p.Clear()
		p.description = description
		p.bar = nil
	}
}

// Update shows that rowCount rows are done.
func (p *Progress) Update(rowCount int64) {
	if !p.isTerminal {
		return
	}
	total := p.total.Load()
	if total == 0 || rowCount > total {
		total = -1
	}
	if p.bar == nil || total != p.barTotal {
		p.Clear()
		p.barTotal, p.bar = total, progressbar.NewOptions64(total,
			progressbar.OptionSetWriter(p.output), progressbar.OptionSetDescription(p.description),
			progressbar.OptionShowCount(), progressbar.OptionShowIts(), progressbar.OptionSetItsString("rows"),
			progressbar.OptionShowTotalBytes(total > 0), progressbar.OptionSetWidth(20), progressbar.OptionThrottle(100*time.Millisecond),
			progressbar.OptionSetSpinnerChangeInterval(0), progressbar.OptionSetRenderBlankState(true))
	}
	// A failure to draw must not stop the work.
	_ = p.bar.Set64(rowCount)
}

// Clear erases the line, so that a message can follow. The next Update draws it again.
func (p *Progress) Clear() {
	if p.bar != nil {
		_ = p.bar.Clear()
	}
}
