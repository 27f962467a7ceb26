package iterator

import (
	"encoding/binary"
	"strings"
)

// KindWrapped is a continuation of a gateway that reads its source otherwise than the node's plan says.
const KindWrapped Kind = kindMask

// The bits of the first byte of a wrapped Position, above its kind.
const (
	wrappedClassShift      = 3
	wrappedGuardFlag       = 1 << 5
	wrappedEarlierKeysFlag = 1 << 6
	wrappedKeyFlag         = 1 << 7
	wrappedKeyBytes        = 10
)

// Wrapping says how a gateway reads a stream.
type Wrapping struct {
	Class Class
	// IsGuarded is true if the cursors are those of the guard run_ahead.
	IsGuarded bool
	// HasEarlierKeys is true if the stream began with a gateway that ignored source.KeyRules.
	HasEarlierKeys bool
}

// Wrap returns a continuation that holds w and inner. With hidesKey the Position holds the key, for a plan that has none.
func (w Wrapping) Wrap(inner Continuation, hidesKey bool) Continuation {
	header := []byte{byte(KindWrapped) | byte(w.Class)<<wrappedClassShift}
	if w.IsGuarded {
		header[0] |= wrappedGuardFlag
	}
	if w.HasEarlierKeys {
		header[0] |= wrappedEarlierKeysFlag
	}
	if hidesKey && inner.Key != FirstKey {
		header[0] |= wrappedKeyFlag
		header = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(header, inner.Key.Major), inner.Key.Minor)
		inner.Key = FirstKey
	}
	inner.Position = string(header) + inner.Position
	return inner
}

// Unwrap is the inverse of Wrapping.Wrap. It reports false unless c is a result of that.
func (c Continuation) Unwrap() (_ Wrapping, inner Continuation, isWrapped bool) {
	if c.GetKind() != KindWrapped {
		return Wrapping{}, c, false
	}
	header, inner := c.Position[0], c
	inner.Position = c.Position[1:]
	if header&wrappedKeyFlag != 0 {
		if len(inner.Position) < wrappedKeyBytes {
			return Wrapping{}, c, false
		}
		key := []byte(inner.Position[:wrappedKeyBytes])
		inner.Key = Key{Major: binary.BigEndian.Uint64(key), Minor: binary.BigEndian.Uint16(key[8:]) % minorScale}
		inner.Position = inner.Position[wrappedKeyBytes:]
	}
	return Wrapping{
		Class: Class(header >> wrappedClassShift & 3), IsGuarded: header&wrappedGuardFlag != 0,
		HasEarlierKeys: header&wrappedEarlierKeysFlag != 0,
	}, inner, true
}

// shortenWrapped is Shorten for KindWrapped.
func (c Continuation) shortenWrapped(detail Detail) Continuation {
	_, inner, isWrapped := c.Unwrap()
	if !isWrapped {
		return c
	}
	shortened := inner.Shorten(detail)
	c.Position, c.Hint = strings.TrimSuffix(c.Position, inner.Position)+shortened.Position, shortened.Hint
	return c
}
