package federation

import (
	"fmt"
	"maps"
	"net"
	"strings"

	"go.yaml.in/yaml/v3"
)

// TokenKeyFileName is the token_key_file of a generated configuration.
const TokenKeyFileName = "token.keys"

// BuildEngineConfig returns the engine's configuration file, given the HOST:PORT of each source in order.
func (f *Federation) BuildEngineConfig(addresses []string) ([]byte, error) {
	if len(addresses) != len(f.Sources) {
		return nil, fmt.Errorf("address count %d differs from source count %d", len(addresses), len(f.Sources))
	}
	if err := CheckAddresses(addresses); err != nil {
		return nil, err
	}
	sources := make([]map[string]any, len(f.Sources))
	for index := range f.Sources {
		sources[index] = f.Sources[index].BuildEngineEntry(addresses[index])
	}
	config := map[string]any{
		"listen":         "127.0.0.1:8080",
		"token_key_file": TokenKeyFileName,
		"auth":           map[string]string{"mode": "none"},
		"sources":        sources,
	}
	maps.Copy(config, f.Engine)
	return yaml.Marshal(config)
}

// CheckAddresses reports the first address that is not a HOST:PORT.
func CheckAddresses(addresses []string) error {
	for _, address := range addresses {
		if _, port, err := net.SplitHostPort(address); err != nil || strings.Contains(port, "/") {
			return fmt.Errorf("address %q is not HOST:PORT", address)
		}
	}
	return nil
}

// BuildEngineEntry returns the entry of the source in the engine's configuration, given its HOST:PORT.
func (s *Source) BuildEngineEntry(address string) map[string]any {
	entry := map[string]any{
		"name":            s.Name,
		"type":            "native",
		"url":             "http://" + address,
		"http2":           s.HTTP2,
		"max_page_size":   s.MaxPageSize,
		"fixed_page_size": s.FixedPageSize,
		"sortable":        s.Sortable,
		"fields":          s.ListFields(),
	}
	if s.CursorStyle == CursorOffset {
		entry["cursor_type"] = "offset"
	} else {
		entry["max_cursor_bytes"] = s.CursorBytes
	}
	if ordering := s.formatOrdering(); ordering != "" {
		entry["ordered_by"] = ordering
	}
	if s.OrderedByID && s.Dataset.IDBytes > 0 {
		entry["max_id_bytes"] = s.Dataset.IDBytes
	}
	if s.Sortable || s.OrderedByTime {
		entry["null_keys"] = "none"
		if s.Dataset.MissingTimeFraction > 0 {
			entry["null_keys"] = "first"
		}
	}
	maps.Copy(entry, s.Engine)
	maps.DeleteFunc(entry, func(_ string, value any) bool { return value == nil })
	return entry
}
