package native

import (
	"cmp"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	// defaultMaxPageSize is one that most sources serve. Asking for fewer rows than a source allows is always safe.
	defaultMaxPageSize    = 100
	defaultMaxCursorBytes = 24
	defaultMaxIDBytes     = 8
	maxIDBytesLimit       = 1024

	// The default pool sizes are those of the whole fleet, divided among the nodes within these bounds.
	fleetWarmConnections   = 512
	minNodeWarmConnections = 4
	maxNodeWarmConnections = 12
	fleetMaxConnections    = 8192
	minNodeMaxConnections  = 64
)

// The values of compression.
const (
	compressionAuto   = "auto"
	compressionAlways = "always"
	compressionOff    = "off"
)

var cursorTypeByName = map[string]source.CursorType{
	"opaque": source.CursorOpaque,
	"offset": source.CursorOffset,
	"keyset": source.CursorKeyset,
}

// options holds the keys of a native source beyond those that all sources share.
type options struct {
	httpsource.Options `yaml:",inline"`

	URL           string `yaml:"url"`
	HTTP2         bool   `yaml:"http2"`
	FixedPageSize bool   `yaml:"fixed_page_size"`
	CursorType    string `yaml:"cursor_type"`
	OrderedBy     string `yaml:"ordered_by"`
	MaxIDBytes    int    `yaml:"max_id_bytes"`
	Compression   string `yaml:"compression"`
	// Keyed declares, for a gateway, that it reads its source by key and so checks its own cursors.
	Keyed bool `yaml:"keyed"`
	// ReplicaURLs lists the URLs of the source at the other replicas of a gateway.
	ReplicaURLs []string `yaml:"replica_urls"`
	// Upstream describes the source behind a gateway.
	Upstream *GatewayDescription `yaml:"upstream"`
	// Count declares POST /count, which gives the web page its hit counts. It is off because the endpoint is
	// optional; turn it on if the source has it.
	Count bool `yaml:"count"`
	// Projection declares the request members "fields" and "ids". A scan then moves only the fields that its filter
	// reads, but pays a second round trip for the matches, so it is off. Turn it on where bandwidth, loss or slow
	// start bounds a scan. See journal/decisions/source-transport.md.
	Projection      bool `yaml:"projection"`
	WarmConnections int  `yaml:"warm_connections"`
	MaxConnections  int  `yaml:"max_connections"`

	ordering source.Ordering
	// isWarmCountFixed is true if warm_connections differs from its default.
	isWarmCountFixed bool
}

// decodeOptions takes the defaults of cursor_type, count and compression from typeDefaults.
func decodeOptions(settings *config.Source, fleetSize int, typeDefaults options) (*options, error) {
	o := &options{
		CursorType:      typeDefaults.CursorType,
		Count:           typeDefaults.Count,
		MaxIDBytes:      defaultMaxIDBytes,
		Compression:     typeDefaults.Compression,
		WarmConnections: min(max(fleetWarmConnections/fleetSize, minNodeWarmConnections), maxNodeWarmConnections),
		MaxConnections:  max(fleetMaxConnections/fleetSize, minNodeMaxConnections),
	}
	if limit := settings.Limits.MaxConcurrency; limit > 0 {
		o.MaxConnections = max(limit/fleetSize, 1)
	}
	defaultWarmCount := o.WarmConnections
	if err := settings.DecodeOptions(o); err != nil {
		return nil, err
	}
	o.isWarmCountFixed = o.WarmConnections != defaultWarmCount
	return o, o.validate(settings)
}

func (o *options) validate(settings *config.Source) error {
	var err error
	o.ordering, err = source.ParseOrdering(o.OrderedBy, settings.Fields)
	if err != nil {
		return settings.Errorf("ordered_by", "%v", err)
	}
	_, isKnownCursorType := cursorTypeByName[o.CursorType]
	switch {
	case !isKnownCursorType:
		return settings.Errorf("cursor_type", "expected opaque, offset or keyset, got %q", o.CursorType)
	case o.MaxIDBytes < 1 || o.MaxIDBytes > maxIDBytesLimit:
		return settings.Errorf("max_id_bytes", "expected 1 to %d, got %d", maxIDBytesLimit, o.MaxIDBytes)
	case o.Compression != compressionAuto && o.Compression != compressionAlways && o.Compression != compressionOff:
		return settings.Errorf("compression", "expected auto, always or off, got %q", o.Compression)
	case o.WarmConnections < 0:
		return settings.Errorf("warm_connections", "expected 0 or more, got %d", o.WarmConnections)
	case o.MaxConnections < 1:
		return settings.Errorf("max_connections", "expected 1 or more, got %d", o.MaxConnections)
	case o.FixedPageSize && settings.MaxPageSize == 0:
		return settings.Errorf("fixed_page_size", "requires max_page_size")
	}
	return nil
}

func (o *options) buildCapabilities(settings *config.Source) source.Capabilities {
	maxCursorBytes := cmp.Or(settings.MaxCursorBytes, defaultMaxCursorBytes)
	nullKeys := source.NullKeysUndeclared
	if field, _ := settings.Fields.Find(source.TimeField); field.Pushdown == query.PushdownExact {
		nullKeys = source.NullKeysImplied
	}
	return source.Capabilities{
		NullKeys:           cmp.Or(source.NullKeys(settings.NullKeys), nullKeys),
		Schema:             settings.Fields,
		Sortable:           settings.Sortable,
		MaxPageSize:        cmp.Or(settings.MaxPageSize, defaultMaxPageSize),
		FixedPageSize:      o.FixedPageSize,
		MaxRowBytes:        settings.MaxRowBytes,
		CursorType:         cursorTypeByName[o.CursorType],
		MaxCursorBytes:     maxCursorBytes,
		MaxTimeCursorBytes: maxCursorBytes,
		OpaqueRowCursors:   cursorTypeByName[o.CursorType] == source.CursorKeyset,
		// A cursor of the protocol keeps its meaning whatever the configuration declares about it.
		CursorFormat:   "native",
		OrderedBy:      o.ordering,
		OrdersTiesByID: true,
		MaxIDBytes:     o.MaxIDBytes,
	}
}
