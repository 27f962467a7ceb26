package token

import (
	"bytes"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"

	"github.com/tink-crypto/tink-go/v2/daead/subtle"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/linefile"
)

const (
	// formatVersion is the first byte of a token. It fixes the layout, the grammar and the turn rule. Every format has
	// the same header and cipher, so that a node can tell a later one from a forgery.
	formatVersion = 7
	// minNativeVersion is the earliest format whose payloads are valid in formatVersion, and need no conversion.
	minNativeVersion = 6

	keyPrefix   = "fsk1."
	keySize     = 32
	keyIDSize   = 2
	headerSize  = 1 + keyIDSize
	sivSize     = 16
	maxKeyCount = 1000

	// maxPayloadSize is the largest plaintext whose token has at most api.MaxTokenLength characters.
	maxPayloadSize = api.MaxTokenLength*6/8 - headerSize - sivSize
)

var encoding = base64.RawURLEncoding.Strict()

var scratchPool = sync.Pool{New: func() any { return new([api.MaxTokenLength + 1]byte) }}

// getScratch returns a buffer that holds a token in any of its forms.
func getScratch() *[api.MaxTokenLength + 1]byte {
	return scratchPool.Get().(*[api.MaxTokenLength + 1]byte)
}

// KeyRing holds the token keys. The first key seals, and every key opens. It is safe for concurrent use.
type KeyRing struct {
	keys []key
}

type key struct {
	secret []byte
	// header is the format version and the key id. It precedes the ciphertext and is authenticated with it.
	header []byte
	cipher *subtle.AESSIV
}

// GenerateKey returns a new random key as one line of a key file.
func GenerateKey() string {
	secret := make([]byte, keySize)
	_, _ = rand.Read(secret) // crypto/rand.Read does not fail.
	return keyPrefix + encoding.EncodeToString(secret)
}

// LoadKeyRing reads the key file at path.
func LoadKeyRing(path string) (*KeyRing, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read token_key_file: %w", err)
	}
	ring, err := ParseKeyRing(text)
	if err != nil {
		return nil, fmt.Errorf("token_key_file %s: %w", path, err)
	}
	return ring, nil
}

// ParseKeyRing parses one key a line. Blank lines and comments, which start with '#', are ignored.
func ParseKeyRing(text []byte) (*KeyRing, error) {
	lines, err := linefile.SplitLines(text)
	if err != nil {
		return nil, err
	}
	ring := &KeyRing{}
	for index, line := range lines {
		line, _, _ = strings.Cut(line, "#")
		line = strings.TrimSpace(line)
		if line == "" {
			continue
		}
		parsed, err := parseKey(line)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", index+1, err)
		}
		ring.keys = append(ring.keys, parsed)
		if len(ring.keys) > maxKeyCount {
			return nil, fmt.Errorf("more than %d keys", maxKeyCount)
		}
	}
	if len(ring.keys) == 0 {
		return nil, errors.New("no key found; create one with `fedsearch keygen`")
	}
	return ring, nil
}

func parseKey(line string) (key, error) {
	encoded, hasPrefix := strings.CutPrefix(line, keyPrefix)
	secret, err := encoding.DecodeString(encoded)
	if !hasPrefix || err != nil || len(secret) != keySize {
		return key{}, fmt.Errorf("expected a key from `fedsearch keygen`: %q and %d base64url characters",
			keyPrefix, encoding.EncodedLen(keySize))
	}
	cipher, err := subtle.NewAESSIV(deriveKey(secret, "token", subtle.AESSIVKeySize))
	if err != nil {
		return key{}, fmt.Errorf("create cipher: %w", err)
	}
	header := append([]byte{formatVersion}, deriveKey(secret, "key id", keyIDSize)...)
	return key{secret: secret, header: header, cipher: cipher}, nil
}

func deriveKey(secret []byte, purpose string, size int) []byte {
	derived, err := hkdf.Key(sha256.New, secret, nil, "fedsearch "+purpose, size)
	if err != nil {
		panic(err) // hkdf.Key fails only for a size above 8,160 bytes.
	}
	return derived
}

// DeriveKeys returns one key of size bytes for each key of the ring, in order. Keys of different purposes are
// independent of each other and of the keys that seal tokens.
func (r *KeyRing) DeriveKeys(purpose string, size int) [][]byte {
	derived := make([][]byte, len(r.keys))
	for index := range r.keys {
		derived[index] = deriveKey(r.keys[index].secret, "derived "+purpose, size)
	}
	return derived
}

// encrypt returns the token that holds payload, which has the format version. Equal payloads give equal tokens.
func (r *KeyRing) encrypt(version byte, payload []byte) (string, error) {
	first := &r.keys[0]
	header := first.header
	if version != header[0] {
		header = append([]byte{version}, header[1:]...)
	}
	ciphertext, err := first.cipher.EncryptDeterministically(payload, header)
	if err != nil {
		return "", fmt.Errorf("encrypt token: %w", err)
	}
	// The header is one whole base64 group, so the two parts can be encoded separately.
	scratch := getScratch()
	defer scratchPool.Put(scratch)
	return string(encoding.AppendEncode(encoding.AppendEncode(scratch[:0], header), ciphertext)), nil
}

// envelope is a decrypted token.
type envelope struct {
	version byte
	payload []byte
	// isKeyCurrent is true if the first key sealed it.
	isKeyCurrent bool
}

func (r *KeyRing) decrypt(token string) (opened envelope, err error) {
	if len(token) > api.MaxTokenLength {
		return envelope{}, fmt.Errorf("it has %d characters, and a token has at most %d", len(token), api.MaxTokenLength)
	}
	scratch := getScratch()
	defer scratchPool.Put(scratch)
	sealed, err := encoding.AppendDecode(scratch[:0], []byte(token))
	if err != nil || len(sealed) < headerSize+sivSize {
		return envelope{}, errors.New("it is truncated or is not base64url text")
	}
	err = errors.New("its key is not in token_key_file: the key was retired, or another deployment issued the token")
	for index := range r.keys {
		candidate := &r.keys[index]
		if !bytes.Equal(sealed[1:headerSize], candidate.header[1:]) {
			continue
		}
		if payload, err := candidate.cipher.DecryptDeterministically(sealed[headerSize:], sealed[:headerSize]); err == nil {
			return envelope{version: sealed[0], payload: payload, isKeyCurrent: index == 0}, nil
		}
		err = errors.New("its signature does not match: it was altered or truncated")
	}
	return envelope{}, err
}
