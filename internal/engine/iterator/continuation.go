package iterator

import "github.com/fedsearch/fedsearch/internal/base/cursorpack"

// Continuation is a point between two rows of a stream. The zero value is its start. Only this package reads the bytes
// of Position and Hint, so a token and the site protocol copy them, and a page decodes only those that it reads.
type Continuation struct {
	// Key is that of the last consumed row if Position depends on it, and otherwise FirstKey. A token stores it as a
	// difference, which is why it is not part of Position.
	Key Key
	// Position says which rows were consumed, and its first byte holds a Kind. If it is empty, the point precedes the
	// first row with at least Key. That is how a start time and a frontier address any stream in a time order.
	Position string
	// Hint says how to get there cheaply. Anyone may drop it, which costs requests and never a row.
	Hint string
}

// Kind identifies the layout of a Continuation. Tokens store these values.
type Kind byte

// The kinds.
const (
	// KindKeyset is the count of the consumed rows and the hash of the last one. Its Hint is the cursor of that row.
	KindKeyset Kind = iota + 1
	// KindKeyed is a key and the consumed rows that tie with it. A stream continues from it by ranges or by cursors.
	KindKeyed
	// KindKeyless is an anchor row in a stream without keys.
	KindKeyless
	// KindGatewayCursor is a cursor of a gateway of an earlier release, which only that source's gateway can convert.
	KindGatewayCursor
	// KindMixed is KindKeyed beside rows without a key, in a stream that is read by cursors alone.
	KindMixed
	// kindCoarseKeyless is KindKeyless with an anchor of coarseHashWidth bits, which only a converted position has.
	kindCoarseKeyless
)

// kindMask selects the Kind in the first byte of a Position. The other bits belong to that kind.
const kindMask = 0x07

// GetKind returns the kind of c, or zero if c has only a key.
func (c *Continuation) GetKind() Kind {
	if c.Position == "" {
		return 0
	}
	if kind := Kind(c.Position[0] & kindMask); kind != kindCoarseKeyless {
		return kind
	}
	return KindKeyless
}

// Detail says how much of a Continuation a token has space for. Less detail costs requests or marks, and never a row.
type Detail uint8

// The details, in descending order of size.
const (
	DetailFull Detail = iota
	// DetailHinted keeps the cursor and the progress of a search, and drops what only improves estimates and detectors.
	DetailHinted
	// DetailGuarded has no cursor that the stream can do without, and keeps what rejects a loop.
	DetailGuarded
	// DetailMinimal has the shortest hashes.
	DetailMinimal
)

// Shorten returns c with at most detail.
func (c Continuation) Shorten(detail Detail) Continuation {
	if c.GetKind() == KindWrapped {
		return c.shortenWrapped(detail)
	}
	switch kind := c.GetKind(); {
	case detail == DetailFull || kind == KindGatewayCursor && detail == DetailHinted:
	case kind == KindGatewayCursor:
		c.Position, c.Hint = shortenGatewayPosition(&c, detail), ""
	case kind == KindKeyset:
		c.Position, c.Hint = shortenKeysetPosition(c.Position, detail), shortenKeysetHint(c.Hint, detail)
	case kind == KindKeyed:
		c.Position, c.Hint = shortenKeyedPosition(&c, detail), shortenHint(&c, detail)
	case kind == KindKeyless:
		c.Position, c.Hint = shortenAnchorPosition(&c, detail), shortenHint(&c, detail)
	case kind == KindMixed:
		c.Position, c.Hint = shortenMixedPosition(&c, detail), shortenHint(&c, detail)
	default:
		c.Hint = shortenHint(&c, detail)
	}
	return c
}

// shortenGatewayPosition returns the Position of stored, which has KindGatewayCursor: a count and the low bytes of an anchor.
func shortenGatewayPosition(stored *Continuation, detail Detail) string {
	anchorBytes := 2
	if stored.Key != FirstKey {
		anchorBytes = minAnchorBytes
	}
	if _, anchor, _ := cutVarint(stored.Position[1:]); detail == DetailMinimal && len(anchor) > anchorBytes {
		return stored.Position[:len(stored.Position)-len(anchor)+anchorBytes]
	}
	return stored.Position
}

// GetMaxBytes returns a bound on the length of the Position and the Hint together of a stream's continuations at detail.
// It holds for 268 million rows, unless some are marked or a search is in progress. For ClassSeekable it holds only at
// DetailMinimal. maxCursorBytes and maxIDBytes are those that the source declares.
func GetMaxBytes(method Method, detail Detail, maxCursorBytes, maxIDBytes int) int {
	switch {
	case method.Class == ClassKeyset && detail == DetailGuarded:
		return maxKeysetPositionBytes + digestBytes
	case method.Class == ClassKeyset && detail == DetailMinimal:
		return maxKeysetPositionBytes
	case method.Class == ClassKeyset:
		return maxKeysetPositionBytes + 1 + maxCursorBytes
	case method.HasKey && detail == DetailMinimal:
		return maxMinimalKeyedBytes
	case method.Class == ClassSeekable:
		return maxHintedKeyedBytes
	case detail == DetailMinimal:
		return maxMinimalAnchorBytes
	}
	byteCount := maxHintedAnchorBytes
	if method.HasKey {
		byteCount = maxHintedKeyedBytes
	}
	switch {
	case detail >= DetailGuarded:
		return byteCount
	case method.IsOrderedByID(): // The id takes the space of the content and the successor.
		byteCount += (cursorpack.GetMaxWidth(maxIDBytes)+7)/8 - 2
	}
	return byteCount + getMaxHintBytes(&method, maxCursorBytes)
}
