package config

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync"

	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/internal/query"
)

// Limits and defaults of a source.
const (
	maxSourcePageSize  = 10_000
	maxCursorBytes     = 64 << 10
	maxRowBytes        = 256 << 20
	defaultMaxRowBytes = 1 << 20
	maxEmptyReplies    = 1_000_000
	maxRate            = 10_000_000
)

var sourceNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Source holds the settings that all source types share. A zero size means the default of the type.
type Source struct {
	Name string `yaml:"name"`
	Type string `yaml:"type"`
	// Fields is sorted by name.
	Fields         query.Schema `yaml:"-"`
	Sortable       bool         `yaml:"sortable"`
	MaxPageSize    int          `yaml:"max_page_size"`
	MaxCursorBytes int          `yaml:"max_cursor_bytes"`
	// MaxRowBytes is always set.
	MaxRowBytes int     `yaml:"-"`
	Limits      Limits  `yaml:"limits"`
	Hedging     Hedging `yaml:"hedging"`
	// LoopGuard is LoopGuardDefault or LoopGuardRunAhead.
	LoopGuard string `yaml:"loop_guard"`
	// NullKeys is "none", "first", "last" or empty. Only the types native and rest have it.
	NullKeys string `yaml:"null_keys"`
	// ReadMode is ReadModeAuto or ReadModeSequential.
	ReadMode string `yaml:"read_mode"`
	// MaxEmptyReplies bounds the consecutive replies without a new row.
	MaxEmptyReplies int `yaml:"max_empty_replies"`
	// Constants maps the name of a keyword field to the value that it has in every row.
	Constants map[string]string `yaml:"constants"`
	// Aliases maps a further name to the field that it stands for.
	Aliases map[string]string `yaml:"aliases"`
	// Participants lists the fields that name people, besides those that do so by their name.
	Participants []string `yaml:"participants"`

	// OCR is the setting of the gateway whose source this is.
	OCR OCR `yaml:"-"`
	// BeforeFileRead, if set, receives each result of ResolvePath before the connector reads that file.
	BeforeFileRead func(path string) `yaml:"-"`

	entry element
	// resolvedPaths is the set of the arguments of ResolvePath.
	resolvedPaths *sync.Map
}

// sourceEntry is the part of a source's YAML mapping that is common to all types.
type sourceEntry struct {
	Source          `yaml:",inline"`
	FieldByName     map[string]fieldEntry `yaml:"fields"`
	MaxRowByteCount ByteSize              `yaml:"max_row_bytes"`
}

type fieldEntry struct {
	Type     string `yaml:"type"`
	Pushdown string `yaml:"pushdown"`
	// Markup is false for a text field that holds no HTML or wiki markup.
	Markup *bool `yaml:"markup"`
}

var commonSourceKeys = slices.Collect(maps.Keys(mapFields(reflect.ValueOf(sourceEntry{}))))

// The values of loop_guard.
const (
	LoopGuardDefault  = "default"
	LoopGuardRunAhead = "run_ahead"
)

// The values of read_mode.
const (
	ReadModeAuto       = "auto"
	ReadModeSequential = "sequential"
)

// Limits bounds the load that the whole fleet puts on one source. Zero means no limit.
type Limits struct {
	MaxConcurrency    int     `yaml:"max_concurrency"`
	RequestsPerSecond float64 `yaml:"requests_per_second"`
}

func (l *Limits) validate(e element) error {
	return cmp.Or(
		checkRange(e.find("max_concurrency"), l.MaxConcurrency, 0, maxRate),
		checkRange(e.find("requests_per_second"), l.RequestsPerSecond, 0, maxRate),
	)
}

// Hedging says when a request may be sent a second time before the first has failed.
type Hedging string

// The values of hedging.
const (
	HedgingOff Hedging = "off"
	// HedgingLate, the default, duplicates a request that is overdue.
	HedgingLate Hedging = "late"
	// HedgingEarly also duplicates a request at once where waiting would delay the page.
	HedgingEarly Hedging = "early"
)

// ParseSource parses one source entry, given as a mapping or as a list of one mapping. Paths are relative to the
// working directory.
func ParseSource(yamlText string) (*Source, error) {
	e, err := parseDocument("source.yaml", []byte(yamlText))
	if err != nil {
		return nil, err
	}
	if e.Kind == yaml.SequenceNode && len(e.Content) == 1 {
		e = e.withNode(e.Content[0])
	}
	return decodeSource(e)
}

func decodeSource(e element) (*Source, error) {
	name := e.find("name")
	if !sourceNamePattern.MatchString(name.Value) || name.isNull() {
		return nil, name.errorf("invalid source name %q; expected 1 to 64 letters, digits, dots, hyphens and "+
			"underscores, starting with a letter or digit", name.Value)
	}
	e.sourceName = name.Value
	e.keyPath = ""
	entry := sourceEntry{
		Source:          Source{Hedging: HedgingLate, LoopGuard: LoopGuardDefault, ReadMode: ReadModeAuto, entry: e, resolvedPaths: new(sync.Map)},
		MaxRowByteCount: defaultMaxRowBytes,
	}
	for key, field := range mapFields(reflect.ValueOf(&entry).Elem()) {
		if err := e.find(key).decode(field); err != nil {
			return nil, err
		}
	}
	s := &entry.Source
	s.Type, s.MaxRowBytes = strings.ToLower(s.Type), int(entry.MaxRowByteCount)
	return s, cmp.Or(
		checkRequired(e.find("type"), s.Type),
		checkRange(e.find("max_page_size"), s.MaxPageSize, 1, maxSourcePageSize),
		checkRange(e.find("max_cursor_bytes"), s.MaxCursorBytes, 1, maxCursorBytes),
		checkRange(e.find("max_row_bytes"), entry.MaxRowByteCount, 1, maxRowBytes),
		checkRange(e.find("max_empty_replies"), s.MaxEmptyReplies, 1, maxEmptyReplies),
		checkChoice(e.find("hedging"), &s.Hedging, string(HedgingOff), string(HedgingLate), string(HedgingEarly)),
		checkChoice(e.find("loop_guard"), &s.LoopGuard, LoopGuardDefault, LoopGuardRunAhead),
		checkChoice(e.find("read_mode"), &s.ReadMode, ReadModeAuto, ReadModeSequential),
		s.checkNullKeys(e.find("null_keys")),
		s.Limits.validate(e.find("limits")),
		s.buildSchema(entry.FieldByName),
	)
}

func (s *Source) checkNullKeys(e element) error {
	switch {
	case s.NullKeys == "":
		return nil
	case s.Type == "gateway":
		return e.errorf("set it in the gateway's own configuration, and print this entry again")
	case s.Type != "native" && s.Type != "rest":
		return e.errorf("only the types native and rest have it; type %s knows where its rows without a time sort", s.Type)
	}
	return checkChoice(e, &s.NullKeys, "none", "first", "last")
}

func (s *Source) buildSchema(fieldByName map[string]fieldEntry) error {
	for _, name := range slices.Sorted(maps.Keys(fieldByName)) {
		entry, e := fieldByName[name], s.entry.find("fields", name)
		fieldType, typeError := query.ParseFieldType(strings.ToLower(entry.Type))
		pushdown, pushdownError := query.ParsePushdown(strings.ToLower(entry.Pushdown))
		if err := cmp.Or(checkRequired(e, name), e.find("type").wrapError(typeError), e.find("pushdown").wrapError(pushdownError)); err != nil {
			return err
		}
		field := query.Field{Name: name, Type: fieldType, Pushdown: pushdown}
		if fieldType == query.Text && (entry.Markup == nil || *entry.Markup) {
			field.Traits = query.TraitMarkup
		} else if entry.Markup != nil && *entry.Markup {
			return e.find("markup").errorf("markup applies only to the type text")
		}
		s.Fields = append(s.Fields, field)
	}
	return nil
}

// DecodeOptions decodes the type-specific keys into target, a pointer to a struct with yaml tags. Fields whose
// keys are absent keep their values. A key that is neither common nor declared by target is an error.
func (s *Source) DecodeOptions(target any) error {
	return s.entry.decodeStruct(reflect.ValueOf(target).Elem(), commonSourceKeys)
}

// Errorf returns an error that names the file, the line, the source and the key. keyPath separates nested keys
// with dots, and is empty for a fault of the whole entry.
func (s *Source) Errorf(keyPath, format string, arguments ...any) error {
	if s.entry.Node == nil {
		return fmt.Errorf("source %q: %s: %s", s.Name, keyPath, fmt.Sprintf(format, arguments...))
	}
	return s.entry.find(strings.FieldsFunc(keyPath, func(r rune) bool { return r == '.' })...).errorf(format, arguments...)
}

// ResolvePath interprets a relative path against the directory of the configuration file. A change to the file
// at the returned path reopens the source at the next reload.
func (s *Source) ResolvePath(path string) string {
	resolved := resolvePath(s.entry.file, path)
	if s.resolvedPaths != nil && resolved != "" {
		s.resolvedPaths.Store(path, nil)
	}
	if s.BeforeFileRead != nil && resolved != "" {
		s.BeforeFileRead(resolved)
	}
	return resolved
}

// ListResolvedPaths returns the results of ResolvePath so far: the files that the connector depends on. Their order
// does not depend on the directory of the configuration file.
func (s *Source) ListResolvedPaths() []string {
	var paths []string
	for path := range s.resolvedPaths.Range {
		paths = append(paths, path.(string))
	}
	slices.Sort(paths)
	for index, path := range paths {
		paths[index] = resolvePath(s.entry.file, path)
	}
	return paths
}

// ComputeDigest hashes the keys and expanded values of the entry. Comments and layout do not affect it.
func (s *Source) ComputeDigest() [sha256.Size]byte {
	hash := sha256.New()
	writeNode(hash, s.entry.Node)
	for _, language := range s.OCR.Languages {
		fmt.Fprintf(hash, "ocr %q;", language)
	}
	return [sha256.Size]byte(hash.Sum(nil))
}

func writeNode(writer io.Writer, node *yaml.Node) {
	fmt.Fprintf(writer, "%s %q %d;", node.Tag, node.Value, len(node.Content))
	for _, child := range node.Content {
		writeNode(writer, child)
	}
}
