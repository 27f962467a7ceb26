package objectstore

import (
	"context"
	"encoding/binary"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// A locator is a key without the prefix of the walk, and then a trailer of 16 bits (journal/decisions/connector-locators.md). The trailer
// comes last because a token stores only what a locator does not share with the one before it.
const (
	// flagTimed marks an object that is found by its download alone, whose Last-Modified header lacks only the milliseconds of a
	// row's time. The lower bits hold those of that time in milliseconds.
	flagTimed = 1 << 15
	// Any other object is found by a listing. With flagHashed the locator holds only the start of the key that no earlier key has,
	// and then a hash of the key. The lower bits hold the key's ordinal, which shows how far apart the keys of one reply were.
	flagHashed = 1 << 14

	trailerBytes = 2
	// TimeModulus bounds the lower bits of a trailer with flagTimed.
	TimeModulus = flagTimed
)

const (
	// maxSharedListedCount keeps a listing that serves several locators within TCP's initial window.
	maxSharedListedCount = 64
	// maxLocatedTailBytes bounds the bytes of a key after those that distinguish it, so that 50 locators fit in a token.
	maxLocatedTailBytes = 24
	// hashedListedCount allows for keys that were added before the one of a locator with flagHashed.
	hashedListedCount = 8
)

// lookup is a decoded locator.
type lookup struct {
	// key is only the start of the key if hash is set.
	key, hash string
	isTimed   bool
	// timeRemainder and ordinal are the lower bits of the trailer, with and without isTimed.
	timeRemainder, ordinal int
	// listRange, if set, returns a listing that several lookups share.
	listRange func() (*Listing, error)
}

// encodeLocator returns the locator of listed. previousKey is the key before it, without the prefix of the walk.
func (o *operation) encodeLocator(listed *Object, previousKey string, isDownloaded bool) []byte {
	key := listed.Key[len(o.prefix):]
	trailer := o.ordinal % flagHashed
	switch length := countDistinguishingBytes(previousKey, key); {
	case len(key)-length > maxLocatedTailBytes:
		key = key[:length] + hashKey(listed.Key)
		trailer |= flagHashed
	case isDownloaded && listed.LastModified.Nanosecond()%int(time.Millisecond) == 0 && isPlainPath(listed.Key):
		trailer = uint16(listed.LastModified.UnixMilli()) | flagTimed
	}
	return binary.LittleEndian.AppendUint16([]byte(key), trailer)
}

func (o *operation) decodeLocator(locator string) (*lookup, error) {
	end := len(locator) - trailerBytes
	if end < 0 {
		return nil, errMalformedCursor
	}
	key := o.prefix + locator[:end]
	switch trailer := int(binary.LittleEndian.Uint16([]byte(locator[end:]))); {
	case trailer < flagHashed:
		return &lookup{key: key, ordinal: trailer}, nil
	case trailer < flagTimed && end >= hashBytes:
		return &lookup{key: key[:len(key)-hashBytes], hash: key[len(key)-hashBytes:], ordinal: trailer - flagHashed}, nil
	case trailer >= flagTimed && isPlainPath(key):
		return &lookup{key: key, isTimed: true, timeRemainder: trailer - flagTimed}, nil
	default:
		return nil, errMalformedCursor
	}
}

// isPlainPath is false if a server could resolve key to an object outside the prefix. Only a listing may vouch for such a key.
func isPlainPath(key string) bool {
	return key != "" && path.Clean("/"+key) == "/"+key && !strings.Contains(key, `\`)
}

// locateEntries fills o.entries from the locators. It sends no request.
func (o *operation) locateEntries(ctx context.Context) error {
	var listed []*lookup
	for _, locator := range o.Locators {
		decoded, err := o.decodeLocator(locator)
		if err != nil {
			return err
		}
		o.entries = append(o.entries, &entry{lookup: decoded, row: source.Row{Locator: []byte(locator)}})
		if !decoded.isTimed {
			listed = append(listed, decoded)
		}
	}
	slices.SortFunc(listed, func(left, right *lookup) int { return strings.Compare(left.key, right.key) })
	maxKeyCount := maxSharedListedCount
	if len(listed) > o.PipelineDepth {
		maxKeyCount = MaxListedCount
	}
	for len(listed) > 0 {
		listed = listed[o.shareListing(ctx, listed, maxKeyCount):]
	}
	return nil
}

// shareListing lets the leading lookups share one listing of up to maxKeyCount keys in one directory, and returns their number.
func (o *operation) shareListing(ctx context.Context, lookups []*lookup, maxKeyCount int) (count int) {
	first := lookups[0]
	request := ListRequest{Prefix: GetDirectory(first.key, o.prefix), After: first.key}
	for ; count < len(lookups); count++ {
		keyCount := (lookups[count].ordinal-first.ordinal)&(flagHashed-1) + 1
		if keyCount > maxKeyCount || GetDirectory(lookups[count].key, o.prefix) != request.Prefix {
			break
		}
		request.MaxCount = keyCount
	}
	listRange := sync.OnceValues(func() (*Listing, error) { return o.store.ListObjects(ctx, request, o.extractor.Memory) })
	for _, sharing := range lookups[:count] {
		// The listing starts after the first key, unless that is only the start of one.
		if count > 1 && (sharing != first || first.hash != "") {
			sharing.listRange = listRange
		}
	}
	return count
}

// readLocatedEntry builds the row of an entry that has only a lookup.
func (o *operation) readLocatedEntry(ctx context.Context, current *entry) error {
	found, received, err := o.downloadUnlistedObject(ctx, current.lookup)
	if found == nil && err == nil {
		found, err = o.findLocatedObject(ctx, current.lookup)
	}
	current.isOmitted = true
	if found == nil || found.IsDirectory() {
		return err
	}
	if received != nil {
		defer received.Memory.Release()
	}
	current.Object = *found
	passesFilter, err := o.describeEntry(current)
	if !passesFilter {
		return err
	}
	current.isOmitted = false
	current.row.Cursor = newIsolatedPosition(found.Key[len(o.prefix):], o.capabilities.MaxCursorBytes).encode(o.capabilities.MaxCursorBytes)
	switch {
	case !current.needsContent:
		return nil
	case received != nil:
		return o.extractText(ctx, current, received)
	default:
		return o.readContent(ctx, current)
	}
}

// downloadUnlistedObject returns nil unless the download alone gives the object of a locator with flagTimed.
func (o *operation) downloadUnlistedObject(ctx context.Context, sought *lookup) (*Object, *Download, error) {
	if !sought.isTimed {
		return nil, nil, nil
	}
	received, err := o.downloader.DownloadUnlisted(ctx, sought.key, sought.timeRemainder)
	if received == nil {
		return nil, nil, err
	}
	return received.Version, received, nil
}

// findLocatedObject returns nil if no listing has the object.
func (o *operation) findLocatedObject(ctx context.Context, sought *lookup) (*Object, error) {
	if sought.listRange != nil {
		found, err := sought.selectObject(sought.listRange())
		if found != nil || err != nil {
			return found, err
		}
	}
	if sought.hash == "" {
		return o.store.FindObject(ctx, sought.key)
	}
	return sought.selectObject(o.store.ListObjects(ctx, ListRequest{Prefix: sought.key, MaxCount: hashedListedCount}, o.extractor.Memory))
}

func (l *lookup) selectObject(reply *Listing, err error) (*Object, error) {
	if err != nil {
		return nil, err
	}
	for index, listed := range reply.Contents {
		if l.hash == "" && listed.Key == l.key || strings.HasPrefix(listed.Key, l.key) && hashKey(listed.Key) == l.hash {
			return &reply.Contents[index], nil
		}
	}
	return nil, nil
}
