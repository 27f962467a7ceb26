package imap

import (
	"bytes"
	"strconv"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

// maxScreenedBytes keeps a screen, which cannot be canceled, within a few milliseconds.
const maxScreenedBytes = 1 << 20

// screenMessage reports whether the header and the whole body of a message prove, before any extraction, that its row fails the
// residual filter and has no unsearchable part. date is that of email.ScreenRaw.
func (r *request) screenMessage(fetched *message, rawHeader, body []byte) (date string, isRejected bool) {
	if r.screen == nil || body == nil || len(body) > maxScreenedBytes || len(rawHeader) > smallMessageBytes ||
		bytes.Contains(rawHeader, []byte(placeholderWord)) || bytes.HasPrefix(body, []byte(placeholderText)) {
		return "", false
	}
	scan := match.SourceScan{Screen: r.screen}
	date, isDecided := email.ScreenRaw(&scan, rawHeader, body)
	if !isDecided {
		return "", false
	}
	// These are the members of appendMembers that do not come from the message.
	scan.AddRuns(strconv.AppendUint(make([]byte, 0, len("4294967295")), uint64(fetched.uidValidity), 10))
	if r.layout.hasFolders {
		_, folderNames := fetched.describeFolder()
		for _, value := range append(folderNames, fetched.owner.getCustodian().Values...) {
			scan.State.HasUnknownAddress = scan.State.HasUnknownAddress || match.IsUnreadableAddress(value)
			r.screen.AddText(&scan.State, reading.Text{Value: value})
		}
	}
	return date, r.screen.Rejects(&scan.State)
}

// screenStart is screenMessage for the first FETCH of a message. It sets parsedTime if it rejects the message.
func (r *request) screenStart(fetched *message, items *fetchedItems) (isRejected bool) {
	if !items.hasArrival || len(items.sections[textSection]) > smallMessageBytes {
		return false
	}
	date, isRejected := r.screenMessage(fetched, items.sections[rawHeaderSection], items.sections[textSection])
	if isRejected {
		fetched.parsedTime = time.Unix(r.getUnixTimeOfDate(date, items), 0)
	}
	return isRejected
}

// screenDraft is screenMessage for a large message whose body has arrived as one section.
func (r *request) screenDraft(fetched *message, parsed *draft) (isRejected bool) {
	isWhole := len(parsed.missing) == 1 && parsed.missing[0].name == textSection && !parsed.usesStructure && !parsed.root.IsCut
	if isWhole && parsed.root.Children == nil && len(parsed.unsearchableParts) == 0 {
		_, isRejected = r.screenMessage(fetched, parsed.rawHeader, parsed.root.Body)
	}
	return isRejected
}
