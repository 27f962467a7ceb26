package postgres

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestFilesOfTheDSNAreRelativeToTheConfigurationAndReloaded(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "o'neil & co")
	require.NoError(t, os.Mkdir(directory, 0o700))
	passwordPath, configPath := filepath.Join(directory, "my passwords"), filepath.Join(directory, "gateway.yaml")
	require.NoError(t, os.WriteFile(passwordPath, []byte("*:*:*:reader:secret"), 0o600))
	for _, dsn := range []string{
		"postgres://reader@/cases?host=/run&passfile=my%20passwords&sslrootcert=/etc/roots.pem",
		`host=/run user=reader application_name='a sslkey=b' passfile = 'my passwords' sslrootcert=/etc/roots.pem`,
		`host=/run user=reader passfile=my\ passwords sslrootcert='/etc/roots.pem'`,
	} {
		text := "sources:\n  - name: a\n    type: postgres\n    table: t\n    id_column: id\n    dsn: " + dsn
		require.NoError(t, os.WriteFile(configPath, []byte(text), 0o600))
		settings, err := config.LoadGateway(configPath)
		require.NoError(t, err)
		opened, err := Open(&settings.Sources[0], source.Environment{FleetSize: 1, Timeout: time.Second})
		require.NoError(t, err)
		require.NoError(t, opened.Close())
		assert.ElementsMatch(t, []string{passwordPath, "/etc/roots.pem"}, settings.Sources[0].ListResolvedPaths(), dsn)
		parsed, err := parseDSN(resolveFiles(dsn, &settings.Sources[0]))
		require.NoError(t, err)
		assert.Equal(t, "secret", parsed.Password, dsn)
	}
}
