package ledger

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
)

// A stored ledger is formatLine, a storedHeader as one line of JSON, the entries of each table, and the SHA-256 of all
// that. An entry is its id hash, its flags, and its three numbers in little-endian order.
const (
	formatLine = "fedsearch-ledger/1\n"
	entryBytes = 24
)

// The errors of Read.
var (
	ErrFormat  = errors.New("the data is not a ledger of the format fedsearch-ledger/1")
	ErrDamaged = errors.New("the ledger is damaged")
)

type storedHeader struct {
	Salt     []byte          `json:"salt"`
	Tables   []storedTable   `json:"sources"`
	Metadata json.RawMessage `json:"metadata"`
	// HasMailboxInContent is that of the Ledger.
	HasMailboxInContent bool `json:"mailbox_in_content,omitempty"`
}

type storedTable struct {
	Source       string `json:"source"`
	EntryCount   uint32 `json:"entry_count"`
	IsRescoped   bool   `json:"rescoped,omitempty"`
	IsPartlyRead bool   `json:"partly_read,omitempty"`
}

// Write stores the ledger, and metadata as JSON.
func (l *Ledger) Write(writer io.Writer, metadata any) (err error) {
	header := storedHeader{Salt: l.salt[:], HasMailboxInContent: l.hasMailboxInContent}
	if header.Metadata, err = json.Marshal(metadata); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(l.tableBySource)) {
		rows := l.tableBySource[name]
		header.Tables = append(header.Tables, storedTable{name, uint32(rows.entryCount), rows.isRescoped, rows.isPartlyRead})
	}
	digest := sha256.New()
	buffered := bufio.NewWriter(io.MultiWriter(writer, digest)) // It keeps its first error until Flush.
	_, _ = buffered.WriteString(formatLine)
	if err := json.NewEncoder(buffered).Encode(header); err != nil {
		return err
	}
	for _, stored := range header.Tables {
		for _, each := range l.tableBySource[stored.Source].iterateEntries() {
			l.buffer = append(append(l.buffer[:0], each.id[:]...), byte(each.flags))
			for _, number := range [...]uint32{each.uidValidity, each.header, each.content} {
				l.buffer = binary.LittleEndian.AppendUint32(l.buffer, number)
			}
			_, _ = buffered.Write(l.buffer)
		}
	}
	if err := buffered.Flush(); err != nil {
		return err
	}
	_, err = writer.Write(digest.Sum(nil))
	return err
}

// Read returns the ledger that Write has stored, and decodes its metadata.
func Read(reader io.Reader, metadata any) (*Ledger, error) {
	buffered, digest := bufio.NewReader(reader), sha256.New()
	hashed := io.TeeReader(buffered, digest)
	if start, err := io.ReadAll(io.LimitReader(hashed, int64(len(formatLine)))); err != nil {
		return nil, err
	} else if string(start) != formatLine {
		return nil, ErrFormat
	}
	var header storedHeader
	line, err := buffered.ReadBytes('\n')
	if err != nil || json.Unmarshal(line, &header) != nil || len(header.Salt) != saltBytes {
		return nil, errors.Join(fmt.Errorf("%w: its header is unreadable", ErrDamaged), err)
	}
	digest.Write(line)
	loaded := &Ledger{salt: [saltBytes]byte(header.Salt), hasMailboxInContent: header.HasMailboxInContent, tableBySource: map[string]*table{}}
	for _, stored := range header.Tables {
		if err := loaded.getTable(stored.Source).readEntries(hashed, stored); err != nil {
			return nil, fmt.Errorf("%w: the entries of source %q: %w", ErrDamaged, stored.Source, err)
		}
	}
	checksum, err := io.ReadAll(io.LimitReader(buffered, sha256.Size+1))
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(checksum, digest.Sum(nil)) || json.Unmarshal(header.Metadata, metadata) != nil {
		return nil, fmt.Errorf("%w: its checksum does not match", ErrDamaged)
	}
	return loaded, nil
}

func (t *table) readEntries(reader io.Reader, stored storedTable) error {
	t.isRescoped, t.isPartlyRead = stored.IsRescoped, stored.IsPartlyRead
	var data [entryBytes]byte
	var last entry
	for range stored.EntryCount {
		if _, err := io.ReadFull(reader, data[:]); err != nil {
			return err
		}
		decoded := entry{
			id: idHash(data[:]), flags: entryFlags(data[11]), uidValidity: binary.LittleEndian.Uint32(data[12:]),
			header: binary.LittleEndian.Uint32(data[16:]), content: binary.LittleEndian.Uint32(data[20:]),
		}
		if decoded == last && decoded.flags&flagRetired == 0 { // A run of zero bytes would take quadratic time to index.
			return errors.New("an entry repeats")
		}
		last = decoded
		t.appendEntry(decoded)
	}
	return nil
}
