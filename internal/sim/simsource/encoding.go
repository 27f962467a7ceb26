package simsource

import (
	"bytes"
	"strconv"
	"strings"
	"sync"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
)

// compressors maps a content coding to a function that appends the compressed form of body to buffer.
var compressors = map[string]func(buffer, body []byte) []byte{"gzip": appendGzip, "zstd": appendZstd}

var (
	gzipWriters = sync.Pool{New: func() any { return gzip.NewWriter(nil) }}
	// NewWriter fails only for an invalid option.
	zstdEncoder, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
)

func appendGzip(buffer, body []byte) []byte {
	output := bytes.NewBuffer(buffer)
	writer := gzipWriters.Get().(*gzip.Writer)
	defer gzipWriters.Put(writer)
	writer.Reset(output)
	_, _ = writer.Write(body) // A bytes.Buffer never fails.
	_ = writer.Close()
	return output.Bytes()
}

func appendZstd(buffer, body []byte) []byte { return zstdEncoder.EncodeAll(body, buffer) }

// selectEncoding returns the first of offered that the header Accept-Encoding allows, or "".
func selectEncoding(offered []string, acceptEncoding string) string {
	for _, encoding := range offered {
		for element := range strings.SplitSeq(acceptEncoding, ",") {
			name, weightText, _ := strings.Cut(strings.ReplaceAll(element, " ", ""), ";q=")
			if weight, err := strconv.ParseFloat(weightText, 64); strings.EqualFold(name, encoding) && (err != nil || weight > 0) {
				return encoding
			}
		}
	}
	return ""
}
