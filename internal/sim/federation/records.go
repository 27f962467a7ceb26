package federation

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/sim/recordfile"
)

const (
	// defaultMaxRowBytes is the engine's default max_row_bytes.
	defaultMaxRowBytes = 1 << 20
	// maxNameLength leaves room, within the engine's limit of 64, for a suffix that makes a name unique.
	maxNameLength = 56
)

var invalidNameCharacters = regexp.MustCompile(`^[^A-Za-z0-9]+|[^A-Za-z0-9._-]+`)

// BuildRecordsSpec returns a spec with one source for the file at recordsPath, or for each .jsonl or .ndjson file in
// that directory. It validates every file, and infers one type for each field from the values in all of them.
func BuildRecordsSpec(recordsPath string) (*Spec, error) {
	paths, err := listRecordFiles(recordsPath)
	if err != nil {
		return nil, err
	}
	spec := &Spec{}
	types := recordfile.FieldTypes{}
	fieldNames := make([][]string, len(paths))
	usedNames := map[string]bool{}
	for index, path := range paths {
		rows, err := recordfile.Read(path)
		if err != nil {
			return nil, err
		}
		fieldNames[index] = types.AddRows(rows)
		maxRowBytes := defaultMaxRowBytes
		for rowIndex := range rows {
			maxRowBytes = max(maxRowBytes, len(rows[rowIndex].JSON))
		}
		name := buildSourceName(path, usedNames)
		usedNames[strings.ToLower(name)] = true
		engineSettings := map[string]any{"max_row_bytes": maxRowBytes, "count": true}
		if slices.ContainsFunc(rows, func(row recordfile.Row) bool { return !row.HasTime }) {
			engineSettings["null_keys"] = "first"
		}
		spec.Sources = append(spec.Sources, Settings{"name": name, "records_file": path, "engine": engineSettings})
	}
	for index, names := range fieldNames {
		pushdownByField := map[string]string{}
		for _, name := range names {
			if types.HasMarkup(name) { // Only the engine reads markup.
				pushdownByField[name] = PushdownNone
			}
		}
		spec.Sources[index]["fields"] = types.InferTypes(names)
		if len(pushdownByField) > 0 {
			spec.Sources[index]["field_pushdown"] = pushdownByField
		}
	}
	return spec, nil
}

func listRecordFiles(path string) ([]string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		return []string{path}, nil
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	var paths []string
	for _, entry := range entries {
		extension := strings.ToLower(filepath.Ext(entry.Name()))
		if (extension == ".jsonl" || extension == ".ndjson") && !entry.IsDir() && !strings.HasPrefix(entry.Name(), ".") {
			paths = append(paths, filepath.Join(path, entry.Name()))
		}
	}
	if len(paths) == 0 {
		return nil, fmt.Errorf("directory %s has no .jsonl or .ndjson file", path)
	}
	return paths, nil
}

// buildSourceName derives a valid, unused source name from the name of a file.
func buildSourceName(path string, usedNames map[string]bool) string {
	stem := strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	stem = strings.Trim(invalidNameCharacters.ReplaceAllString(stem, "-"), "-")
	stem = stem[:min(len(stem), maxNameLength)]
	if stem == "" {
		stem = "records"
	}
	name := stem
	for suffix := 2; usedNames[strings.ToLower(name)]; suffix++ {
		name = fmt.Sprintf("%s-%d", stem, suffix)
	}
	return name
}
