package s3

import (
	"context"
	"encoding/binary"
	"net/http"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// A locator is a key without the prefix of the walk, and then a trailer. The trailer comes last because a token stores only what a
// locator does not share with the one before it. The last byte gives the form (journal/connector-locators.md).
const (
	// formWhole is found by a listing.
	formWhole = iota
	// formHashed holds the start of a key that no earlier key has, and a hash of the whole key. A listing gives the rest.
	formHashed
	// formTimed is found by its download alone, whose Last-Modified header lacks only the milliseconds of a row's time. The other
	// bits of the last two bytes hold that time in milliseconds, modulo timeModulus.
	formTimed = 0x80
)

const (
	timeModulus = 1 << 15
	// maxLocatedTailBytes bounds the bytes of a key after those that distinguish it, so that 50 locators fit in a token.
	maxLocatedTailBytes = 24
	// hashedListedCount allows for keys that were added before the one of a formHashed.
	hashedListedCount = 8
)

// lookup is a decoded locator.
type lookup struct {
	// key is only the start of the key if hash is set.
	key, hash string
	isTimed   bool
	// timeRemainder is the remainder of formTimed.
	timeRemainder int64
	// listRange, if set, returns a listing that several lookups share.
	listRange func() (*listing, error)
}

// encodeLocator returns the locator of listed. previousKey is the key before it, without the prefix of the walk.
func (o *operation) encodeLocator(listed *object, previousKey string, isDownloaded bool) []byte {
	key := listed.Key[len(o.prefix):]
	switch length := countDistinguishingBytes(previousKey, key); {
	case len(key)-length > maxLocatedTailBytes:
		return append([]byte(key[:length]+hashKey(listed.Key)), formHashed)
	case isDownloaded && listed.LastModified.Nanosecond()%int(time.Millisecond) == 0:
		return binary.LittleEndian.AppendUint16([]byte(key), uint16(listed.LastModified.UnixMilli())|timeModulus)
	default:
		return append([]byte(key), formWhole)
	}
}

func (o *operation) decodeLocator(locator string) (*lookup, error) {
	end := len(locator) - 1
	switch {
	case end >= 0 && locator[end] == formWhole:
		return &lookup{key: o.prefix + locator[:end]}, nil
	case end >= hashBytes && locator[end] == formHashed:
		return &lookup{key: o.prefix + locator[:end-hashBytes], hash: locator[end-hashBytes : end]}, nil
	case end >= 1 && locator[end] >= formTimed:
		key := o.prefix + locator[:end-1]
		remainder := int64(binary.LittleEndian.Uint16([]byte(locator[end-1:]))) % timeModulus
		return &lookup{key: key, isTimed: isPlainPath(key), timeRemainder: remainder}, nil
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
	readsOnlyKey := !slices.ContainsFunc(o.Filter.ListFields(), func(name string) bool { return name != fieldKey })
	if isDense := readsOnlyKey && o.possible == nil; isDense || len(listed) > o.admission.PipelineDepth {
		o.shareListings(ctx, listed, isDense)
	}
	return nil
}

// shareListings lets the lookups of each directory, after its first, share one listing. isDense is true if their keys are
// probably consecutive.
func (o *operation) shareListings(ctx context.Context, lookups []*lookup, isDense bool) {
	slices.SortFunc(lookups, func(left, right *lookup) int { return strings.Compare(left.key, right.key) })
	for len(lookups) > 0 {
		request := listRequest{prefix: getDirectory(lookups[0].key, o.prefix), after: lookups[0].key, maxCount: maxListedCount}
		count := 1
		for count < len(lookups) && getDirectory(lookups[count].key, o.prefix) == request.prefix {
			count++
		}
		if isDense {
			request.maxCount = count
		}
		listRange := sync.OnceValues(func() (*listing, error) { return o.continueListing(ctx, request, o.extractor.Memory) })
		for _, following := range lookups[1:count] {
			following.listRange = listRange
		}
		lookups = lookups[count:]
	}
}

// readLocatedEntry builds the row of an entry that has only a lookup.
func (o *operation) readLocatedEntry(ctx context.Context, current *entry) error {
	found, received, err := o.downloadUnlistedObject(ctx, current.lookup)
	if found == nil && err == nil {
		found, err = o.findLocatedObject(ctx, current.lookup)
	}
	current.isOmitted = true
	if found == nil || found.isDirectory() {
		return err
	}
	if received != nil {
		defer received.memory.Release()
	}
	current.object = *found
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

// downloadUnlistedObject returns nil unless the download shows that the object of a formTimed is unchanged.
func (o *operation) downloadUnlistedObject(ctx context.Context, sought *lookup) (*object, *download, error) {
	if !sought.isTimed {
		return nil, nil, nil
	}
	received, _, err := o.downloadObject(ctx, &object{Key: sought.key}) // The listing decides what a refusal means.
	if received == nil {
		return nil, nil, err
	}
	headerTime, timeErr := http.ParseTime(received.header.Get("Last-Modified"))
	// A store may round the header down or to the nearest second.
	earliest := headerTime.Add(-time.Second)
	offset := time.Duration((sought.timeRemainder-earliest.UnixMilli())&(timeModulus-1)) * time.Millisecond
	isStoredSize := received.header.Get("Content-Length") == strconv.Itoa(len(received.content))
	if timeErr != nil || offset >= 2*time.Second || !isStoredSize {
		received.memory.Release()
		return nil, nil, nil
	}
	return &object{Key: sought.key, LastModified: earliest.Add(offset), Size: int64(len(received.content))}, received, nil
}

// findLocatedObject returns nil if no listing has the object.
func (o *operation) findLocatedObject(ctx context.Context, sought *lookup) (*object, error) {
	if sought.listRange != nil {
		found, err := sought.selectObject(sought.listRange())
		if found != nil || err != nil {
			return found, err
		}
	}
	if sought.hash == "" {
		return o.findObject(ctx, sought.key)
	}
	return sought.selectObject(o.continueListing(ctx, listRequest{prefix: sought.key, maxCount: hashedListedCount}, o.extractor.Memory))
}

func (l *lookup) selectObject(reply *listing, err error) (*object, error) {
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
