package extract

import (
	"context"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

// readWithinMemory also returns the peak memory, with the content.
func readWithinMemory(t *testing.T, file File, maxBytes int) (Result, int) {
	extractor := New(&failingAccount{remainingCallCount: -1})
	extractor.MaxFileMemoryBytes = maxBytes
	result, err := extractor.ReadFile(t.Context(), file)
	require.NoError(t, err)
	require.Zero(t, extractor.Memory.usedBytes)
	return result, len(file.Content) + extractor.Memory.peakBytes
}

func TestFileIsReadWholeOrListedAtAnyMemoryLimit(t *testing.T) {
	text := strings.Repeat(sentence+"\n", 2000)
	files := []File{
		{Name: "a.json", Content: []byte(`{"a":"` + strings.ReplaceAll(text, "\n", `\n`) + `"}`)},
		{Name: "a.xml", Content: []byte("<a>" + encodeBase64([]byte(text), "\n") + "</a>")},
		{Name: "a.log", Content: []byte(text + `Z\u00fcrich`)},
		{Name: "passages.eml", Content: []byte("Subject: fee\n\nR&amp;D\n" + text + `Z\u00fcrich`)},
		{Name: "a.gz", Content: compressGzip([]byte(text))},
	}
	for _, extension := range filesample.Extensions {
		files = append(files, File{Name: "a." + extension, Content: filesample.Build(extension, text)})
	}
	for _, file := range files {
		expected, neededBytes := readWithinMemory(t, file, 0)
		for maxBytes := len(file.Content); maxBytes < neededBytes; maxBytes += neededBytes / 40 {
			result, peakBytes := readWithinMemory(t, file, maxBytes)
			require.LessOrEqual(t, peakBytes, maxBytes, file.Name)
			if !strings.Contains(strings.Join(result.UnsearchableParts, ""), string(ReasonTooLarge)) {
				require.Equal(t, expected, result, "%s in %d bytes", file.Name, maxBytes)
			}
		}
	}
}

func TestPlainTextNeedsThreeTimesItsSize(t *testing.T) {
	content := []byte(strings.Repeat(sentence+"\r\n", 30_000) + "kickback")
	result, _ := readWithinMemory(t, File{Name: "a.csv", Content: content}, 3*len(content))
	assert.Empty(t, result.UnsearchableParts)
	assert.True(t, strings.HasSuffix(result.Texts[0].Text, "kickback"))
}

// yieldingContext makes the extractions of a synctest bubble advance in turn.
type yieldingContext struct{ context.Context }

func (c yieldingContext) Err() error {
	time.Sleep(time.Millisecond)
	return c.Context.Err()
}

func TestParallelFilesNeedTheMemoryOfOnlyOne(t *testing.T) {
	file := File{Name: "a.pdf", Content: filesample.Build("pdf", strings.Repeat(sentence+"\n", 2000))}
	expected, neededBytes := readWithinMemory(t, file, 0)
	synctest.Test(t, func(t *testing.T) {
		extractor := New(&failingAccount{remainingCallCount: -1})
		extractor.MaxFileMemoryBytes = 2 * neededBytes
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				result, err := extractor.ReadFile(yieldingContext{t.Context()}, file)
				assert.Equal(t, expected, result)
				assert.NoError(t, err)
			})
		}
		readers.Wait()
		assert.LessOrEqual(t, extractor.Memory.peakBytes, extractor.MaxFileMemoryBytes)
	})
}
