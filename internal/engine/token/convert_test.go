package token

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

const sampleDirectory = "../../../e2e/testdata"

var sampleKeyPattern, sampleTokenPattern = regexp.MustCompile(`(?m)^token_key: (.*)$`), regexp.MustCompile(`(?m)^ +token: (.*)$`)

// loadSamples returns every stride-th token in the files of sampleDirectory that match pattern.
func loadSamples(t testing.TB, pattern string, stride int) (samples []envelope) {
	paths, err := filepath.Glob(filepath.Join(sampleDirectory, pattern))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		keys, err := ParseKeyRing(sampleKeyPattern.FindSubmatch(text)[1])
		require.NoError(t, err)
		for matches := sampleTokenPattern.FindAllSubmatch(text, -1); len(matches) > 0; matches = matches[min(stride,
			len(matches)):] {
			sealed, err := keys.decrypt(strings.Split(string(matches[0][1]), checkpointSeparator)[0])
			require.NoError(t, err)
			samples = append(samples, sealed)
		}
	}
	return samples
}

// requireRoundTrip requires that payload, the current format of opened, has the same plan and the same positions.
func requireRoundTrip(t *testing.T, opened *Token, payload Payload) {
	decoded, err := DecodePayload(payload, opened.directory)
	require.NoError(t, err)
	for index, expected := range opened.State.Sources {
		planned, actual := decoded.Plan.Sources[index], decoded.State.Sources[index]
		planned.Name, planned.CanExpire = opened.Plan.Sources[index].Name, opened.Plan.Sources[index].CanExpire // A token may hash the names.
		require.Equal(t, opened.Plan.Sources[index], planned)
		require.Equal(t, expected.HasRemainingRows(), actual.HasRemainingRows())
		if !decoded.State.HasFrontier {
			require.Equal(t, expected.Continuation.Shorten(iterator.DetailMinimal),
				actual.Continuation.Shorten(iterator.DetailMinimal))
		}
	}
}

func TestConvertedSamplesFitTheCurrentFormat(t *testing.T) {
	directory, err := NewDirectory(nil)
	require.NoError(t, err)
	hasVersion := map[byte]bool{}
	for _, sealed := range append(loadSamples(t, "releases/*/*.yaml", 7), loadSamples(t, "changes/*.yaml", 1)...) {
		if sealed.version >= minNativeVersion {
			continue
		}
		opened, err := convert(sealed, directory)
		require.NoError(t, err)
		payload, err := opened.Encode(opened.State)
		require.NoError(t, err)
		requireRoundTrip(t, opened, payload)
		hasVersion[sealed.version] = true
	}
	assert.Equal(t, map[byte]bool{1: true, 2: true, 3: true, 4: true}, hasVersion)
}

func FuzzConvert(f *testing.F) {
	for _, sealed := range loadSamples(f, "releases/*/kinds*.yaml", 97) {
		f.Add(sealed.version, sealed.payload)
	}
	directory, err := NewDirectory(nil)
	require.NoError(f, err)
	f.Fuzz(func(t *testing.T, version byte, payload []byte) {
		opened, err := convert(envelope{version: version, payload: payload}, directory)
		if err != nil {
			require.ErrorIs(t, err, errMalformed)
			return
		}
		for index := range opened.State.Sources {
			contract := iterator.Contract{Method: opened.Plan.Sources[index].Method, Window: 10}
			contract.Capabilities.MaxPageSize = 10
			_, _ = iterator.New(&contract, opened.State.Sources[index].GetStart()) // It must not panic.
		}
		if _, err := opened.Encode(opened.State); err != nil {
			require.ErrorIs(t, err, ErrTooLarge)
		}
	})
}
