package imap

import (
	"cmp"
	"strings"
	"sync"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// journal/decisions/imap-download-budget.md has the reasons for this design.

const (
	// gmailDailyBytes leaves 500 MB of the 2,500 MB that Google allows an account to the mail clients of its owner.
	gmailDailyBytes = 2_000_000_000
	// scanPercent of a budget is open to scans. The remainder keeps bookmarks and originals readable after one.
	scanPercent = 90
	// meterSlotCount hours cover any period of 24 hours that ends in the current one.
	meterSlotCount = 25
	// messageOverheadBytes covers the structure of a message, and the header fields that come twice.
	messageOverheadBytes = 1 << 10
)

// meterByAccount holds a *downloadMeter for each server address and login. It is shared by the sources of a process, and
// outlives a reload of the configuration.
var meterByAccount sync.Map

// downloadMeter counts the bytes that one account has sent in the last day. It is safe for concurrent use.
type downloadMeter struct {
	mutex sync.Mutex
	slots [meterSlotCount]struct{ hour, byteCount int64 }
	// reservedBytes is the sum of the downloads in flight.
	reservedBytes int64
}

func getCurrentHour() int64 { return time.Now().Unix() / int64(time.Hour/time.Second) }

func (m *downloadMeter) recordBytes(byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	hour := getCurrentHour()
	slot := &m.slots[hour%meterSlotCount]
	if slot.hour != hour {
		slot.hour, slot.byteCount = hour, 0
	}
	slot.byteCount += int64(byteCount)
}

// reserve adds byteCount to reservedBytes unless the total would exceed maxBytes. usedBytes is the total before.
func (m *downloadMeter) reserve(byteCount, maxBytes int64) (usedBytes int64, isReserved bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	usedBytes = m.reservedBytes
	hour := getCurrentHour()
	for _, slot := range m.slots {
		if hour-slot.hour < meterSlotCount {
			usedBytes += slot.byteCount
		}
	}
	if usedBytes+byteCount > maxBytes {
		return usedBytes, false
	}
	m.reservedBytes += byteCount
	return usedBytes, true
}

func (m *downloadMeter) release(byteCount int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reservedBytes -= byteCount
}

func (s *session) getLoginName() string { return cmp.Or(s.mailboxName, s.owner.options.Username) }

// getBudget returns this node's share of max_daily_download_bytes, or 0 if the account has no budget.
func (s *session) getBudget() int64 {
	var budget int64
	if configured := s.owner.options.MaxDailyDownloadBytes; configured != nil {
		budget = int64(*configured)
	} else if s.isGmail() {
		budget = gmailDailyBytes
	}
	if budget == 0 {
		return 0
	}
	return max(1, budget/int64(max(1, s.owner.environment.FleetSize)))
}

// getMeter returns nil if the account has no budget.
func (s *session) getMeter() *downloadMeter {
	if s.meter == nil && s.getBudget() > 0 {
		key := strings.ToLower(s.owner.endpoint.address + " " + s.getLoginName())
		stored, _ := meterByAccount.LoadOrStore(key, new(downloadMeter))
		s.meter = stored.(*downloadMeter)
	}
	return s.meter
}

// reserveDownload fails if byteCount more bytes would exceed the budget of the account.
func (o *operation) reserveDownload(byteCount int64) (release func(), err error) {
	meter, budget := o.getMeter(), o.getBudget()
	if meter == nil {
		return func() {}, nil
	}
	if o.readsBody && !o.readsRecord && len(o.Locators) == 0 {
		budget = budget / 100 * scanPercent
	}
	usedBytes, isReserved := meter.reserve(byteCount, budget)
	if isReserved {
		return func() { meter.release(byteCount) }, nil
	}
	reason := ""
	if o.isGmail() {
		reason = ", and Gmail suspends an account that exceeds its daily download limit of 2,500 MB"
	}
	// The code rate_limited would be retried, and would slow the other mailboxes of the source.
	return nil, source.Errorf(api.SourceOverlongPage, "the mailbox %q has sent %s in the last 24 hours, so this request "+
		"would exceed the %s that max_daily_download_bytes leaves it%s; narrow the search by date or person, or resume it tomorrow",
		o.getLoginName(), formatBytes(usedBytes), formatBytes(budget), reason)
}

func formatBytes(byteCount int64) string { return humanize.Bytes(uint64(byteCount)) }

// reserveMessages reserves the most that the download of messages can take. With a budget it takes a round trip for
// their sizes.
func (d *download) reserveMessages(messages []*message) (release func(), err error) {
	var (
		steps                                  []step
		totalBytes, firstBytes, maxMessageSize int64
	)
	for target, group := range d.groupByFolder(messages, statePending) {
		if d.getMeter() == nil {
			break
		}
		commands := d.listFetchCommands(group.listUIDs(), "INTERNALDATE RFC822.SIZE", false)
		steps = append(steps, newFetchStep(target, commands, nil, func(items *fetchedItems) error {
			d.releaseItems(items)
			size := int64(items.size) + messageOverheadBytes
			totalBytes += size
			if size > smallMessageBytes {
				totalBytes += smallMessageBytes // The second FETCH repeats the start of the body.
			}
			firstBytes += min(size, 2*smallMessageBytes)
			maxMessageSize = max(maxMessageSize, size)
			return nil
		}))
	}
	if err := d.runSteps(steps...); err != nil {
		return nil, err
	}
	if !d.readsBody {
		return d.reserveDownload(firstBytes)
	}
	// The batch ends where its further sections exceed maxBatchCost.
	return d.reserveDownload(min(totalBytes, firstBytes+maxBatchCost+maxMessageSize))
}
