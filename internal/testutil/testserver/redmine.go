//go:build connectors

package testserver

import (
	_ "embed"
	"encoding/json"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// RedmineAPIKey is the key of the account that can read the issues of StartRedmine.
const RedmineAPIKey = "0123456789abcdef0123456789abcdef01234567"

//go:embed redmine.rb
var redmineScript string

// StartRedmine starts Redmine on SQLite, with one issue for each document in the private project "records".
func StartRedmine(t testing.TB, documents []conformance.Document) *Instance {
	t.Helper()
	instance := NewInstance(t, "redmine")
	// Debian's Redmine finds its instances through links to system directories, which the copy replaces.
	instance.RunProgram("/bin/cp", "-r", FindInstalledPath(t, "/usr/share/redmine"), "redmine")
	instance.RunProgram("/bin/rm", "redmine/instances", "redmine/config/database.yml", "redmine/Gemfile.lock")
	instance.MakeDirectory("redmine/instances/default/log")
	instance.WriteFile("redmine/instances/default/config/secret_key.txt", RedmineAPIKey)
	database := "production: {adapter: sqlite3, database: " + instance.Directory + "/redmine.db, pool: 64}"
	instance.WriteFile("redmine/instances/default/config/database.yml", database)
	instance.WriteFile("redmine/config/database.yml", database)

	encodedDocuments, err := json.Marshal(documents)
	require.NoError(t, err)
	instance.WriteFile("documents.json", string(encodedDocuments))
	instance.StartServer(instance.NewHTTPProbe("/login"), FindInstalledPath(t, "/usr/bin/ruby"),
		instance.WriteFile("start.rb", redmineScript), strconv.Itoa(instance.Port), RedmineAPIKey)
	return instance
}
