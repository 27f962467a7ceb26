package match

import "encoding/binary"

// classifyBlock sets bit i of runs if block[i] is an ASCII letter or digit, and bit i of specials if it is a
// backslash or not ASCII.
func classifyBlock(block *[blockSize]byte) (runs, specials uint64) {
	for index := 0; index < blockSize; index += 8 {
		chunk := binary.LittleEndian.Uint64(block[index:])
		ascii := chunk &^ highBits
		runs |= gatherHighBits((markRange(ascii|0x20*lowBits, 'a', 'z')|markRange(ascii, '0', '9'))&^chunk) << index
		specials |= gatherHighBits(markRange(ascii, '\\', '\\')|chunk) << index
	}
	return runs, specials
}

// markRange sets the high bit of each byte of ascii that lies between low and high, inclusive.
func markRange(ascii, low, high uint64) uint64 {
	return (ascii + (0x80-low)*lowBits) &^ (ascii + (0x7F-high)*lowBits)
}

// gatherHighBits moves the high bit of byte i to bit i.
func gatherHighBits(chunk uint64) uint64 { return (chunk & highBits) * 0x0002040810204081 >> 56 }
