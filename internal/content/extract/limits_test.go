package extract

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

func TestLimitsMakeAPartUnsearchable(t *testing.T) {
	nested := []byte("deep")
	for range maxNestingDepth {
		nested = filesample.BuildZIP("a", string(nested))
	}
	var manyFiles []string
	for index := range maxFileCount {
		manyFiles = append(manyFiles, fmt.Sprint(index), "")
	}
	padding := strings.Repeat(" ", MaxFileBytes+1)
	for _, test := range []struct {
		name, expected string
		content        []byte
	}{
		{"file", "file: too large", []byte(padding)},
		{"entry", "entry/a: too large", filesample.BuildZIP("a", padding)},
		{"b.gz", "b.gz: too large", compressGzip([]byte(padding))},
		{"stream", "stream: too large", filesample.BuildPDF(padding)},
		{"token", "token: too large", filesample.BuildOffice("word/document.xml", padding[:2*maxTokenBytes])},
		{"depth", "depth" + strings.Repeat("/a", maxNestingDepth) + ": nested too deeply", nested},
		{"count", "count: too many parts", filesample.BuildZIP(manyFiles...)},
		{"shared", "shared: too large", filesample.BuildOffice("xl/sharedStrings.xml", "<si><t>"+padding[:1<<20]+"</t></si>",
			"xl/worksheets/sheet1.xml", strings.Repeat(`<c t="s"><v>0</v></c>`, 10_000))},
		{"recursion", "recursion: too large", filesample.PDF{Content: "/X Do", XObjectEntries: "/X 5 0 R",
			Objects: []string{filesample.FormatStream("", "/X Do /X Do")}}.Build()},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			assert.Contains(t, readContent(t, test.name, test.content).UnsearchableParts, test.expected)
		})
	}
}

func TestCutsLongTextBetweenWords(t *testing.T) {
	result := readContent(t, "a", bytes.Repeat([]byte("transfer "), maxTextBytes/8))
	assert.Equal(t, []string{"a: too large"}, result.UnsearchableParts)
	assert.Len(t, result.Texts[0].Text, maxTextBytes/9*9-1)
}

var errNoMemory = errors.New("no memory")

// failingAccount refuses one call, and grants those after it.
type failingAccount struct{ remainingCallCount, byteCount int }

func (a *failingAccount) Reserve(byteCount int) error {
	if a.remainingCallCount--; a.remainingCallCount == -1 {
		return errNoMemory
	}
	a.byteCount += byteCount
	return nil
}

// expiringContext is cancelled from one call of Err on.
type expiringContext struct {
	context.Context
	remainingCallCount int
}

func (c *expiringContext) Err() error {
	if c.remainingCallCount--; c.remainingCallCount < 0 {
		return context.DeadlineExceeded
	}
	return nil
}

func TestPressureAtAnyPointFailsAndNeverChangesTheResult(t *testing.T) {
	for _, extension := range filesample.Extensions {
		file := File{Name: "a", Content: filesample.Build(extension, sentence)}
		expected := readContent(t, file.Name, file.Content)
		for callCount := 0; ; callCount++ {
			extractor := New(&failingAccount{remainingCallCount: callCount})
			memoryResult, memoryErr := extractor.ReadFile(t.Context(), file)
			require.Zero(t, extractor.Memory.usedBytes)
			timeResult, timeErr := New(nil).ReadFile(&expiringContext{t.Context(), callCount}, file)
			if !errors.Is(memoryErr, errNoMemory) {
				require.Equal(t, expected, memoryResult, "%s, call %d: %v", extension, callCount, memoryErr)
			}
			if !errors.Is(timeErr, context.DeadlineExceeded) {
				require.Equal(t, expected, timeResult, "%s, call %d: %v", extension, callCount, timeErr)
			}
			if memoryErr == nil && timeErr == nil {
				require.Positive(t, callCount)
				break
			}
		}
	}
}

func TestChargesThePeakOfManyFiles(t *testing.T) {
	account := &failingAccount{remainingCallCount: -1}
	extractor, file := New(account), File{Content: filesample.Build("zip", sentence)}
	var byteCounts [2]int
	for index := range byteCounts {
		_, err := extractor.ReadFile(t.Context(), file)
		require.NoError(t, err)
		byteCounts[index] = account.byteCount
	}
	assert.Positive(t, byteCounts[0])
	assert.Equal(t, byteCounts[0], byteCounts[1])
}

func FuzzReadFile(f *testing.F) {
	entries, err := os.ReadDir("testdata")
	require.NoError(f, err)
	for _, entry := range entries {
		f.Add(loadTestdata(f, entry.Name()))
	}
	for _, extension := range filesample.Extensions {
		f.Add(filesample.Build(extension, sentence))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		first := readContent(t, "a", content)
		require.Equal(t, first, readContent(t, "a", content))
	})
}

// FuzzContent reaches the parsers behind compression and checksums.
func FuzzContent(f *testing.F) {
	f.Add(`BT /F 9 Tf [(a\051-) 9 <62>] TJ 1 0 0 1 5 5 Tm (\250u) ' /G 1 Tf /S <</ActualText (x)>> BDC <0001> Tj EMC ET BI ID x EI`)
	f.Add("1 begincodespacerange <00> <ff> endcodespacerange 1 beginbfrange <01> <02> [<05d0> <0031>] endbfrange /G 1 Tf <010201> Tj")
	f.Add(`<si><t>a_x0041_</t></si><cellXfs><xf numFmtId="14"/></cellXfs><row><c t="s"><v>0</v></c><c s="0"><v>1e3</v></c></row>`)
	f.Fuzz(func(t *testing.T, content string) {
		file := filesample.PDF{Content: content, FontEntries: "/G << /DescendantFonts [<< >>] /Encoding 4 0 R /ToUnicode 4 0 R >>"}
		// A panic would show as damage, which only a missing XObject may cause here.
		if result := readContent(t, "a", file.Build()); !strings.Contains(content, "Do") {
			require.NotContains(t, result.UnsearchableParts, "a: damaged")
		}
		readContent(t, "a", filesample.BuildOffice("xl/sharedStrings.xml", content, "xl/styles.xml", content, "xl/worksheets/a.xml", content))
	})
}

func BenchmarkReadFile(b *testing.B) {
	for _, extension := range filesample.Extensions {
		for _, lineCount := range []int{10, 100_000} {
			b.Run(fmt.Sprintf("%s/lines=%d", extension, lineCount), func(b *testing.B) {
				text := strings.Repeat(sentence+"\n", lineCount)
				content := filesample.Build(extension, text)
				b.SetBytes(int64(len(text)))
				for b.Loop() {
					require.Empty(b, readContent(b, "a."+extension, content).UnsearchableParts)
				}
			})
		}
	}
}

func TestEscapedPassagesDoNotCountAsFiles(t *testing.T) {
	message := "From dana@north.example Fri Mar  1 08:00:00 2024\nSubject: fee\n\n" + strings.Repeat("R&amp;D\na\nb\nc\n", 100) + "\n"
	result := readContent(t, "a.mbox", []byte(strings.Repeat(message, maxFileCount/100+1)))
	assert.Empty(t, result.UnsearchableParts)
}
