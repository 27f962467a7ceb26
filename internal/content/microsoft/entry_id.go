package microsoft

import "bytes"

// oneOffProvider marks an entry id that holds a name and an address, instead of a reference to an address book [MS-OXCDATA].
var oneOffProvider = []byte("\x81\x2b\x1f\xa4\xbe\xa3\x10\x19\x9d\x6e\x00\xdd\x01\x0f\x54\x02")

// visitOneOffParties calls visit for each one-off entry id in value, whichever list or wrapper encloses it.
func (m *messageReader) visitOneOffParties(value []byte, visit func(name, address string)) {
	const versionBytes, unicodeFlag = 2, 0x8000
	for m.err == nil {
		_, entry, isFound := bytes.Cut(value, oneOffProvider)
		if !isFound {
			return
		}
		input := cursor{data: entry}
		input.skipBytes(versionBytes)
		valueType, readString := typeString8, input.readTerminated
		if input.readUint16()&unicodeFlag != 0 {
			valueType, readString = typeUnicode, input.readTerminatedUTF16
		}
		name, _, address := readString(), readString(), readString() // The second is the type of the address.
		party := properties{recipientTags.name: {valueType, [][]byte{name}}, recipientTags.address: {valueType, [][]byte{address}}}
		visit(m.takeParty(party, recipientTags))
		value = input.data
	}
}
