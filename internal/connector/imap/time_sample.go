package imap

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
)

// A first page does not know how far apart its matches are. It fetches the header fields of one UID in each stride, in
// the round trip of the listing. That gives the period which a second round trip searches and downloads.

const (
	// maxSampleCount keeps the commands within the first window of a TCP connection.
	maxSampleCount = 1024
	// maxSampleStride leaves a mailbox with more UIDs to chooseHorizon, which samples only the existing ones.
	maxSampleStride = 512
)

// sample stands for the weight messages of a stride.
type sample struct {
	unixTime, weight int64
	isMatch          bool
	location
}

// sampling is the sample of one mailbox. It is not usable if the server cannot take it in one round trip.
type sampling struct {
	isUsable bool
	stride   uint32
	segments []*segment
	samples  []sample
}

// chooseStride balances the bytes of the sample against those of the bodies that its resolution adds. The result is a
// power of two, so that new mail rarely changes it.
func chooseStride(segments []*segment) uint32 {
	const bodyBytesPerKeyByte = 64
	var messageCount, uidCount uint64
	for _, current := range segments {
		messageCount += uint64(current.folder.messageCount)
		uidCount += current.uids.CountUIDs()
	}
	stride := max(1, uint64(math.Sqrt(float64(messageCount/bodyBytesPerKeyByte))), uidCount/maxSampleCount)
	return 1 << min(bits.Len64(stride-1), 31)
}

// selectSampleUIDs returns one UID in each stride up to lastUID. Its offset varies, since matches may be periodic.
func selectSampleUIDs(lastUID, stride uint32) (uids []uint32) {
	for start := uint64(0); start < uint64(lastUID); start += uint64(stride) {
		if uid := start + 1 + xxh3.HashSeed(nil, start)%uint64(stride); uid <= uint64(lastUID) {
			uids = append(uids, uint32(uid))
		}
	}
	return uids
}

func (w *timeWalk) planSampling(o *operation, folders []folder) *sampling {
	s := &sampling{segments: o.listWholeFolders(folders, w.untimedFilter)}
	s.stride = chooseStride(s.segments)
	// The server's search for words leaves too few messages for a sample of all.
	hasWords := func(current *segment) bool { return o.buildServerKeys(current.filter).hasWords }
	s.isUsable = s.stride <= maxSampleStride && !slices.ContainsFunc(s.segments, hasWords)
	return s
}

// listSampleSteps returns the steps that fill the samples of s.
func (w *timeWalk) listSampleSteps(o *operation, s *sampling) (steps []step) {
	if !s.isUsable {
		return nil
	}
	dateKey := o.newPeriodBuilder().buildTimeKey(timeRange{min(w.start, w.end), max(w.start, w.end)})
	for _, current := range s.segments {
		keys, filter := o.buildServerKeys(current.filter), o.newHeaderFilter(current)
		var commands []*wire.Command
		for _, uids := range wire.NewSet(selectSampleUIDs(current.uids[0].Last, s.stride)).Split(math.MaxUint32) {
			commands = append(commands, newSaveCommand(buildAnd("UID "+uids.String(), dateKey, keys.wordlessKey)),
				newFetchCommand("$", o.formatFieldItems(filter.fieldNames)))
		}
		steps = append(steps, o.newHeaderStep(current.folder, commands, func(items *fetchedItems) (err error) {
			isExcluded := false
			if keys.needsHeaders {
				isExcluded, err = filter.excludesMessage(items)
			}
			unixTime := w.getUnixTime(items.parseHeader().Header, items)
			if w.isLater(unixTime, w.start) && !w.isLater(unixTime, w.end) {
				s.samples = append(s.samples, sample{unixTime, int64(s.stride), !isExcluded, location{o.mailbox.key, current.folder.key, items.uid}})
			}
			return err
		}))
	}
	return steps
}

// sampleMailbox takes one round trip, and a second one if the folders have changed too much since the last listing.
func (w *timeWalk) sampleMailbox(o *operation) (*sampling, error) {
	if !o.isDovecot || !o.canSave() || !o.trustsDates() || o.NeedsFormat1Rows() {
		return &sampling{}, nil
	}
	o.needsArrivals = true
	folders, err := o.getKnownFolders()
	if err != nil {
		return nil, err
	}
	guess := w.planSampling(o, folders)
	extendGuesses(guess.segments)
	folders, err = o.listFolders(w.listSampleSteps(o, guess)...)
	if err != nil {
		return nil, err
	}
	planned := w.planSampling(o, folders)
	hasSamePlan := planned.isUsable == guess.isUsable && planned.stride == guess.stride &&
		len(planned.segments) == len(guess.segments)
	if hasSamePlan && len(reuseGuesses(planned.segments, guess.segments)) == 0 {
		return guess, nil
	}
	return planned, o.runSteps(w.listSampleSteps(o, planned)...)
}

// samplePeriod returns a period that probably holds the reply, or nil if a mailbox gives no sample.
func (w *timeWalk) samplePeriod(ctx context.Context, mailboxes []mailbox) (*period, error) {
	var samples []sample
	for _, current := range runInMailboxes(ctx, w.request, mailboxes, w.sampleMailbox) {
		switch {
		case w.isMailboxRefusal(ctx, current.err):
		case current.err != nil || !current.result.isUsable:
			return nil, current.err
		default:
			samples = append(samples, current.result.samples...)
		}
	}
	slices.SortFunc(samples, func(a, b sample) int {
		return cmp.Or(cmp.Compare(w.direction*a.unixTime, w.direction*b.unixTime), cmp.Compare(a.weight, b.weight))
	})
	windowCount := firstWindowCount
	if w.Cursor.Valid { // The matches are too sparse for the spacing of the cursor.
		windowCount = maxWindowCount
	}
	maxMessageCount := int64(len(mailboxes)*windowCount*w.options.SearchWindow + 2*w.Limit)
	planned := &period{guessHorizon: w.findSampleHorizon(samples, w.Limit, maxMessageCount)}
	// The keys beyond the reply give its cursors their spacing.
	planned.horizon = w.roundHorizon(w.findSampleHorizon(samples, w.Limit+minSpacingCount, maxMessageCount))
	w.planSampleGuess(planned, samples)
	return planned, nil
}

// planSampleGuess sets guessesBodies. If the days of the guess hold too many matches, it takes only the UIDs near their
// samples, since UIDs mostly follow the dates.
func (w *timeWalk) planSampleGuess(planned *period, samples []sample) {
	maxCount, guessedCount := int64(w.Limit+w.getMaxSurplusBodyCount()), int64(0)
	for _, current := range samples {
		if current.isMatch && !w.isLater(current.unixTime, planned.guessHorizon+w.direction*2*secondsPerDay) {
			guessedCount += current.weight
		}
	}
	if guessedCount > maxCount {
		planned.uidsByFolder, guessedCount = w.coverSamples(samples, planned.guessHorizon), 0
		for _, uids := range planned.uidsByFolder {
			guessedCount += int64(uids.CountUIDs())
		}
	}
	planned.guessesBodies = guessedCount <= maxCount
}

// coverSamples returns the UIDs around the samples up to horizon, and around the first sample of each other folder.
func (w *timeWalk) coverSamples(samples []sample, horizon int64) map[folderHash]wire.Set {
	uidsByFolder, strideByFolder := map[folderHash][]uint32{}, map[folderHash]uint32{}
	for _, current := range samples {
		if hash := hashFolder(current.location); uidsByFolder[hash] == nil || !w.isLater(current.unixTime, horizon) {
			uidsByFolder[hash], strideByFolder[hash] = append(uidsByFolder[hash], current.uid), uint32(current.weight)
		}
	}
	covered := map[folderHash]wire.Set{}
	for hash, uids := range uidsByFolder {
		covered[hash] = coverUIDs(uids, 2*strideByFolder[hash])
	}
	return covered
}

// findSampleHorizon returns the time up to which samples, in the order of the walk, show matchCount matches with a
// margin of two standard deviations, or maxMessageCount messages.
func (w *timeWalk) findSampleHorizon(samples []sample, matchCount int, maxMessageCount int64) int64 {
	var messageCount, estimate, variance int64
	for _, current := range samples {
		messageCount += current.weight
		if current.isMatch {
			estimate += current.weight
			variance += current.weight * (current.weight - 1)
		}
		if float64(estimate)-2*math.Sqrt(float64(variance)) >= float64(matchCount) || messageCount >= maxMessageCount {
			return current.unixTime
		}
	}
	return w.end
}
