package client

import (
	"iter"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/record"
)

// MessageIDField is the field that the copies of one message share, in whichever mailbox or source they are.
const MessageIDField = "message_id"

// CopyGroup is the rows that have one Message-ID, in the order in which they were added.
type CopyGroup struct {
	// MessageID has no angle brackets.
	MessageID string                `json:"message_id"`
	Rows      []api.RecordReference `json:"rows"`
}

// CopyIndex finds the copies of one message among the rows of a walk. It keeps the source, the id and the Message-ID
// of each message. A sender chooses the Message-ID, so a group is a reason to compare its rows, not to discard any.
// The zero value is empty.
type CopyIndex struct {
	groups           []CopyGroup
	indexByMessageID map[string]int
}

// AddRow adds a row. One without a Message-ID is ignored.
func (c *CopyIndex) AddRow(row api.Row) {
	var fields record.Record
	if _, err := fields.ParseFields(row.Fields); err == nil {
		c.AddReference(row.GetReference(), record.FormatValue(fields.GetValue(MessageIDField)))
	}
}

// AddReference is AddRow for a caller that has already read the field MessageIDField.
func (c *CopyIndex) AddReference(reference api.RecordReference, messageID string) {
	messageID = strings.Trim(messageID, "<> \t\r\n")
	if messageID == "" {
		return
	}
	index, isKnown := c.indexByMessageID[messageID]
	if !isKnown {
		if c.indexByMessageID == nil {
			c.indexByMessageID = map[string]int{}
		}
		index = len(c.groups)
		c.indexByMessageID[messageID] = index
		c.groups = append(c.groups, CopyGroup{MessageID: messageID})
	}
	c.groups[index].Rows = append(c.groups[index].Rows, reference)
}

// IterateGroups yields each message that has several rows, in the order of their first rows. A row that was added
// twice, as after restart_sources, counts once.
func (c *CopyIndex) IterateGroups() iter.Seq[CopyGroup] {
	return func(yield func(CopyGroup) bool) {
		for _, group := range c.groups {
			isListed := map[api.RecordReference]bool{}
			group.Rows = slices.DeleteFunc(slices.Clone(group.Rows), func(reference api.RecordReference) bool {
				wasListed := isListed[reference]
				isListed[reference] = true
				return wasListed
			})
			if len(group.Rows) > 1 && !yield(group) {
				return
			}
		}
	}
}
