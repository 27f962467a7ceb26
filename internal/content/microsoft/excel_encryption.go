package microsoft

import (
	"bytes"
	"crypto/md5"
	"crypto/rc4"
	"crypto/sha1"
	"crypto/subtle"
	"encoding/binary"
	"slices"
)

// defaultPassword, in UTF-16, is the password with which Excel encrypts a workbook whose structure is protected. Such
// a file opens without a prompt ([MS-XLS], section 2.2.10).
const defaultPassword = "V\x00e\x00l\x00v\x00e\x00t\x00S\x00w\x00e\x00a\x00t\x00s\x00h\x00o\x00p\x00"

// keyFunction returns the RC4 key of one block of a stream.
type keyFunction func(blockIndex int) []byte

func applyRC4(key, data []byte) {
	cipher, _ := rc4.NewCipher(key) // Every key has a valid size.
	cipher.XORKeyStream(data, data)
}

// findDefaultKey returns the key of defaultPassword for a FilePass record, or nil if the file has another password
// ([MS-OFFCRYPTO], sections 2.3.5 and 2.3.6).
func findDefaultKey(filePassword []byte) keyFunction {
	const rc4Type, saltBytes, verifierBytes, exportKeyBytes = 1, 16, 16, 5
	input := cursor{data: filePassword}
	encryptionType, majorVersion := input.readUint16(), input.readUint16()
	input.skipBytes(2)
	var getKey keyFunction
	var verifier []byte
	computeHash := func(data []byte) []byte { return new(md5.Sum(data))[:] }
	if majorVersion == 1 {
		salted := slices.Concat(computeHash([]byte(defaultPassword))[:exportKeyBytes], input.readBytes(saltBytes))
		base := computeHash(bytes.Repeat(salted, 16))[:exportKeyBytes:exportKeyBytes]
		getKey = func(index int) []byte { return computeHash(binary.LittleEndian.AppendUint32(base, uint32(index))) }
		verifier = slices.Clone(input.readBytes(verifierBytes + md5.Size))
	} else {
		computeHash = func(data []byte) []byte { return new(sha1.Sum(data))[:] }
		input.skipBytes(4)
		keyBytes := min(max(getUint32(input.readBytes(input.readUint32()), 16)/8, exportKeyBytes), 16)
		base := computeHash(slices.Concat(input.readBytes(input.readUint32()), []byte(defaultPassword)))
		getKey = func(index int) []byte {
			key := computeHash(binary.LittleEndian.AppendUint32(base, uint32(index)))[:keyBytes]
			if keyBytes == exportKeyBytes {
				return append(key, make([]byte, 16-exportKeyBytes)...)
			}
			return key
		}
		verifier = slices.Concat(input.readBytes(verifierBytes), input.readBytes(input.readUint32()))
	}
	if encryptionType != rc4Type || input.isTruncated {
		return nil
	}
	applyRC4(getKey(0), verifier)
	if !bytes.Equal(computeHash(verifier[:verifierBytes]), verifier[verifierBytes:]) {
		return nil
	}
	return getKey
}

// decryptRecords decrypts in place the records of stream from offset on. Their headers are not encrypted, but take
// their part of the key stream.
func decryptRecords(stream []byte, offset int, getKey keyFunction) {
	const blockBytes = 1024
	var keyStream [blockBytes]byte
	for blockIndex := -1; offset+4 <= len(stream); {
		end := min(len(stream), offset+4+getUint16(stream, offset+2))
		for offset += 4; offset < end; {
			if offset/blockBytes != blockIndex {
				blockIndex, keyStream = offset/blockBytes, [blockBytes]byte{}
				applyRC4(getKey(blockIndex), keyStream[:])
			}
			offset += subtle.XORBytes(stream[offset:end], stream[offset:end], keyStream[offset%blockBytes:])
		}
	}
}
