package record

import (
	"slices"
	"time"
)

// Builder builds rows for connectors whose sources do not reply in the native row format. The zero value is ready
// for Reset. It ignores a member called "id", so that a source's field cannot replace the row's identity.
type Builder struct {
	buffer []byte
	err    error
}

// Reset starts a row. It overwrites the storage of the Record that the previous Finish filled.
func (b *Builder) Reset(id string) {
	b.buffer = AppendString(append(b.buffer[:0], `{"id":`...), id)
	b.err = nil
}

// Grow makes space for byteCount more bytes.
func (b *Builder) Grow(byteCount int) { b.buffer = slices.Grow(b.buffer, byteCount) }

// AddString adds a string member.
func (b *Builder) AddString(name, value string) {
	if b.startMember(name) {
		b.buffer = AppendString(b.buffer, value)
	}
}

// AddStrings adds a member that is an array of strings.
func (b *Builder) AddStrings(name string, values []string) {
	if !b.startMember(name) {
		return
	}
	b.buffer = append(b.buffer, '[')
	for index, value := range values {
		if index > 0 {
			b.buffer = append(b.buffer, ',')
		}
		b.buffer = AppendString(b.buffer, value)
	}
	b.buffer = append(b.buffer, ']')
}

// AddTime adds a member that holds value in UTC, in RFC 3339 with full precision.
func (b *Builder) AddTime(name string, value time.Time) {
	if b.startMember(name) {
		b.buffer = append(value.UTC().AppendFormat(append(b.buffer, '"'), time.RFC3339Nano), '"')
	}
}

// AddJSON adds a member whose value is JSON text. Finish fails unless value is exactly one JSON value.
func (b *Builder) AddJSON(name string, value []byte) {
	if !b.startMember(name) {
		return
	}
	start := len(b.buffer)
	// The trailing space terminates a number.
	terminated := append(append(b.buffer, value...), ' ')
	end := scanValue(terminated, skipSpace(terminated, start), 1)
	switch {
	case end == failedTooDeep:
		b.err = ErrTooDeep
	case end < 0 || skipSpace(terminated, end) != len(terminated):
		b.err = ErrSyntax
	default:
		b.buffer = terminated[:end]
	}
}

// Finish parses the row into target, which is valid until the next Reset.
func (b *Builder) Finish(target *Record) error {
	if b.err != nil {
		return b.err
	}
	b.buffer = append(b.buffer, '}')
	_, err := target.Parse(b.buffer)
	return err
}

func (b *Builder) startMember(name string) bool {
	if name == "id" {
		return false
	}
	b.buffer = append(AppendString(append(b.buffer, ','), name), ':')
	return true
}
