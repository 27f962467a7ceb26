package s3

import (
	"context"
	"strings"
	"sync"

	"github.com/fedsearch/fedsearch/internal/connector/common/objectstore"
	"github.com/fedsearch/fedsearch/internal/content/extract"
)

// No listing starts inside a directory below its prefix. When MinIO starts after a key in "a/", it counts the objects
// of siblings such as "a-old/" toward max-keys, and then leaves keys out or reports a false end
// (journal/decisions/s3-positions.md). So the rest of the key's own directory is one listing, and the rest of each
// enclosing directory another.

// maxParallelLevelCount bounds the enclosing directories that are listed at once.
const maxParallelLevelCount = 8

// directoryWalk is one call of ListObjects.
type directoryWalk struct {
	*connector
	request listRequest
	memory  *extract.Memory
	// directory is the outermost one that has been requested.
	directory string
	// parts holds the enclosing directories that have been requested and not used, the innermost first.
	parts []*directoryRest
}

// directoryRest is the part of a directory from firstKey on. It takes two requests, since start-after is exclusive.
type directoryRest struct {
	directory, firstKey    string
	first                  *object
	following              *listing
	firstErr, followingErr error
}

// ListObjects gives the same result whether or not it requests the enclosing directories beside the key's own.
func (c *connector) ListObjects(
	ctx context.Context, request objectstore.ListRequest, memory *extract.Memory,
) (*objectstore.Listing, error) {
	maxCount := max(request.MaxCount, objectstore.MinListedCount)
	directory := objectstore.GetDirectory(max(request.After, request.Prefix), request.Prefix)
	walk := &directoryWalk{
		connector: c, request: listRequest{request.Prefix, request.After, maxCount}, memory: memory, directory: directory,
	}
	var requests sync.WaitGroup
	levelCount := min(strings.Count(directory[len(request.Prefix):], "/"), maxParallelLevelCount)
	if 2*levelCount < c.admission.PipelineDepth && c.directorySizes.isEndLikely(maxCount) {
		walk.requestParts(ctx, &requests)
	}
	reply, err := c.listDirectory(ctx, listRequest{directory, request.After, maxCount}, request.Prefix, memory)
	// Cancelling the requests that turn out to be unneeded would close their connections.
	requests.Wait()
	if err != nil {
		return nil, err
	}
	c.directorySizes.recordKeys(request.After, reply.Contents, !reply.IsTruncated && directory != request.Prefix)
	result := &objectstore.Listing{Contents: reply.Contents, IsTruncated: reply.IsTruncated}
	switch missingCount := maxCount - len(reply.Contents); {
	case reply.IsTruncated || directory == request.Prefix:
	case missingCount <= 0:
		result.IsTruncated = true
	case request.AllowsRemainder:
		result.ListRemainder = func() (*objectstore.Listing, error) { return walk.listEnclosing(ctx, missingCount) }
	default:
		if result, err = walk.listEnclosing(ctx, missingCount); err == nil {
			result.Contents = append(reply.Contents, result.Contents...)
		}
	}
	return result, err
}

// requestParts adds up to maxParallelLevelCount directories to w.parts. They are complete once requests has ended.
func (w *directoryWalk) requestParts(ctx context.Context, requests *sync.WaitGroup) {
	for w.directory != w.request.prefix && len(w.parts) < maxParallelLevelCount {
		// "0" follows "/", so this is the least key after the directory.
		part := &directoryRest{firstKey: strings.TrimSuffix(w.directory, "/") + "0"}
		part.directory = objectstore.GetDirectory(part.firstKey, w.request.prefix)
		w.parts, w.directory = append(w.parts, part), part.directory
		requests.Go(func() { part.first, part.firstErr = w.FindObject(ctx, part.firstKey) })
		requests.Go(func() {
			request := listRequest{part.directory, part.firstKey, w.request.maxCount}
			part.following, part.followingErr = w.listDirectory(ctx, request, w.request.prefix, w.memory)
		})
	}
}

// listEnclosing returns up to maxCount of the objects that follow the key's own directory.
func (w *directoryWalk) listEnclosing(ctx context.Context, maxCount int) (*objectstore.Listing, error) {
	result := &objectstore.Listing{}
	for ; !result.IsTruncated && (len(w.parts) > 0 || w.directory != w.request.prefix); w.parts = w.parts[1:] {
		if len(result.Contents) >= maxCount {
			result.IsTruncated = true
			break
		}
		if len(w.parts) == 0 {
			var requests sync.WaitGroup
			w.requestParts(ctx, &requests)
			requests.Wait()
		}
		if err := w.parts[0].appendTo(result); err != nil {
			return nil, err
		}
	}
	if len(result.Contents) > maxCount {
		result.Contents, result.IsTruncated = result.Contents[:maxCount], true
	}
	w.directorySizes.recordKeys("", result.Contents, false)
	return result, nil
}

func (part *directoryRest) appendTo(result *objectstore.Listing) error {
	switch {
	case part.followingErr != nil:
		return part.followingErr
	case part.firstErr != nil && !part.following.IsDenied:
		return part.firstErr
	case part.first != nil:
		result.Contents = append(result.Contents, *part.first)
	}
	result.Contents = append(result.Contents, part.following.Contents...)
	result.IsTruncated = part.following.IsTruncated
	return nil
}

const (
	// priorDirectorySize is the estimate before the first listing.
	priorDirectorySize = 256
	// maxSampledKeyCount is the number of keys after which older listings lose half of their weight.
	maxSampledKeyCount = 16_000
	// maxListingsPerDirectory is the mean size of a directory, in listings, up to which its end is likely.
	maxListingsPerDirectory = 4
)

// sizeEstimator estimates the mean number of keys in a directory from recent listings. It is safe for concurrent use.
type sizeEstimator struct {
	mutex              sync.Mutex
	keyCount, endCount int
}

// recordKeys counts the objects that follow previousKey. With hasEnd, the directory of the last one has ended too.
func (e *sizeEstimator) recordKeys(previousKey string, objects []object, hasEnd bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for index := range objects {
		if !strings.HasPrefix(objects[index].Key, objectstore.GetDirectory(previousKey, "")) {
			e.endCount++
		}
		previousKey = objects[index].Key
	}
	if hasEnd && len(objects) > 0 {
		e.endCount++
	}
	if e.keyCount += len(objects); e.keyCount > maxSampledKeyCount {
		e.keyCount, e.endCount = e.keyCount/2, e.endCount/2
	}
}

// isEndLikely reports whether a listing of maxCount keys is likely to reach the end of its directory.
func (e *sizeEstimator) isEndLikely(maxCount int) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return (e.keyCount+priorDirectorySize)/(e.endCount+1) <= maxListingsPerDirectory*maxCount
}
