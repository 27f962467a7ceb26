package imap

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/content/rowfit"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

type messageState uint8

const (
	statePending messageState = iota
	// stateNeedsSections follows the first FETCH of a large message.
	stateNeedsSections
	stateBuilt
	// stateGone is that of a message that its folder no longer has.
	stateGone
)

// message is a message on its way to a row.
type message struct {
	location
	owner mailbox
	// cursor follows the message, and keyTime is the time that ranks it in a time order. A located message has neither.
	cursor  []byte
	keyTime time.Time
	// locator is set for a located message, and sectionNames lists the sections that it names.
	locator      string
	sectionNames []string
	// mayRepeat is true if the walk may have delivered the message before.
	mayRepeat bool
	// precedesCopy and hasReversibleCursor are those of source.Row.
	precedesCopy, hasReversibleCursor bool
	// folderCopies, if set, is the result of findFolderCopies. The row names all of them, and has the id from before the copy.
	folderCopies []folder

	// needsFields is true if selectRowFields could not read the header.
	needsFields bool

	state       messageState
	folderName  string
	uidValidity uint32
	// parsedTime is the time in the first FETCH.
	parsedTime time.Time
	// draft is set in stateNeedsSections.
	draft *draft
	// index, cost and row belong to the batch.
	index, cost int
	row         source.Row
}

func (m *message) isFinished() bool { return m.state == stateBuilt || m.state == stateGone }

// describeFolder returns the folder key in the row's id, and the values of its field folder.
func (m *message) describeFolder() (key uint32, names []string) {
	if len(m.folderCopies) == 0 {
		return m.folderKey, []string{m.folderName}
	}
	for _, copied := range m.folderCopies {
		names = append(names, copied.name)
	}
	return m.folderCopies[0].alternateKey, names
}

func listFolderKeys(messages []*message) (keys []uint32) {
	for _, current := range messages {
		keys = append(keys, current.folderKey)
	}
	return slices.Compact(slices.Sorted(slices.Values(keys)))
}

// draft is the content of a message that has no row yet.
type draft struct {
	root *email.Part
	// rawHeader is nil unless the request reads the body.
	rawHeader []byte
	// usesStructure is true if root follows the server's BODYSTRUCTURE although the request depends on the body.
	usesStructure bool
	// defaultEncoded lists the parts of a multipart for which the server reports 7bit. fetched is missing before planPartHeaders.
	defaultEncoded, fetched []section
	// time is zero for a message that the server does not send.
	time time.Time
	// missing lists the sections that root lacks. attachmentBytes is the size of the attachments in them.
	missing           []section
	attachmentBytes   int
	unsearchableParts []string
	// unsearchedFields is set if the server has withheld the message or a section, and isPlaceholder if root is its notice of that.
	unsearchedFields []string
	isPlaceholder    bool
	reservedBytes    int
}

func (r *request) getUnixTime(header email.Header, items *fetchedItems) int64 {
	return r.getUnixTimeOfDate(header.Get("Date"), items)
}

func (r *request) getUnixTimeOfDate(value string, items *fetchedItems) int64 {
	if r.options.TimeSource == timeFromDate {
		if date, ok := email.ParseDateValue(value, r.KeyRules); ok {
			return date.Unix()
		}
	}
	return r.limitUnixTime(max(0, items.parseArrival().Unix()))
}

// maxUnixTime is the last second that RFC 3339 can express in UTC. The offset of an INTERNALDATE can exceed it.
const maxUnixTime = 253_402_300_799

// limitUnixTime keeps the rank of a message within the times that its row can show, unless the walk began without that rule.
func (r *request) limitUnixTime(unixTime int64) int64 {
	if r.UsesContract {
		return min(unixTime, maxUnixTime)
	}
	return unixTime
}

// parseDraft reads the first FETCH of a message. It returns nil if the server has left out what any row needs.
func (r *request) parseDraft(items *fetchedItems, folderName string) *draft {
	if !items.hasHeader() {
		return nil
	}
	parsed := &draft{root: items.parseHeader(), rawHeader: items.sections[rawHeaderSection]}
	header := parsed.root.Header
	parsed.time = time.Unix(r.getUnixTime(header, items), 0)
	if max(len(items.sections[headerSection]), len(parsed.rawHeader)) >= maxHeaderBytes {
		parsed.unsearchableParts = append(parsed.unsearchableParts, "header: too large")
	}
	body := items.sections[textSection]
	if body == nil && !items.structure.GetElement(0).IsList && !parsed.root.IsMessage() {
		body = items.sections[firstPartSection]
	}
	if isPlaceholderHeader(header) || bytes.HasPrefix(body, []byte(placeholderText)) {
		parsed.isPlaceholder = isMailFolder(folderName)
		parsed.unsearchableParts = append(parsed.unsearchableParts, "message: replaced by the server")
	}
	if parsed.isPlaceholder {
		parsed.unsearchedFields = r.listMessageFields()
	}
	if body != nil && len(body) <= smallMessageBytes {
		parsed.root.Body = body
		return parsed
	}
	if !items.structure.IsList {
		return nil
	}
	if r.dependsOnBody(parsed.root, items) {
		if whole, fits := planWholeBody(parsed.root, items.structure, r.getMaxTextBytes(), r.maxAttachmentBytes); fits {
			parsed.missing = []section{whole}
			textBytes, totalBytes := countLeafBytes(items.structure, 0)
			parsed.attachmentBytes = totalBytes - textBytes
			return parsed
		}
		parsed.usesStructure = true
	}
	planner := sectionPlanner{readsAttachments: r.readsAttachments, readsImages: r.recognizer != nil, fetched: items.sections}
	parsed.root = planner.buildMessage(items.structure, "", scope{})
	setHeader(parsed.root, header)
	parsed.defaultEncoded = planner.defaultEncoded
	parsed.missing = planner.selectSections(r.getMaxTextBytes(), r.maxAttachmentBytes)
	parsed.attachmentBytes = countAttachmentBytes(parsed.missing)
	return parsed
}

// dependsOnBody reports whether the body of root can decide whether it passes the residual filter.
func (r *request) dependsOnBody(root *email.Part, items *fetchedItems) bool {
	return r.readsBody || (r.readsJournalReports && root.IsJournalReport()) ||
		(r.residual != nil && email.NeedsBodyCharset(string(items.joinFields())))
}

// getMaxTextBytes bounds the text that is searched of one message, which may be far longer than its row.
func (c *connector) getMaxTextBytes() int { return computeMaxTextBytes(c.capabilities.MaxRowBytes) }

func computeMaxTextBytes(maxRowBytes int) int {
	return min(max(16*maxRowBytes, 1<<20), wire.MaxLiteralBytes)
}

// buildRow returns the row of a message. One that fails the residual filter is reduced to its id and its time, so that a
// request can scan thousands of them.
func (o *operation) buildRow(built *message, parsed *draft) (row source.Row, err error) {
	var readFile email.FileReader
	if o.readsAttachments {
		readFile, parsed.root.ReadsImages = o.readFile, o.recognizer != nil
	}
	account := extract.BufferAccount{Memory: o.memory}
	defer account.Release()
	parsed.root.Account = reading.Account{Context: o.ctx, Reserve: account.Reserve}
	content, err := parsed.root.Extract(readFile)
	if err != nil {
		return row, err
	}
	content.UnsearchableParts = append(content.UnsearchableParts, parsed.unsearchableParts...)
	isCut := slices.ContainsFunc(content.UnsearchableParts, func(part string) bool { return strings.HasSuffix(part, ": too large") })
	if parsed.usesStructure && o.readsAttachments && !isCut {
		content.UnsearchableParts = append(content.UnsearchableParts, "message: too large")
	}
	document := o.newDocument(built, parsed.time)
	members, _ := memberPool.Get().(*[]rowfit.Member)
	defer releaseMembers(members)
	// Finding the attachments that match takes as long as the screen, which does not need them.
	isScreenedFirst, residual := o.screen != nil && len(content.Attachments) > 0, o.Residual
	if isScreenedFirst {
		residual = query.NewConstant(true)
	}
	*members = o.appendMembers(*members, built, parsed, &content, residual)
	if document.Members = *members; document.IsRejectedBy(o.screen) {
		return buildExcludedRow(document, 0)
	}
	if isScreenedFirst {
		document.Members = o.appendMembers(nil, built, parsed, &content, o.Residual)
	}
	if err := document.BuildRow(&row.Record, o.capabilities.MaxRowBytes, o.Residual); err != nil {
		return row, err
	}
	// After a cancellation the result is a superset, which the caller filters again.
	matcher := o.residual.WithGuard(source.NewGuard(o.ctx, o.memory))
	if matcher != nil && !matcher.Match(&row.Record) {
		if parsed.isPlaceholder {
			// A term under NOT may have matched the notice, which says nothing about the message.
			return o.buildRow(built, &draft{
				root: email.NewPart(email.Header{}, nil), time: parsed.time, unsearchableParts: parsed.unsearchableParts, unsearchedFields: parsed.unsearchedFields,
			})
		}
		return buildExcludedRow(document, row.FindUnreadReason(matcher))
	}
	switch {
	case built.locator != "":
		row.Locator = []byte(built.locator)
	case document.Time.Equal(parsed.time):
		row.Locator = o.layout.encodeLocator(built.location, parsed.listBodySections())
	}
	return row, nil
}

// newDocument returns the document of built without members.
func (r *request) newDocument(built *message, parsedTime time.Time) rowfit.Document {
	folderKey, _ := built.describeFolder()
	document := rowfit.Document{ID: r.layout.formatID(built.owner, folderKey, built.uid), Time: parsedTime}
	if !built.keyTime.IsZero() {
		// The two differ only if the server has sent the message once and not the other time.
		document.Time = built.keyTime
	}
	return document
}

// memberPool holds empty slices of members, which are a third of what a scan would allocate.
var memberPool = sync.Pool{New: func() any { return new([]rowfit.Member) }}

func releaseMembers(members *[]rowfit.Member) {
	clear(*members)
	*members = (*members)[:0]
	memberPool.Put(members)
}

// appendMembers appends the members of the row of built to members. residual is that of Content.ListMembers.
func (o *operation) appendMembers(
	members []rowfit.Member, built *message, parsed *draft, content *email.Content, residual query.Filter,
) []rowfit.Member {
	uidValidity := strconv.FormatUint(uint64(built.uidValidity), 10)
	members = append(members, rowfit.Member{Name: api.UIDValidityField, Values: []string{uidValidity}, IsNumber: true})
	otherParties := parsed.root.ListOtherParties(content.Text)
	members = append(parsed.root.AppendHeaderMembers(members), otherParties.ListMembers(email.FieldOtherParties)...)
	members = append(members, content.ListMembers(residual, source.NewGuard(o.ctx, o.memory))...)
	if o.layout.hasFolders {
		_, folderNames := built.describeFolder()
		members = append(members, rowfit.Member{Name: fieldFolder, Values: folderNames, IsScalar: true}, built.owner.getCustodian())
	}
	return append(members, rowfit.Member{Name: query.UnsearchedFieldsMember, Values: parsed.unsearchedFields})
}

func buildExcludedRow(document rowfit.Document, reason source.UnreadReason) (source.Row, error) {
	row := source.Row{Excluded: true}
	err := rowfit.Document{ID: document.ID, Time: document.Time}.Encode(&row.Record)
	if err == nil && reason != 0 {
		row.SetMember([]byte(source.UnreadReasonMember), reason.AppendJSON(nil))
	}
	return row, err
}

func (o *operation) readFile(name, mediaType string, content []byte) ([]email.Attachment, []string, error) {
	if o.recognizer != nil {
		defer source.GetMonitor(o.ctx).SuspendTimeout()()
	}
	result, err := o.extractor.ReadFile(o.ctx, extract.File{Name: name, MediaType: mediaType, Content: content})
	return result.Texts, result.UnsearchableParts, err
}
