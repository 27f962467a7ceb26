package catalog

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// fileFormat is the version of the file's layout.
const fileFormat = 1

// change adds a source, replaces its settings or, without any, retires it.
type change struct {
	ID       int           `json:"id"`
	Name     string        `json:"name"`
	Settings *plan.Profile `json:"settings"`
}

type storedCatalog struct {
	Format    int `json:"format"`
	Revisions []struct {
		Digest  string          `json:"digest"`
		Changes json.RawMessage `json:"changes"`
	} `json:"revisions"`
}

// GetPath returns the path of the catalog of the configuration file at configPath.
func GetPath(configPath string) string {
	return strings.TrimSuffix(configPath, filepath.Ext(configPath)) + ".catalog.json"
}

// Load reads the catalog at path. It returns nil if there is no such file.
func Load(path string) (*Catalog, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("read source catalog: %w", err)
	}
	parsed, err := Parse(text)
	if err != nil {
		return nil, fmt.Errorf("source catalog %s: %w; restore it from another node or a backup, "+
			"since a new one does not open the bookmarks of large searches", path, err)
	}
	return parsed, nil
}

// Parse is the inverse of Catalog.Format. White space and a byte order mark are ignored.
func Parse(text []byte) (*Catalog, error) {
	var stored storedCatalog
	if err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &stored); err != nil {
		return nil, fmt.Errorf("it is damaged: %w", err)
	}
	if stored.Format > fileFormat {
		return nil, fmt.Errorf("it has format %d, and this release reads up to %d", stored.Format, fileFormat)
	}
	if stored.Format != fileFormat || len(stored.Revisions) == 0 {
		return nil, errors.New("it is damaged: it lacks the format or the revisions")
	}
	parsed := &Catalog{entryByName: map[string]entry{}}
	for index, each := range stored.Revisions {
		var changes []change
		var compacted bytes.Buffer
		if err := errors.Join(json.Compact(&compacted, each.Changes), json.Unmarshal(each.Changes, &changes)); err != nil {
			return nil, fmt.Errorf("revision %d is damaged: %w", index+1, err)
		}
		revision := parsed.appendRevision(changes, compacted.Bytes())
		if hex.EncodeToString(revision.digest[:]) != each.Digest {
			return nil, fmt.Errorf("revision %d is damaged: its digest does not match its changes", index+1)
		}
	}
	return parsed, nil
}

// Format returns the content of the file of c, with one line for each change.
func (c *Catalog) Format() []byte {
	text := fmt.Appendf(nil, `{"format":%d,"revisions":[`, fileFormat)
	for _, revision := range c.revisions {
		if revision.Number > 1 {
			text = append(text, ',')
		}
		// Within a JSON string, the quotes of this pattern would be escaped.
		changes := bytes.ReplaceAll(revision.encodedChanges, []byte(`{"id":`), []byte("\n"+`{"id":`))
		text = fmt.Appendf(text, "\n"+`{"digest":"%x","changes":%s}`, revision.digest, changes)
	}
	return append(text, "\n]}\n"...)
}
