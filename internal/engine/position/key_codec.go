package position

import "github.com/fedsearch/fedsearch/internal/base/bitstream"

// The forms of a key: a multiple of one of keyUnits, a key with a Minor, or one without a value.
var keyUnits = [...]int64{1_000_000, 1000, 1}

const (
	keyFormMinor = iota + len(keyUnits)
	keyFormFirst
	keyFormLast

	keyFormWidth, minorWidth = 3, 10
)

// CodeKey writes or reads key as its difference from the previous one, in the coarsest unit that is exact.
func (c *Codec) CodeKey(key *Key) {
	form, value := 0, key.GetValue()
	switch {
	case *key == FirstKey:
		form = keyFormFirst
	case *key == LastKey:
		form = keyFormLast
	case key.Minor > 0:
		form = keyFormMinor
	default:
		for value%keyUnits[form] != 0 {
			form++
		}
	}
	bitstream.CodeBits(c.Codec, &form, keyFormWidth)
	if form > keyFormMinor {
		*key = FirstKey
		if form == keyFormLast {
			*key = LastKey
		}
		return
	}
	unit := keyUnits[min(form, len(keyUnits)-1)]
	difference := value/unit - c.previousValue/unit
	zigzag := difference<<1 ^ difference>>63
	c.CodeSized(&zigzag)
	c.previousValue = (c.previousValue/unit + (int64(uint64(zigzag)>>1) ^ -(zigzag & 1))) * unit
	key.Major = NewKey(c.previousValue).Major
	if form == keyFormMinor {
		bitstream.CodeBits(c.Codec, &key.Minor, minorWidth)
	}
}
