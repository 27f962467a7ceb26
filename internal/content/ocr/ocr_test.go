package ocr

import (
	"bytes"
	"context"
	"image"
	"image/png"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/source"
)

func writeScript(t *testing.T, script string) *program {
	path := filepath.Join(t.TempDir(), "program")
	require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"+script), 0o755))
	info, err := os.Stat(path)
	require.NoError(t, err)
	return &program{path: path, infoByPath: map[string]os.FileInfo{path: info}}
}

func TestAProgramWritesNoFileAndSeesNoSecret(t *testing.T) {
	t.Setenv("SOURCE_PASSWORD", "secret")
	target := filepath.Join(t.TempDir(), "copy")
	output, _, err := writeScript(t, `echo "[$SOURCE_PASSWORD]"; cat > "$1"`).run(t.Context(), []byte("row"), 100, target)
	require.NoError(t, err)
	assert.Equal(t, "[]\n", string(output))
	written, err := os.ReadFile(target)
	require.NoError(t, err)
	assert.Empty(t, written)
}

func TestOnlyAFailureOfTheInputIsNoError(t *testing.T) {
	for script, isError := range map[string]bool{"exit 1": false, "kill -SEGV $$": false, "exec yes": false, "kill -KILL $$": true, "exit 127": true} {
		_, isComplete, err := writeScript(t, script).run(t.Context(), nil, 100)
		assert.False(t, isComplete, script)
		assert.Equal(t, isError, err != nil, "%s: %v", script, err)
	}
	replaced := writeScript(t, "")
	require.NoError(t, os.Chtimes(replaced.path, time.Time{}, time.Unix(1, 0)))
	_, _, err := replaced.run(t.Context(), nil, 100)
	require.ErrorAs(t, err, new(*source.Error))

	ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
	defer cancel()
	_, _, err = writeScript(t, "exec sleep 600").run(ctx, nil, 100)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}

func TestNamesAMissingProgramOrLanguage(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("PATH", directory)
	_, err := newRecognizer([]string{"eng"})
	require.ErrorContains(t, err, "tesseract is not on PATH")
	require.NoError(t, os.Symlink(writeScript(t, "echo tesseract 9; echo eng").path, filepath.Join(directory, "tesseract")))
	_, err = newRecognizer([]string{"eng", "german"})
	require.EqualError(t, err, `tesseract has no language "german"; it has: eng`)
	recognizer, err := newRecognizer([]string{"eng"})
	require.NoError(t, err)
	assert.False(t, recognizer.CanRenderPDF())
	assert.Equal(t, "tesseract 9, eng unknown", recognizer.GetVersion())
}

// openScriptedRecognizer returns a Recognizer with the models eng and deu in dataDirectory, whose tesseract runs script for each image.
func openScriptedRecognizer(t *testing.T, script string) (_ *Recognizer, dataDirectory string) {
	dataDirectory = t.TempDir()
	for _, language := range []string{"eng", "deu"} {
		require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, language+".traineddata"), []byte(language), 0o600))
	}
	tesseract := writeScript(t, `case $1 in --*) echo 'Languages in "`+dataDirectory+`":'; echo eng deu; exit;; esac; cd "`+dataDirectory+`"; `+script)
	require.NoError(t, os.Symlink(tesseract.path, filepath.Join(dataDirectory, "tesseract")))
	t.Setenv("PATH", dataDirectory+":"+os.Getenv("PATH"))
	recognizer, err := newRecognizer([]string{"eng", "deu"})
	require.NoError(t, err)
	return recognizer, dataDirectory
}

// Tesseract succeeds as long as one of its languages loads.
func TestChangedModelFailsTheRecognition(t *testing.T) {
	for name, changeModel := range map[string]func(path string) error{
		"removed":    os.Remove,
		"replaced":   func(path string) error { return os.WriteFile(path, []byte("another model"), 0o600) },
		"unreadable": func(path string) error { return os.Chmod(path, 0) },
	} {
		recognizer, dataDirectory := openScriptedRecognizer(t, "exit 0")
		_, err := recognizer.RecognizeImage(t.Context(), nil)
		require.NoError(t, err)
		require.NoError(t, changeModel(filepath.Join(dataDirectory, "deu.traineddata")))
		_, err = recognizer.RecognizeImage(t.Context(), nil)
		require.ErrorContains(t, err, "deu.traineddata was replaced or removed", name)
	}
	recognizer, _ := openScriptedRecognizer(t, "rm deu.traineddata")
	_, err := recognizer.RecognizeImage(t.Context(), nil)
	require.ErrorAs(t, err, new(*source.Error), "the model was removed during the run")
}

func TestFailureOnEveryImageIsNoFaultOfTheInput(t *testing.T) {
	for script, isError := range map[string]bool{"exit 1": true, "kill -ILL $$": true, `read -r line; [ "$line" != damaged ]`: false} {
		recognizer, _ := openScriptedRecognizer(t, script)
		text, err := recognizer.RecognizeImage(t.Context(), []byte("damaged\n"))
		assert.False(t, text.IsLegible, script)
		assert.Equal(t, isError, err != nil, "%s: %v", script, err)
	}
}

func TestCountsOnlyThePagesOfImages(t *testing.T) {
	encodePNG := func(width, height int) string {
		var encoded bytes.Buffer
		require.NoError(t, png.Encode(&encoded, image.NewGray(image.Rect(0, 0, width, height))))
		return encoded.String()
	}
	directory := "\x01\x00" + string(make([]byte, 12))
	for content, expected := range map[string]int{
		encodePNG(100, 20): 1, encodePNG(100, 1): 0, "/etc/passwd\n/etc/hosts\n": 0, "GIF89a\xff\xff\xff\xff\x00\x00\x00": 0, "II*\x00": 0,
		"II*\x00\x08\x00\x00\x00" + directory + "\x1a\x00\x00\x00" + directory + "\x00\x00\x00\x00": 2,
		"II*\x00\x08\x00\x00\x00" + directory + "\x08\x00\x00\x00":                                  MaxPageCount + 1,
	} {
		assert.Equal(t, expected, CountPages([]byte(content)), "%.20q", content)
	}
}

func TestParsesWordsLinesAndConfidences(t *testing.T) {
	const page, line, word = "1\t\n", "4\t\n", "5\t1\t1\t1\t1\t1\t0\t0\t9\t9\t"
	table := page + line + word + "90\ta\n" + word + "70\tkick-\n" + line + word + "95\t \n" + word + "50\tback\n"
	expected := reading.Text{Value: "a kick-\nback", Alternatives: []reading.Alternative{{Start: 6, End: 8}}}
	assert.Equal(t, Text{Text: expected, IsLegible: true}, parseTable(table))
	for _, illegible := range []string{"", page, table + page, table + page + word + "30\tsqiggle\n"} {
		assert.False(t, parseTable(illegible).IsLegible, illegible)
	}
}

func FuzzImageAndTable(f *testing.F) {
	f.Add("MM\x00*\x00\x00\x00\x08\x00\x01aaaaaaaaaaaa\x00\x00\x00\x08")
	f.Add("1\n5\t\t\t\t\t\t\t\t\t\t9\t-\n4\n5\t\t\t\t\t\t\t\t\t\t9\ta")
	f.Fuzz(func(t *testing.T, content string) {
		require.LessOrEqual(t, CountPages([]byte(content)), MaxPageCount+1)
		text := parseTable(content)
		for _, alternative := range text.Alternatives {
			require.Equal(t, "-\n", text.Value[alternative.Start:alternative.End])
		}
	})
}

type progressMonitor struct {
	source.Monitor
	progressCount int
}

func (m *progressMonitor) RecordProgress() { m.progressCount++ }

// The scheduler would otherwise report a long scan as a timeout of its source.
func TestEachPageRecordsProgress(t *testing.T) {
	recognizer := &Recognizer{tesseract: writeScript(t, "cat > /dev/null"), renderer: writeScript(t, "cat > /dev/null; echo P5")}
	monitor := new(progressMonitor)
	ctx := source.WithMonitor(t.Context(), monitor)
	_, err := recognizer.RecognizeImage(ctx, nil)
	require.NoError(t, err)
	_, err = recognizer.RecognizePage(ctx, nil, 1)
	require.NoError(t, err)
	assert.Equal(t, 2, monitor.progressCount)
}
