package export

import (
	"bufio"
	"context"
	"errors"
	"io"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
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
	return messageIdentity{time: record.FormatValue(getField("time")), subject: normalizeSubject(record.FormatValue(getField("subject")))}
}

// normalizeSubject hides that releases differ in how they unfold a subject, and in whether they decode a truncated encoded word.
func normalizeSubject(subject string) string {
	return strings.Join(strings.Fields(email.DecodeWords(subject)), "")
}

// peekHeader returns the header of the message in body, which is empty if it is malformed. It consumes nothing.
func peekHeader(body *bufio.Reader) (email.Header, error) {
	start, err := body.Peek(body.Size())
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	header, _ := email.ParseHeader(start)
	return header, nil
}

func (d *downloader) fetchFields(ctx context.Context, item *Item) (*record.Record, error) {
	row, err := d.server.FetchRecord(ctx, d.getPresentReference(item))
	if err != nil {
		return nil, err
	}
	fields := new(record.Record)
	_, err = fields.ParseFields(row.Fields)
	return fields, err
}

// verifyMessageIdentity returns not_found if the id of item belongs to another message by now. header is that of the download.
func (d *downloader) verifyMessageIdentity(ctx context.Context, item *Item, header email.Header) error {
	if item.identity.messageID != "" && trimMessageID(header.Get("Message-ID")) == item.identity.messageID {
		return nil
	}
	if item.IsUnsearched && item.identity.messageID == "" && item.identity.subject == "" { // The source has withheld the header from the row.
		return nil
	}
	fields, err := d.fetchFields(ctx, item)
	if err != nil {
		return err
	}
	present := readMessageIdentity(fields.GetValue)
	if isTimeOfEarlierRules(item.identity.time, header.Get("Date")) {
		present.time = item.identity.time
	}
	if d.isFormat1Walk && isDateUnreadableInFormat1(header) && item.body.matchesRecord(fields.GetValue) {
		present.time = item.identity.time
	}
	if d.isFormat1Walk && isFormat1Subject(item.identity.subject, header) {
		present.subject = item.identity.subject
	}
	if present != item.identity {
		return api.NewProblem(api.CodeNotFound, "the id belongs to another message than the exported row; its folder may have been restored")
	}
	return nil
}

// isTimeOfEarlierRules reports whether a walk that an earlier release began reads dateHeader as rowTime.
func isTimeOfEarlierRules(rowTime, dateHeader string) bool {
	expected, _ := record.ParseRFC3339([]byte(rowTime))
	return slices.ContainsFunc([]source.KeyRules{source.KeyRulesFormat1, source.KeyRulesFormat3, source.KeyRulesCurrent}, func(rules source.KeyRules) bool {
		actual, isDate := email.ParseDateWithRules(email.Header{"Date": {dateHeader}}, rules)
		return isDate && actual.Equal(expected)
	})
}
