package imap

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxBatchCost bounds a reply, unless it has one message. The cost of a message is the size of the sections that it
	// needs after its first FETCH, and rowCostFactor times that of its row. So a request holds at most 8 MiB of rows.
	maxBatchCost  = 64 << 20
	rowCostFactor = 8
	// maxParsedBytes bounds the responses that a request parses at once, unless one is larger.
	maxParsedBytes = 16 << 20
	// minScanCount is the number of messages from which a download holds its connection much longer than a round trip.
	minScanCount = 500
	// minLargeFolderCount is the size from which opening a Maildir takes about 10 ms.
	minLargeFolderCount = 2500
)

// batch holds the messages of a reply while several sessions download them.
//
// The reply is the longest prefix of the messages that costs at most maxBatchCost. Costs become known in any order and
// only rise, so length falls to that prefix whatever the timing.
type batch struct {
	memory *extract.Memory
	// parsing bounds the CPU and the memory that parsing takes.
	parsing *semaphore.Weighted

	mutex    sync.Mutex
	messages []*message
	// cost is that of the first length messages.
	length, cost int
}

func (r *request) newBatch(messages []*message) *batch {
	b := &batch{memory: r.memory, parsing: semaphore.NewWeighted(maxParsedBytes), messages: messages, length: len(messages)}
	for index, current := range messages {
		current.index = index
		b.cost += current.cost
	}
	b.dropExcess()
	return b
}

// addMessage appends a message that was not known beforehand. The batch contains it unless it is already full.
func (b *batch) addMessage(added *message) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	added.index = len(b.messages)
	if b.length == len(b.messages) {
		b.length++
	}
	b.messages = append(b.messages, added)
}

func (b *batch) dropExcess() {
	for b.length > 1 && b.cost > maxBatchCost {
		b.length--
		dropped := b.messages[b.length]
		b.cost -= dropped.cost
		b.memory.Release(len(dropped.row.JSON))
		dropped.row = source.Row{}
	}
}

func (b *batch) contains(current *message) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return current.index < b.length
}

// recordResult stores what is known of a message. row is empty while the message needs sectionBytes more.
func (b *batch) recordResult(current *message, sectionBytes int, row source.Row) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if current.index >= b.length {
		return nil
	}
	if err := b.memory.Reserve(len(row.JSON)); err != nil {
		return err
	}
	b.memory.Release(len(current.row.JSON))
	cost := max(current.cost, sectionBytes+rowCostFactor*len(row.JSON))
	b.cost += cost - current.cost
	current.cost = cost
	current.row = row
	b.dropExcess()
	return nil
}

// fetchRows returns the first of messages, at least one, each in stateBuilt or stateGone. It takes one round trip in
// each mailbox, and one more for the sections of large messages.
func (r *request) fetchRows(ctx context.Context, messages []*message) ([]*message, error) {
	b := r.newBatch(messages)
	pendingByMailbox := map[mailbox][]*message{}
	for _, current := range messages[:b.length] {
		if current.state == stateBuilt && current.row.JSON == nil {
			current.state = statePending // An earlier batch has dropped it.
		}
		if !current.isFinished() {
			pendingByMailbox[current.owner] = append(pendingByMailbox[current.owner], current)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(r.maxConnectionCount)
	for owner, pending := range pendingByMailbox {
		for _, share := range r.divideAmongSessions(owner, pending) {
			group.Go(func() error { return r.downloadShare(ctx, b, share) })
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return messages[:b.length], nil
}

// dividesScan reports whether messageCount messages of a mailbox are downloaded on several sessions. A server sends
// each from one process. If it is distant, the link is the limit, and further logins only add round trips.
func (c *connector) dividesScan(messageCount int) bool {
	const minMessageCount, maxRoundTrip = 4 * minScanCount, 10 * time.Millisecond
	return messageCount >= minMessageCount && c.maxScanCount > 1 && time.Duration(c.minRoundTrip.Load()) < maxRoundTrip
}

// divideAmongSessions divides a scan evenly. Otherwise it gives the messages of the largest folder a session of their
// own if a second one is idle, so that the other folders need not wait for it to open. It affects only the time of the request.
func (r *request) divideAmongSessions(owner mailbox, messages []*message) [][]*message {
	if r.dividesScan(len(messages)) {
		shareCount := min(r.maxScanCount, len(messages)/minScanCount)
		// Each session then opens few folders.
		messages = slices.SortedStableFunc(slices.Values(messages), func(a, b *message) int {
			return cmp.Compare(a.folderKey, b.folderKey)
		})
		return slices.Collect(slices.Chunk(messages, (len(messages)+shareCount-1)/shareCount))
	}
	folderKeys := listFolderKeys(messages)
	var largest folder
	idleCount := 0
	r.pools.GetPool(owner.name).VisitIdle(func(s *session) {
		idleCount++
		for _, known := range s.knownFolders {
			if slices.Contains(folderKeys, known.key) && known.messageCount > largest.messageCount {
				largest = known
			}
		}
	})
	if len(folderKeys) < 2 || idleCount < 2 || largest.messageCount < minLargeFolderCount {
		return [][]*message{messages}
	}
	var inLargest, others []*message
	for _, current := range messages {
		if current.folderKey == largest.key {
			inLargest = append(inLargest, current)
		} else {
			others = append(others, current)
		}
	}
	return [][]*message{inLargest, others}
}

// downloadShare downloads messages of one mailbox on one session.
func (r *request) downloadShare(ctx context.Context, b *batch, messages []*message) error {
	first := messages[0]
	release, err := r.admitDownload(ctx, first.owner, len(messages))
	if err != nil {
		return err
	}
	defer release()
	_, err = runOperation(ctx, r, first.owner, func(o *operation) (struct{}, error) {
		return struct{}{}, o.newDownload(b).fetchMessages(messages)
	})
	return err
}

// admitDownload waits until a download of messageCount messages may take a session. Long downloads leave one session of
// each mailbox to the short ones, such as that of a bookmark.
func (r *request) admitDownload(ctx context.Context, owner mailbox, messageCount int) (release func(), err error) {
	if messageCount < minScanCount {
		return func() {}, nil
	}
	stored, _ := r.scanSlotsByMailbox.LoadOrStore(owner.key, semaphore.NewWeighted(int64(r.maxScanCount)))
	slots := stored.(*semaphore.Weighted)
	span := profile.FromContext(ctx).StartQueue()
	defer span.End()
	return func() { slots.Release(1) }, source.AcquireLocally(ctx, slots, 1)
}
