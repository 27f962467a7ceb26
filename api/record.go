package api

import (
	"bytes"
	"encoding/json"
)

// MaxRecordIDBytes bounds the id in a request for one record.
const MaxRecordIDBytes = 8 << 10

// UIDValidityField is the member of an IMAP row that holds the UIDVALIDITY of its folder, as a number, and the
// parameter that passes it to GET /v1/records and /v1/records/content.
const UIDValidityField = "uid_validity"

// RecordReference identifies one row. Its members are the parameters of GET /v1/records and /v1/records/content.
type RecordReference struct {
	Source string `json:"source"`
	ID     string `json:"id"`
	// UIDValidity, unless 0, restricts the reference to a row with this UIDValidityField. An IMAP server can give
	// the id to another message, but only under another UIDVALIDITY.
	UIDValidity uint32 `json:"uid_validity,omitempty"`
}

// GetReference returns the identity of the row.
func (r *Row) GetReference() RecordReference {
	return RecordReference{Source: r.Source, ID: r.ID, UIDValidity: r.GetUIDValidity()}
}

// GetUIDValidity returns the UIDValidityField of the row, or 0 if it has none.
func (r *Row) GetUIDValidity() uint32 {
	var fields struct {
		UIDValidity uint32 `json:"uid_validity"`
	}
	if !bytes.Contains(r.Fields, []byte(`"`+UIDValidityField+`"`)) || json.Unmarshal(r.Fields, &fields) != nil {
		return 0
	}
	return fields.UIDValidity
}
