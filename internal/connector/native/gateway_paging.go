package native

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// cursorTypeNames is indexed by source.CursorType.
var cursorTypeNames = []string{"opaque", "offset", "keyset", "page_number"}

// GatewayPaging holds the fields of source.Capabilities from which a node plans the method and the turns of a source, so
// that the order of a search does not depend on the gateway.
type GatewayPaging struct {
	CursorType         string `json:"cursor_type" yaml:"cursor_type"`
	MaxPageSize        int    `json:"max_page_size" yaml:"max_page_size"`
	MaxLimit           int    `json:"max_limit,omitempty" yaml:"max_limit,omitempty"`
	FixedPageSize      bool   `json:"fixed_page_size,omitempty" yaml:"fixed_page_size,omitempty"`
	RowCost            int    `json:"row_cost,omitempty" yaml:"row_cost,omitempty"`
	MaxCursorBytes     int    `json:"cursor_bytes,omitempty" yaml:"cursor_bytes,omitempty"`
	MaxTimeCursorBytes int    `json:"time_cursor_bytes,omitempty" yaml:"time_cursor_bytes,omitempty"`
	MaxHintBytes       int    `json:"hint_bytes,omitempty" yaml:"hint_bytes,omitempty"`
	MaxIDBytes         int    `json:"id_bytes,omitempty" yaml:"id_bytes,omitempty"`
	OpaqueRowCursors   bool   `json:"opaque_row_cursors,omitempty" yaml:"opaque_row_cursors,omitempty"`
	ReversesCursors    bool   `json:"reverses_cursors,omitempty" yaml:"reverses_cursors,omitempty"`
	HasTimeInEveryRow  bool   `json:"time_in_every_row,omitempty" yaml:"time_in_every_row,omitempty"`
	PushesByField      bool   `json:"pushes_by_field,omitempty" yaml:"pushes_by_field,omitempty"`
	ReadsSequentially  bool   `json:"sequential,omitempty" yaml:"sequential,omitempty"`

	// RangeCursorType and RangesSourceOrder hold source.Capabilities.RangeCursors.
	RangeCursorType   string `json:"range_cursor_type,omitempty" yaml:"range_cursor_type,omitempty"`
	RangesSourceOrder bool   `json:"ranges_source_order,omitempty" yaml:"ranges_source_order,omitempty"`
}

// NewGatewayPaging returns the paging of a source with capabilities.
func NewGatewayPaging(capabilities *source.Capabilities) *GatewayPaging {
	paging := &GatewayPaging{
		CursorType: cursorTypeNames[capabilities.CursorType], MaxPageSize: capabilities.MaxPageSize,
		MaxLimit: capabilities.MaxLimit, FixedPageSize: capabilities.FixedPageSize, RowCost: capabilities.RowCost,
		MaxCursorBytes: capabilities.MaxCursorBytes, MaxTimeCursorBytes: capabilities.MaxTimeCursorBytes,
		MaxIDBytes: capabilities.MaxIDBytes, OpaqueRowCursors: capabilities.OpaqueRowCursors,
		ReversesCursors: capabilities.ReversesCursors, HasTimeInEveryRow: capabilities.HasTimeInEveryRow,
		ReadsSequentially: capabilities.ReadsSequentially, PushesByField: capabilities.PushesByField,
		MaxHintBytes: capabilities.MaxHintBytes,
	}
	if cursors := capabilities.RangeCursors; cursors != nil && capabilities.OrdersTiesByID { // No other search begins with them.
		paging.RangeCursorType, paging.RangesSourceOrder = cursorTypeNames[cursors.CursorType], cursors.AppliesToSourceOrder
	}
	return paging
}

func (p *GatewayPaging) applyTo(capabilities *source.Capabilities, settings *config.Source) error {
	const maxValue = 1 << 20
	cursorType := slices.Index(cursorTypeNames, p.CursorType)
	sizes := []int{p.MaxPageSize - 1, p.MaxLimit, p.RowCost, p.MaxCursorBytes, p.MaxTimeCursorBytes, p.MaxIDBytes, p.MaxHintBytes}
	rangeCursorType := slices.Index(cursorTypeNames[:source.CursorKeyset], p.RangeCursorType)
	if cursorType < 0 || rangeCursorType < 0 && p.RangeCursorType != "" || slices.Min(sizes) < 0 || slices.Max(sizes) > maxValue {
		return settings.Errorf("upstream.paging", "cursor_type is unknown, or a size is out of range; %s", reprintAdvice)
	}
	capabilities.CursorType, capabilities.OpaqueRowCursors = source.CursorType(cursorType), p.OpaqueRowCursors
	capabilities.MaxPageSize, capabilities.MaxLimit, capabilities.FixedPageSize = p.MaxPageSize, p.MaxLimit, p.FixedPageSize
	capabilities.RowCost, capabilities.MaxIDBytes, capabilities.MaxHintBytes = p.RowCost, p.MaxIDBytes, p.MaxHintBytes
	capabilities.MaxCursorBytes, capabilities.MaxTimeCursorBytes = p.MaxCursorBytes, p.MaxTimeCursorBytes
	capabilities.ReversesCursors, capabilities.HasTimeInEveryRow = p.ReversesCursors, p.HasTimeInEveryRow
	capabilities.ReadsSequentially, capabilities.PushesByField = p.ReadsSequentially, p.PushesByField
	if rangeCursorType >= 0 {
		capabilities.RangeCursors = &source.RangeCursors{CursorType: source.CursorType(rangeCursorType), AppliesToSourceOrder: p.RangesSourceOrder}
	}
	return nil
}

// convertToEarlierProtocol makes d the description that a gateway of earlierProtocol gave of the same source.
func (d *GatewayDescription) convertToEarlierProtocol() {
	if d.Paging == nil {
		return
	}
	_, hasOrderedRange := d.RangeByOrdering[d.OrderedBy]
	_, hasTimeRange := d.RangeByOrdering[source.TimeField]
	isKeyset := d.Paging.CursorType == cursorTypeNames[source.CursorKeyset] && !d.Paging.OpaqueRowCursors
	d.PrefersRanges = (d.PrefersRanges || !isKeyset) && (hasOrderedRange || hasTimeRange)
	if !d.PrefersRanges || !hasOrderedRange {
		d.OrderedBy = ""
	}
	d.StreamsPages, d.MarkerPageSize = d.Paging.MaxLimit > 0, d.Paging.MaxPageSize
	d.Protocol, d.Paging = earlierProtocol, nil
}
