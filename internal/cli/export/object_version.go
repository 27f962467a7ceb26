package export

import (
	"cmp"
	"context"
	"strings"
	"time"
	"unicode"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/record"
)

// objectVersion identifies one upload of a bucket's object, whose id stays when it is overwritten.
type objectVersion struct {
	size       string
	uploadTime time.Time
}

// isObjectKey reports whether key is that of the file with id. An id escapes the bytes of a name that is not UTF-8 as characters
// for private use, and the key has them decoded.
func isObjectKey(key, id string) bool {
	return key == id || key != "" && strings.ContainsFunc(id, func(character rune) bool { return unicode.Is(unicode.Co, character) })
}

// readObjectVersion returns nil for any other row. It tests the fields, because a gateway hides the type of its source.
func readObjectVersion(id string, getField func(name string) []byte) *objectVersion {
	size := record.FormatValue(getField("size"))
	// A row has upload_time if its time is the file's own date.
	timeText := cmp.Or(record.FormatValue(getField("upload_time")), record.FormatValue(getField("time")))
	uploadTime, hasTime := record.ParseRFC3339([]byte(timeText))
	if !isObjectKey(record.FormatValue(getField("key")), id) || size == "" || !hasTime {
		return nil
	}
	return &objectVersion{size: size, uploadTime: uploadTime}
}

// verifyObjectVersion returns not_found if the object of item has been overwritten. It must follow the download.
func (d *downloader) verifyObjectVersion(ctx context.Context, item *Item) error {
	fields, err := d.fetchFields(ctx, item)
	if err != nil {
		return err
	}
	// The time of a row can come from a Last-Modified header, which has no fraction.
	present := readObjectVersion(item.ID, fields.GetValue)
	if present == nil || present.size != item.version.size || present.uploadTime.Sub(item.version.uploadTime).Abs() >= time.Second {
		return api.NewProblem(api.CodeNotFound, "the object has another size or time than the exported row; it has been overwritten")
	}
	return nil
}
