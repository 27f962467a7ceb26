package ledger

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	messageIDField = "message_id"
	custodianField = "custodian"
	// unsearchableField is query.UnsearchablePartsField, whose package the client does not import.
	unsearchableField = "unsearchable_parts"
	// unsearchedField is query.UnsearchedFieldsMember.
	unsearchedField = "unsearched_fields"
	// unservedPartitionID ends the id of the row that stands for a partition of a REST source.
	unservedPartitionID = "unsearchable"
	// unreadIndexesID is the id of the row that stands for the unreadable indexes of an OpenSearch source.
	unreadIndexesID = "(unread)"
)

var (
	// headerFields identify a message. They are few, since releases differ in how they decode others.
	headerFields = []string{messageIDField, "time"}
	// fallbackHeaderFields replaces headerFields for a row without a Message-ID.
	fallbackHeaderFields = []string{"time", "from", "subject"}
	// messageContentFields and the mailbox distinguish messages that share their headerFields. A move changes none of them.
	messageContentFields = []string{"from", "subject", "to", "cc", "text", "attachments"}
)

// Fields gives the JSON text of a row's fields.
type Fields interface {
	// GetValue returns nil for a field that the row lacks.
	GetValue(name string) []byte
	ListMembers() []record.Member
}

// ParsedFields implements Fields for a JSON object.
type ParsedFields struct{ *record.Record }

func (p ParsedFields) ListMembers() []record.Member { return p.Members }

// Identity holds the hashes of one row. It is valid only for the ledger that has computed it.
type Identity struct {
	table *table
	entry
	// isRefusedContainer is true if the row stands for a container whose rows the walk lacks.
	isRefusedContainer bool
	// lacksHeader is true if the source has withheld the fields that identify a message.
	lacksHeader bool
	// headerWithoutMailbox differs from header only in a ledger of version 0.7.0, whose source may have had no custodian.
	headerWithoutMailbox uint32
	mailboxHash          uint32
}

// IsMail reports whether the row has a UIDVALIDITY, so that a move gives it another id.
func (i Identity) IsMail() bool { return i.uidValidity != 0 }

// GetMailKey returns hashes of the mailbox and of the content of a mail, which a move does not change.
func (i Identity) GetMailKey() (mailboxHash uint32, fingerprint uint64) {
	return i.mailboxHash, i.getFingerprint()
}

// HasStableID reports whether StatusNew proves that the ledger has the row under no other id either.
func (i Identity) HasStableID() bool {
	return !i.IsMail() && !i.table.isRescoped && !i.table.hasRepeatedID
}

// IdentifyRow returns the identity of a row as the API returns it.
func (l *Ledger) IdentifyRow(row *api.Row) Identity {
	if _, err := l.parsed.ParseFields(row.Fields); err != nil {
		l.parsed.Members = nil // Fields that are no object identify nothing.
	}
	return l.Identify(row.Source, row.ID, ParsedFields{&l.parsed})
}

// Identify returns the identity of a row. It is the same for a row that was read back from JSON Lines or from CSV.
func (l *Ledger) Identify(sourceName, id string, fields Fields) Identity {
	row := Identity{table: l.getTable(sourceName), entry: entry{id: l.hashID(id)}}
	row.uidValidity, row.isRefusedContainer = GetUIDValidity(fields), IsRefusedContainer(id, fields)
	names := fallbackHeaderFields
	if record.FormatValue(fields.GetValue(messageIDField)) != "" {
		row.flags, names = flagHasMessageID, headerFields
	}
	row.lacksHeader = row.flags&flagHasMessageID == 0 && bytes.Contains(fields.GetValue(unsearchedField), []byte(`"subject"`))
	// The custodian is a setting, so it only pairs moves, and does not decide whether a mail is the one that its id had.
	contentMailbox := getMailbox(fields)
	row.mailboxHash = uint32(xxh3.Hash(contentMailbox))
	row.headerWithoutMailbox = l.hashFields(fields, nil, names)
	if row.header = row.headerWithoutMailbox; !l.hasMailboxInContent {
		row.header, contentMailbox = l.hashFields(fields, contentMailbox, names), nil
	}
	if row.IsMail() || row.flags&flagHasMessageID != 0 {
		row.content = l.hashFields(fields, contentMailbox, messageContentFields)
	} else {
		row.content = l.hashAllFields(fields)
	}
	return row
}

// GetUIDValidity is api.Row.GetUIDValidity for fields that are already parsed.
func GetUIDValidity(fields Fields) uint32 {
	if text := fields.GetValue(api.UIDValidityField); text != nil {
		if value, err := strconv.ParseUint(string(text), 10, 32); err == nil {
			return uint32(value)
		}
	}
	return 0
}

// IsRefusedContainer reports whether a row stands for others that its source has not served: an IMAP folder or mailbox, a directory,
// a partition of a REST source, or the indexes of an OpenSearch source.
func IsRefusedContainer(id string, fields Fields) bool {
	parts, withheldNames := fields.GetValue(unsearchableField), fields.GetValue(unsearchedField)
	if parts == nil || fields.GetValue(api.UIDValidityField) != nil {
		return false
	}
	containsText := func(value []byte, text string) bool { return bytes.Contains(value, []byte(text)) }
	isFolder := containsText(parts, `"folder: refused`) || containsText(parts, `"mailbox: refused`) || withheldNames != nil && containsText(parts, `"folder: `)
	isDirectory := containsText(withheldNames, `"key"`) && containsText(withheldNames, `"size"`)
	return isFolder || isDirectory || id == unreadIndexesID || strings.HasSuffix(id, unservedPartitionID)
}

// ListRefusedPartitionIDs returns the ids of the rows that would stand for the partition of the row with id, which ends at one of its colons.
func ListRefusedPartitionIDs(id string) (ids []string) {
	for index, character := range id {
		if character == ':' {
			ids = append(ids, id[:index+1]+unservedPartitionID)
		}
	}
	return ids
}

// getMailbox returns the JSON text of the login, which is the first value of the custodian.
func getMailbox(fields Fields) []byte {
	values, isArray := bytes.CutPrefix(fields.GetValue(custodianField), []byte("["))
	if length, err := record.SkipValue(values); isArray && err == nil {
		return values[:length]
	}
	return values
}

// hashFields hashes firstValue and the value of each of names.
func (l *Ledger) hashFields(fields Fields, firstValue []byte, names []string) uint32 {
	l.buffer = appendValue(l.buffer[:0], firstValue)
	for _, name := range names {
		l.buffer = appendValue(l.buffer, fields.GetValue(name))
	}
	return l.hashBuffer()
}

// hashAllFields depends neither on the order of the fields nor on empty ones, which a CSV does not keep.
func (l *Ledger) hashAllFields(fields Fields) (sum uint32) {
	for _, member := range fields.ListMembers() {
		if text := string(member.Value); text != "" && text != "null" && text != `""` {
			l.buffer = append(appendValue(l.buffer[:0], member.Value), member.Name...)
			sum += l.hashBuffer()
		}
	}
	return sum
}

func (l *Ledger) hashBuffer() uint32 {
	return uint32(xxh3.HashSeed(l.buffer, binary.LittleEndian.Uint64(l.salt[:])))
}

// appendValue appends the text of a JSON value, and its length.
func appendValue(buffer, value []byte) []byte {
	start := len(buffer)
	switch {
	case len(value) == 0 || value[0] == 'n':
	case value[0] == '"':
		buffer = record.AppendUnescaped(buffer, value[1:len(value)-1])
	default:
		buffer = append(buffer, value...)
	}
	return binary.LittleEndian.AppendUint32(buffer, uint32(len(buffer)-start))
}
