package source

import "maps"

// SettingHashes holds hashes of the settings, besides Capabilities.CursorFormat, that decide the order, the keys and the matches of
// a source's streams. They are divided by the streams that depend on them, so that a new field or order voids no position. A hash
// is zero if all its settings have their defaults. Tokens store sums of these values.
type SettingHashes struct {
	// Common applies to every stream, and TimeOrders to those in a time order.
	Common, TimeOrders uint64
	// ValueByField covers where a field's value comes from, and PushdownByField how a predicate on it is sent to the source.
	ValueByField, PushdownByField map[string]uint64
	// LaterByField is the part of ValueByField that a walk of RuleRevisionFormat6 may lack.
	LaterByField map[string]uint64
	// Scope covers the scope_id of a REST entry or, without one, equals AddressScope, which covers its address, account and constant
	// parameters. Format5Scope covers those parts of them that tokens of format 5 pin. No sum includes these hashes, because
	// earlier tokens lack them. CanHaveScope is true for every source of a type with such settings.
	Scope, AddressScope, Format5Scope uint64
	CanHaveScope                      bool
	// Format6Scopes holds Scope and AddressScope without the account, if they cover one.
	Format6Scopes []uint64
}

// ListScopes returns the scope of a new stream, and then the others under which a stored position is valid. h may be nil.
func (h *SettingHashes) ListScopes() []uint64 {
	if h == nil || !h.CanHaveScope {
		return nil
	}
	return append([]uint64{h.Scope, h.AddressScope, h.Format5Scope}, h.Format6Scopes...)
}

// OmitLaterSettings returns h as a release of RuleRevisionFormat6 has computed it. h may be nil.
func (h *SettingHashes) OmitLaterSettings() *SettingHashes {
	if h == nil || len(h.LaterByField) == 0 {
		return h
	}
	earlier := *h
	earlier.ValueByField, earlier.LaterByField = maps.Clone(h.ValueByField), nil
	for name, hash := range h.LaterByField {
		earlier.ValueByField[name] -= hash
	}
	return &earlier
}

// HashStream returns the hash of the settings of a stream in order and ordering, without a filter. h may be nil.
func (h *SettingHashes) HashStream(order Order, ordering Ordering) uint64 {
	switch {
	case h == nil:
		return 0
	case order == OrderSource:
		return h.Common + h.ValueByField[ordering.Field]
	}
	return h.Common + h.TimeOrders + h.ValueByField[TimeField]
}

// HashField returns what a filter on the field with this name adds to HashStream. definesCursors is true if the predicate is pushed,
// and a cursor is valid only with the request that produced it. h may be nil.
func (h *SettingHashes) HashField(name string, definesCursors bool) uint64 {
	switch {
	case h == nil:
		return 0
	case definesCursors:
		return h.ValueByField[name] + h.PushdownByField[name]
	}
	return h.ValueByField[name]
}

// DatasetNamer is implemented by a connector whose address or credentials also select its rows.
type DatasetNamer interface {
	// GetDatasetName returns that part of them, such as the bucket. A change voids the source's position in every token.
	GetDatasetName() string
}
