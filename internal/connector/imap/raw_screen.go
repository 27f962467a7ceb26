package imap

import (
	"bytes"
	"strconv"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

// screenMessage reports whether the first FETCH of a message proves, before any extraction, that its row fails the residual filter
// and has no unsearchable part. It then sets parsedTime. The result depends only on the message and the filter.
func (r *request) screenMessage(fetched *message, items *fetchedItems) (isRejected bool) {
	rawHeader, body := items.sections[rawHeaderSection], items.sections[textSection]
	if r.screen == nil || !items.hasArrival || body == nil || len(body) > smallMessageBytes || len(rawHeader) > smallMessageBytes ||
		bytes.Contains(rawHeader, []byte(placeholderWord)) || bytes.HasPrefix(body, []byte(placeholderText)) {
		return false
	}
	scan := match.SourceScan{Screen: r.screen}
	date, isDecided := email.ScreenRaw(&scan, rawHeader, body)
	if !isDecided {
		return false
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
	if isRejected = r.screen.Rejects(&scan.State); isRejected {
		fetched.parsedTime = time.Unix(r.getUnixTimeOfDate(date, items), 0)
	}
	return isRejected
}
