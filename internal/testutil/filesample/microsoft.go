package filesample

import (
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"unicode/utf16"
)

// EncodeUTF16 returns text in little-endian UTF-16.
func EncodeUTF16(text string) string { return Pack(utf16.Encode([]rune(text))) }

// Pack concatenates strings and fixed-size values, which it writes little-endian. An int takes 32 bits.
func Pack(values ...any) string {
	var packed []byte
	for _, value := range values {
		switch typed := value.(type) {
		case string:
			value = []byte(typed)
		case int:
			value = uint32(typed)
		}
		var err error
		if packed, err = binary.Append(packed, binary.LittleEndian, value); err != nil {
			panic(err)
		}
	}
	return string(packed)
}

func padToMultiple(data string, unitBytes int) string {
	return data + strings.Repeat("\x00", (unitBytes-len(data)%unitBytes)%unitBytes)
}

const endOfChain, noEntry = -2, -1

// sectorChains holds the sectors of one size, and the table that links them.
type sectorChains struct {
	sectorBytes int
	data, table []byte
}

// addChain returns the first sector of content.
func (c *sectorChains) addChain(content string) int {
	if content == "" {
		return endOfChain
	}
	first := len(c.data) / c.sectorBytes
	c.data = append(c.data, padToMultiple(content, c.sectorBytes)...)
	for next := first + 1; next < len(c.data)/c.sectorBytes; next++ {
		c.table = binary.LittleEndian.AppendUint32(c.table, uint32(next))
	}
	c.table = append(c.table, Pack(endOfChain)...)
	return first
}

// BuildCompoundFile returns a compound file of up to 6 MB. Slashes separate the storages in the path of a stream.
func BuildCompoundFile(contentByPath map[string]string) []byte {
	const sectorBytes, miniCutoffBytes, headerTableCount = 512, 4096, 109
	isEntry := map[string]bool{}
	for name := range contentByPath {
		for ; name != "."; name = path.Dir(name) {
			isEntry[name] = true
		}
	}
	paths := append([]string{"."}, slices.Sorted(maps.Keys(isEntry))...)
	findChild := func(parent string, after int) int {
		for index := after + 1; index < len(paths); index++ {
			if path.Dir(paths[index]) == parent {
				return index
			}
		}
		return noEntry
	}
	formatEntry := func(name string, kind byte, sibling, child, firstSector, byteCount int) string {
		encoded := EncodeUTF16(name + "\x00")
		return Pack(padToMultiple(encoded, 64), uint16(len(encoded)), kind, byte(1), noEntry, sibling, child, [36]byte{},
			firstSector, uint64(byteCount))
	}
	large, small := sectorChains{sectorBytes: sectorBytes}, sectorChains{sectorBytes: 64}
	var entries strings.Builder
	for index := 1; index < len(paths); index++ {
		content, isStream := contentByPath[paths[index]]
		kind, chains := byte(1), &small
		if isStream {
			kind = 2
		}
		if len(content) >= miniCutoffBytes {
			chains = &large
		}
		entries.WriteString(formatEntry(path.Base(paths[index]), kind, findChild(path.Dir(paths[index]), index),
			findChild(paths[index], 0), chains.addChain(content), len(content)))
	}
	root := formatEntry("Root Entry", 5, noEntry, findChild(".", 0), large.addChain(string(small.data)), len(small.data))
	directorySector, smallTableSector := large.addChain(root+entries.String()), large.addChain(string(small.table))
	tableCount := len(large.table)/(sectorBytes-4) + 1
	var header strings.Builder
	header.WriteString(Pack("\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1", [16]byte{}, []uint16{0x3e, 3, 0xfffe, 9, 6}, [10]byte{}, tableCount,
		directorySector, 0, miniCutoffBytes, smallTableSector, (len(small.table)+sectorBytes-1)/sectorBytes, endOfChain, 0))
	for index := range tableCount {
		header.WriteString(Pack(len(large.data)/sectorBytes + index))
	}
	table := string(large.table) + strings.Repeat(Pack(-3), tableCount)
	table += strings.Repeat("\xff", tableCount*sectorBytes-len(table))
	return []byte(header.String() + strings.Repeat(Pack(noEntry), headerTableCount-tableCount) + string(large.data) + table)
}

// Properties holds MAPI properties by tag, which consists of the identifier and the type. A value of the type 0x001F
// is given in UTF-8, and a number as Pack writes it.
type Properties map[uint32]string

func (p Properties) getValue(tag uint32) (value string, isFixed bool) {
	if uint16(tag) == 0x001f {
		return EncodeUTF16(p[tag]), false
	}
	return p[tag], uint16(tag) == 0x0003 || uint16(tag) == 0x0040
}

// AddStreams adds p to the streams of an MSG file, in the storage prefix, which is empty or ends in a slash.
func (p Properties) AddStreams(contentByPath map[string]string, prefix string, headerBytes int) {
	var table strings.Builder
	table.WriteString(strings.Repeat("\x00", headerBytes))
	for _, tag := range slices.Sorted(maps.Keys(p)) {
		value, isFixed := p.getValue(tag)
		if !isFixed {
			contentByPath[fmt.Sprintf("%s__substg1.0_%08X", prefix, tag)], value = value, Pack(len(value))
		}
		table.WriteString(Pack(tag, 6, padToMultiple(value, 8)))
	}
	contentByPath[prefix+"__properties_version1.0"] = table.String()
}

// FormatList returns p as a property list of TNEF.
func (p Properties) FormatList() string {
	var list strings.Builder
	list.WriteString(Pack(len(p)))
	for _, tag := range slices.Sorted(maps.Keys(p)) {
		if value, isFixed := p.getValue(tag); isFixed {
			list.WriteString(Pack(tag, value))
		} else {
			list.WriteString(Pack(tag, 1, len(value), padToMultiple(value, 4)))
		}
	}
	return list.String()
}

// BuildMSG returns an Outlook message with the properties of its attachments.
func BuildMSG(message Properties, attachments ...Properties) []byte {
	contentByPath := map[string]string{}
	message.AddStreams(contentByPath, "", 32)
	for index, attachment := range attachments {
		attachment.AddStreams(contentByPath, fmt.Sprintf("__attach_version1.0_#%08X/", index), 8)
	}
	return BuildCompoundFile(contentByPath)
}

// BuildTNEF is BuildMSG for a winmail.dat.
func BuildTNEF(message Properties, attachments ...Properties) []byte {
	formatAttribute := func(level byte, attribute int, value string) string {
		var checksum uint16
		for _, each := range []byte(value) {
			checksum += uint16(each)
		}
		return Pack(level, attribute, len(value), value, checksum)
	}
	var content strings.Builder
	content.WriteString("\x78\x9f\x3e\x22\x01\x00" + formatAttribute(1, 0x69003, message.FormatList()))
	for _, attachment := range attachments {
		content.WriteString(formatAttribute(2, 0x69002, Pack([14]byte{})) + formatAttribute(2, 0x69005, attachment.FormatList()))
	}
	return []byte(content.String())
}
