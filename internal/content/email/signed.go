package email

import (
	"bytes"
	"slices"
)

// signedDataType is the encoded object identifier 1.2.840.113549.1.7.2.
const signedDataType = "\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x07\x02"

// contentPath holds the index of each element on the way to the signed bytes (RFC 5652, sections 3 and 5): ContentInfo,
// content, SignedData, encapContentInfo and eContent.
var contentPath = []int{0, 1, 0, 2, 1}

// IsCMS reports whether content starts like a signed or encrypted file in the Cryptographic Message Syntax (PKCS #7).
func IsCMS(content []byte) bool {
	// The content types of PKCS #7 and of S/MIME share the arc 1.2.840.113549.1.
	header, isValid := parseBERHeader(content)
	return isValid && content[0] == 0x30 && len(content) > header.headerBytes+2 && content[header.headerBytes] == signedDataType[0] &&
		bytes.HasPrefix(content[header.headerBytes+2:], []byte(signedDataType[2:9]))
}

// ReadSignedContent returns the bytes that a CMS file signs, or the reason why they are unsearchable. A detached
// signature has neither. The signature is not verified: a forged message is evidence too.
//
// The PKCS #7 libraries recurse without a bound, so a small file can overflow the stack and end the process. They also
// refuse a file for a flaw in one of its certificates.
func ReadSignedContent(encoded []byte) (content []byte, reason string) {
	const maxDepth = 32
	if outer, _ := parseBERHeader(encoded); !bytes.HasPrefix(encoded[outer.headerBytes:], []byte(signedDataType)) {
		return nil, reasonEncrypted
	}
	// path holds the index of the next element at each depth. ends holds the end offset of each open element.
	path := []int{0}
	var ends []int
	for offset := 0; slices.Compare(path[:min(len(path), len(contentPath))], contentPath) <= 0; {
		header, isValid := parseBERHeader(encoded[offset:])
		depth := len(ends)
		switch {
		case depth > 0 && ends[depth-1] == indefiniteLength && isValid && encoded[offset] == 0:
			offset += header.headerBytes
			fallthrough
		case depth > 0 && ends[depth-1] == offset:
			ends = ends[:depth-1]
			path = path[:depth]
			path[depth-1]++
		case !isValid || depth == maxDepth:
			return nil, "damaged"
		case header.isConstructed:
			offset += header.headerBytes
			ends = append(ends, header.getEnd(offset))
			path = append(path, 0)
		default:
			offset += header.headerBytes
			if depth >= len(contentPath) && slices.Equal(path[:len(contentPath)], contentPath) {
				content = append(slices.Grow(content, len(encoded)-offset), encoded[offset:offset+header.contentBytes]...)
			}
			offset += header.contentBytes
			path[depth]++
		}
	}
	return content, ""
}

// indefiniteLength stands for the length and the end of an element that is closed by two zero bytes.
const indefiniteLength = -1

// berHeader is the tag and the length of an element in the Basic Encoding Rules (X.690).
type berHeader struct {
	isConstructed             bool
	headerBytes, contentBytes int
}

func (h berHeader) getEnd(contentOffset int) int {
	if h.contentBytes == indefiniteLength {
		return indefiniteLength
	}
	return contentOffset + h.contentBytes
}

// parseBERHeader accepts a constructed element that is cut, but no primitive one.
func parseBERHeader(encoded []byte) (header berHeader, isValid bool) {
	const constructedBit, longFormBit = 0x20, 0x80
	if len(encoded) < 2 {
		return berHeader{}, false
	}
	header = berHeader{isConstructed: encoded[0]&constructedBit != 0, headerBytes: 2, contentBytes: int(encoded[1])}
	switch lengthBytes := int(encoded[1]) - longFormBit; {
	case lengthBytes == 0:
		header.contentBytes = indefiniteLength
		return header, header.isConstructed
	case lengthBytes > min(4, len(encoded)-2):
		return berHeader{}, false
	case lengthBytes > 0:
		header.headerBytes += lengthBytes
		header.contentBytes = 0
		for _, value := range encoded[2:header.headerBytes] {
			header.contentBytes = header.contentBytes<<8 | int(value)
		}
	}
	return header, header.contentBytes >= 0 && (header.isConstructed || header.contentBytes <= len(encoded)-header.headerBytes)
}
