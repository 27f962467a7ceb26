package audit

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestLineThatAnotherProcessIsWritingIsNotTerminated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "audit.jsonl")
		log, err := Open(path)
		require.NoError(t, err)
		defer log.Close()
		_, err = log.file.WriteString(`{"other":`)
		require.NoError(t, err)
		result := make(chan error, 1)
		go func() { result <- log.Write(new(Event)) }()
		synctest.Wait()
		_, err = log.file.WriteString("1}\n")
		require.NoError(t, err)
		require.NoError(t, <-result)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Regexp(t, `^\{"other":1\}\n\{.*\}\n$`, string(content))
	})
}
