package token

import (
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// The forms of a key: a multiple of one of keyUnits, a key with a Minor, or one without a value.
var keyUnits = [...]int64{1_000_000, 1000, 1}

const (
	keyFormMinor = iota + len(keyUnits)
	keyFormFirst
	keyFormLast

	keyFormWidth, minorWidth = 3, 10
)

// KeyCodec writes or reads a sequence of keys.
type KeyCodec struct {
	*bitstream.Codec
	// previousValue is that of the last key.
	previousValue int64
}

func selectKeyForm(key iterator.Key) (form int) {
	switch {
	case key == iterator.FirstKey:
		return keyFormFirst
	case key == iterator.LastKey:
		return keyFormLast
	case key.Minor > 0:
		return keyFormMinor
	}
	for key.GetValue()%keyUnits[form] != 0 {
		form++
	}
	return form
}

// CodeKey writes or reads key as its difference from the previous one, in the coarsest unit that is exact.
func (c *KeyCodec) CodeKey(key *iterator.Key) {
	form := selectKeyForm(*key)
	bitstream.CodeBits(c.Codec, &form, keyFormWidth)
	if form > keyFormMinor {
		*key = iterator.FirstKey
		if form == keyFormLast {
			*key = iterator.LastKey
		}
		return
	}
	unit := keyUnits[min(form, len(keyUnits)-1)]
	difference := key.GetValue()/unit - c.previousValue/unit
	zigzag := difference<<1 ^ difference>>63
	c.CodeSized(&zigzag)
	c.previousValue = (c.previousValue/unit + (int64(uint64(zigzag)>>1) ^ -(zigzag & 1))) * unit
	key.Major = iterator.NewKey(c.previousValue).Major
	if form == keyFormMinor {
		bitstream.CodeBits(c.Codec, &key.Minor, minorWidth)
	}
}
