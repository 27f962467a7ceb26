package source

import (
	"cmp"
	"net/url"
	"strings"

	"github.com/zeebo/xxh3"
)

// Capabilities.GatewaySettings is a URL query of hashes. Its first part is what release 0.7.0 prints, which catalogs store: nothing, or
// GatewayEarlierStreamKey and a key for each field. The keys of its second part start with GatewayCommonKey, and make it complete.
const (
	// GatewayEarlierStreamKey covers every setting of a time order without a filter.
	GatewayEarlierStreamKey = "*"
	// GatewayCommonKey covers the settings of every stream. Followed by the name of a field, it overrides the key of the first part.
	GatewayCommonKey = "~"
	// GatewayTimeOrdersKey covers SettingHashes.TimeOrders.
	GatewayTimeOrdersKey = "~~time"
	// GatewayFormatKey is present if the keys of the source depend on its StreamFormat too.
	GatewayFormatKey = "~~format"
)

// GatewayHashes is a value of Capabilities.GatewaySettings.
type GatewayHashes string

// GetHash returns the value of key, or "".
func (h GatewayHashes) GetHash(key string) string {
	key = url.QueryEscape(key)
	for element := range strings.SplitSeq(string(h), "&") {
		if name, hash, _ := strings.Cut(element, "="); name == key {
			return hash
		}
	}
	return ""
}

// GetFieldHash returns the hash of the settings that decide the matches in the field with this name, or "" if it has none.
func (h GatewayHashes) GetFieldHash(name string) string {
	return cmp.Or(h.GetHash(GatewayCommonKey+name), h.GetHash(name))
}

// IsComplete reports whether h has its second part.
func (h GatewayHashes) IsComplete() bool { return h.GetHash(GatewayCommonKey) != "" }

// GetEarlierPart returns the first part of h.
func (h GatewayHashes) GetEarlierPart() GatewayHashes {
	earlier, _, _ := strings.Cut("&"+string(h), "&"+GatewayCommonKey)
	return GatewayHashes(strings.TrimPrefix(earlier, "&"))
}

// AddHash returns h with hash as the value of key, unless hash is empty.
func (h GatewayHashes) AddHash(key, hash string) GatewayHashes {
	if hash == "" {
		return h
	}
	return GatewayHashes(strings.TrimPrefix(string(h)+"&"+url.QueryEscape(key)+"="+hash, "&"))
}

// HashStream returns the hash of the settings on which a stream depends that has order and ordering, and filters fieldNames. h must be complete.
func (h GatewayHashes) HashStream(order Order, ordering Ordering, fieldNames []string) uint64 {
	hash := xxh3.HashString(h.GetHash(GatewayCommonKey))
	if order != OrderSource {
		hash, ordering.Field = xxh3.HashStringSeed(h.GetHash(GatewayTimeOrdersKey), hash), TimeField
	}
	if ordering.Field != "" {
		hash = xxh3.HashStringSeed(h.GetFieldHash(ordering.Field), hash)
	}
	for _, name := range fieldNames {
		hash = xxh3.HashStringSeed(h.GetFieldHash(name), hash)
	}
	return hash
}

// KeyNeedsStreamFormat reports whether a position that is only a key still depends on the StreamFormat. The order of ids does not
// concern it, and GatewaySettings stands for the format of a gateway.
func (c *Capabilities) KeyNeedsStreamFormat() bool {
	return c.MayOmitStreamFormat || c.ReportsStreamFormat && c.AppliesWholeFilter &&
		(c.GatewaySettings == "" || GatewayHashes(c.GatewaySettings).GetHash(GatewayFormatKey) != "")
}
