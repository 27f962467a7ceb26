package plan

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxProbeRequests bounds the requests that look for an anchor in one format, and maxProbeShift its distance from the expected row.
const maxProbeRequests, maxProbeShift = 64, 1000

// FormatPin holds the source.StreamFormat of one stream: that of its stored position, or else that of its first reply. It is safe
// for concurrent use.
type FormatPin struct{ value atomic.Uint32 }

// Load returns the format, or zero.
func (p *FormatPin) Load() source.StreamFormat { return source.StreamFormat(p.value.Load()) }

// Store replaces the format.
func (p *FormatPin) Store(format source.StreamFormat) { p.value.Store(uint32(format)) }

// AddReply returns a source_reconfigured error if actual, the format of a reply, is not that of the stream.
func (p *FormatPin) AddReply(actual source.StreamFormat) error {
	p.value.CompareAndSwap(0, uint32(actual))
	return p.Load().CheckReply(actual)
}

// formatChecker refuses a reply whose format differs from that of pin.
type formatChecker struct {
	source.Connector
	pin *FormatPin
	// order is that of the stream. A gateway may have another method for a probe in the opposite order.
	order source.Order
	// rules lists the rules by which a gateway may have served start, the most probable first.
	rules []source.MethodRule
	start position.Proof
}

// PinStreamFormat returns connector, which reads the source at index from start, restricted to the format of pin.
func (p *Plan) PinStreamFormat(index int, connector source.Connector, start *position.Position, pin *FormatPin) source.Connector {
	planned := &p.Sources[index]
	checker := &formatChecker{
		Connector: connector, pin: pin, order: planned.Method.Order,
		rules: []source.MethodRule{p.guessMethodRule(planned)}, start: start.Proof,
	}
	if pin.Load() != 0 || start.TieCount == 0 || planned.Method.HasKey || p.IsFormat1 || !connector.Capabilities().ProgressMarkers {
		return checker
	}
	for _, rule := range []source.MethodRule{source.MethodRuleBest, source.MethodRuleFormat2, source.MethodRuleNoRanges, source.MethodRuleFormat1} {
		if rule != checker.rules[0] {
			checker.rules = append(checker.rules, rule)
		}
	}
	return checker
}

// guessMethodRule returns the rule of a gateway that was as old as the walk's first node and as the entry of planned.
func (p *Plan) guessMethodRule(planned *Source) source.MethodRule {
	switch {
	case p.IsFormat1:
		return source.MethodRuleFormat1
	case planned.PushesWholeFilter && planned.Method.Class == position.Unordered && planned.Method.Order == source.OrderSource:
		return source.MethodRuleNoRanges
	case p.IsFormat2 && !planned.PinsSettings:
		return source.MethodRuleFormat2
	}
	return source.MethodRuleBest
}

func (c *formatChecker) Unwrap() source.Connector { return c.Connector }

func (c *formatChecker) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if len(request.Locators) > 0 || request.Order != c.order {
		return c.Connector.FetchPage(ctx, request, yield)
	}
	if len(c.rules) > 1 && !request.Cursor.Valid && c.pin.Load() == 0 {
		if err := c.probeFormat(ctx, request); err != nil {
			return source.Cursor{}, err
		}
	}
	var actual source.StreamFormat
	request.StreamFormat, request.ReplyStreamFormat, request.MethodRule = c.pin.Load(), &actual, c.rules[0]
	next, err := c.Connector.FetchPage(ctx, request, yield)
	if err != nil {
		return next, err
	}
	return next, c.pin.AddReply(actual)
}

// probeFormat pins the format of a position that has neither a format nor a cursor, because an earlier release wrote it. That is the
// format of the stream which has the anchor nearest to the position's count. If none has it, rules[0] applies.
func (c *formatChecker) probeFormat(ctx context.Context, request source.PageRequest) error {
	request.OmitsContent, request.IsRecovering, request.IsUnverified = true, nil, nil
	formats, err := c.listFormats(ctx, request)
	if err != nil || len(formats) < 2 {
		return err
	}
	var nearest source.StreamFormat
	for minShift := int64(maxProbeShift); len(formats) > 0 && minShift > 0; formats = formats[1:] {
		request.StreamFormat = formats[0]
		shift, err := c.measureAnchorShift(ctx, request, minShift)
		if err != nil {
			return err
		}
		if shift < minShift {
			nearest, minShift = formats[0], shift
		}
	}
	if nearest == 0 {
		return nil
	}
	return c.pin.AddReply(nearest)
}

// listFormats returns the distinct formats that the rules select, in their order.
func (c *formatChecker) listFormats(ctx context.Context, request source.PageRequest) (formats []source.StreamFormat, _ error) {
	for _, rule := range c.rules {
		var actual source.StreamFormat
		request.Limit, request.MethodRule, request.ReplyStreamFormat = 1, rule, &actual
		if _, err := c.Connector.FetchPage(ctx, request, func(*source.Row) error { return nil }); err != nil || actual == 0 {
			return nil, err
		}
		if !slices.Contains(formats, actual) {
			formats = append(formats, actual)
		}
	}
	return formats, nil
}

// measureAnchorShift returns the distance of the anchor from row start.TieCount in the stream of request, or maxShift if that is less.
func (c *formatChecker) measureAnchorShift(ctx context.Context, request source.PageRequest, maxShift int64) (shift int64, err error) {
	shift = maxShift
	offset, maxPageSize := -c.start.TieCount, int64(c.Capabilities().MaxPageSize)
	for range maxProbeRequests {
		request.Limit = int(min(shift-offset, maxPageSize))
		if offset < 0 { // An unchanged source needs no row after the anchor.
			request.Limit = int(min(-offset, maxPageSize))
		}
		request.Cursor, err = c.Connector.FetchPage(ctx, request, func(row *source.Row) error {
			offset++
			if c.start.Anchor.FindID([]uint64{xxh3.Hash(row.ID)}) == 0 {
				shift = min(shift, max(offset, -offset))
			}
			return nil
		})
		if err != nil || offset >= shift || !request.Cursor.Valid {
			break
		}
	}
	return shift, err
}
