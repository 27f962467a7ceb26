package client

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"

	"github.com/fedsearch/fedsearch/api"
)

// A catch-up yields no edit of a row, but it does yield a row whose content was withheld once its source serves it.

func isWithheld(row *api.Row) bool {
	var fields struct {
		Names []json.RawMessage `json:"unsearched_fields"`
	}
	return bytes.Contains(row.Fields, []byte(`"unsearched_fields"`)) && json.Unmarshal(row.Fields, &fields) == nil && len(fields.Names) > 0
}

func (l *Ledger) hashReference(row *api.Row) string {
	return hex.EncodeToString(l.rows.HashScope(fmt.Sprintf("%q %q %d", row.Source, row.ID, row.GetUIDValidity())))
}

// recordDelivery notes whether the caller has row with or without its content.
func (l *Ledger) recordDelivery(row *api.Row) {
	switch {
	case isWithheld(row):
		if l.state.WithheldRows == nil {
			l.state.WithheldRows = map[string]bool{}
		}
		l.state.WithheldRows[l.hashReference(row)] = true
	case len(l.state.WithheldRows) > 0:
		delete(l.state.WithheldRows, l.hashReference(row))
	}
}

// isServedVersion reports whether row has the content that its last delivery lacked.
func (l *Ledger) isServedVersion(row *api.Row) bool {
	return len(l.state.WithheldRows) > 0 && l.state.WithheldRows[l.hashReference(row)] && !isWithheld(row)
}
