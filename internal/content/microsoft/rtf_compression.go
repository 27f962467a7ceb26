package microsoft

// initialDictionary is what a reference may copy before any byte has been written ([MS-OXRTFCP], section 2.1.2.1).
const initialDictionary = `{\rtf1\ansi\mac\deff0\deftab720{\fonttbl;}{\f0\fnil \froman \fswiss \fmodern \fscript ` +
	`\fdecor MS Sans SerifSymbolArialTimes New RomanCourier{\colortbl\red0\green0\blue0` + "\r\n" +
	`\par \pard\plain\f0\fs20\b\i\u\tab\tx`

// decompressRTF returns the RTF body of a message.
func (r *reader) decompressRTF(compressed []byte) []byte {
	const headerBytes, maxExpansion = 16, 8
	input := cursor{data: getSuffix(compressed, headerBytes)}
	switch string(getRange(compressed, 8, 4)) {
	case "MELA":
		return input.data
	case "LZFu":
	default:
		r.addFault(FaultDamaged)
		return nil
	}
	expectedBytes := getUint32(compressed, 4)
	maxBytes := min(expectedBytes, maxExpansion*len(input.data))
	if !r.spend(maxBytes/4) || !r.reserve(maxBytes) {
		return nil
	}
	output := expandReferences(&input, maxBytes)
	if len(output) < expectedBytes {
		r.addFault(FaultDamaged)
	}
	return output
}

// expandReferences decodes runs of eight literals or references, up to maxBytes.
func expandReferences(input *cursor, maxBytes int) []byte {
	const dictionaryBytes, minLength, maxLength = 4096, 2, 17
	var dictionary [dictionaryBytes]byte
	writeOffset := copy(dictionary[:], initialDictionary)
	output := make([]byte, 0, maxBytes+maxLength)
	appendByte := func(value byte) {
		output, dictionary[writeOffset] = append(output, value), value
		writeOffset = (writeOffset + 1) % dictionaryBytes
	}
	for flags := 1; input.hasMore() && len(output) < maxBytes; flags >>= 1 {
		// The bit above the flags marks their end.
		if flags == 1 {
			flags = input.readUint8() | 0x100
		}
		if flags&1 == 0 {
			appendByte(byte(input.readUint8()))
			continue
		}
		reference := input.readUint8()<<8 | input.readUint8()
		if reference>>4 == writeOffset {
			break
		}
		for index := range reference&0xf + minLength {
			appendByte(dictionary[(reference>>4+index)%dictionaryBytes])
		}
	}
	return output
}
