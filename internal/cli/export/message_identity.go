package export

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net/mail"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/record"
)

// maxComparedHeaderBytes bounds the start of an original in which its Message-ID is sought.
const maxComparedHeaderBytes = 64 << 10

// messageIdentity holds fields of a message that never change. An id alone can pass to another message: a folder that is
// restored from a backup numbers its messages again.
type messageIdentity struct {
	messageID string
	// time and subject are set only without a messageID.
	time, subject string
}

func trimMessageID(text string) string { return strings.Trim(text, "<> \t\r\n") }

func readMessageIdentity(getField func(name string) []byte) messageIdentity {
	if messageID := trimMessageID(record.FormatValue(getField(client.MessageIDField))); messageID != "" {
		return messageIdentity{messageID: messageID}
	}
	return messageIdentity{time: record.FormatValue(getField("time")), subject: record.FormatValue(getField("subject"))}
}

// hasMessageID reports whether the header of the message in body shows that it is the message of identity. It consumes nothing.
func hasMessageID(body *bufio.Reader, identity messageIdentity) (bool, error) {
	start, err := body.Peek(body.Size())
	if err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	message, err := mail.ReadMessage(bytes.NewReader(start))
	return err == nil && identity.messageID != "" && trimMessageID(message.Header.Get("Message-ID")) == identity.messageID, nil
}

// verifyMessageIdentity returns not_found if the id of item belongs to another message by now.
func (d *downloader) verifyMessageIdentity(ctx context.Context, item *Item) error {
	row, err := d.server.FetchRecord(ctx, item.RecordReference)
	if err != nil {
		return err
	}
	var fields record.Record
	if _, err := fields.ParseFields(row.Fields); err != nil {
		return err
	}
	if readMessageIdentity(fields.GetValue) != item.identity {
		return api.NewProblem(api.CodeNotFound, "the id belongs to another message than the exported row; its folder may have been restored")
	}
	return nil
}
