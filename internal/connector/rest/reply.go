package rest

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	// headerPrefix marks a path that names a response header.
	headerPrefix      = "header:"
	maxErrorBodyBytes = 64 << 10
)

var (
	// linkPattern captures the target and the parameters of one link of a Link header (RFC 8288).
	linkPattern     = regexp.MustCompile(`<([^>]*)>((?:[^<"]|"[^"]*")*)`)
	relationPattern = regexp.MustCompile(`(?i);\s*rel\s*=\s*(?:"([^"]*)"|([^\s;,]+))`)
)

// reply is a response whose body is valid JSON, or empty.
type reply struct {
	status int
	header http.Header
	body   gjson.Result
	// isEnd is true if the reply stands for an empty last page.
	isEnd bool
}

// readReply returns the reply in response, and the failure that its status or its body reports. values holds the
// placeholders of a request for the list, and is nil for any other request.
func (c *connector) readReply(response *http.Response, values bindings, memory source.MemoryAccount) (*reply, error) {
	_, hasCursor := values[placeholderCursor]
	received := &reply{status: response.StatusCode, header: response.Header, isEnd: response.StatusCode == http.StatusNoContent}
	if received.isEnd || received.status == http.StatusPartialContent {
		received.status = http.StatusOK
	}
	maxBytes := int64(c.Response.MaxBytes)
	statusFailure := httpsource.ClassifyStatus(received.status, response.Header)
	if statusFailure != nil {
		maxBytes = maxErrorBodyBytes
	}
	var bodyErr error
	if !received.isEnd {
		received.body, bodyErr = readJSON(response, maxBytes, memory)
	}
	if rule := c.findAbsenceRule(received); rule != nil && c.mayHaveUnservedRows(rule) {
		return received, c.newUnservedError(cmp.Or(rule.Unsearchable, "listed but not served"))
	} else if rule != nil {
		received.isEnd = true
		return received, nil
	}
	for index, rule := range c.Response.Errors {
		rule.Contains = expandText(rule.Contains, values)
		// Only a cursor that was sent can expire.
		if !rule.matchesReply(received) || (rule.Code == api.SourceCursorExpired && !hasCursor) {
			continue
		}
		received.isEnd = rule.IsEnd
		if rule.IsEnd {
			return received, nil
		}
		detail := cmp.Or(c.expandMessage(rule.Detail), fmt.Sprintf("the reply matches rule %d of response.errors", index+1))
		failure := source.Errorf(cmp.Or(rule.Code, api.SourceInvalidResponse), "HTTP status %d: %s", received.status, detail)
		if statusFailure != nil {
			failure.RetryAfter = statusFailure.RetryAfter
		}
		return received, failure
	}
	if statusFailure == nil {
		return received, bodyErr
	}
	if !hasCursor {
		return received, withoutExpiry(statusFailure)
	}
	return received, statusFailure
}

// withoutExpiry returns the failure of a request that held no cursor.
func withoutExpiry(failure *source.Error) *source.Error {
	if failure.Code == api.SourceCursorExpired {
		failure.Code = api.SourceInvalidResponse
	}
	return failure
}

func (c *connector) expandMessage(message string) string {
	return expandText(message, c.bindVariables())
}

// expandText replaces the placeholders that values has, and leaves other braces unchanged.
func expandText(message string, values bindings) string {
	return placeholderPattern.ReplaceAllStringFunc(message, func(placeholder string) string {
		return cmp.Or(values[trimBraces(placeholder)].text, placeholder)
	})
}

func (r *replyCondition) matchesReply(received *reply) bool {
	return cmp.Or(r.Status, http.StatusOK) == received.status && (r.Path == "" || r.matchesValue(received.getValue(r.Path)))
}

func (r *replyCondition) matchesValue(found gjson.Result) bool {
	switch {
	case r.Equals != "":
		return found.String() == r.Equals
	case r.Contains != "":
		return strings.Contains(strings.ToLower(found.String()), strings.ToLower(r.Contains))
	default:
		return isTruthy(found)
	}
}

// isTruthy reports whether found exists and is not null, empty, false or 0.
func isTruthy(found gjson.Result) bool {
	if found.Type == gjson.JSON {
		return !isEmptyContainer(found)
	}
	return !slices.Contains([]string{"", "false", "0"}, found.String())
}

func isEmptyContainer(container gjson.Result) bool {
	return strings.TrimSpace(container.Raw[1:len(container.Raw)-1]) == ""
}

// getScalarText returns a string's value or a number's digits, and "" for any other value.
func getScalarText(found gjson.Result) string {
	if found.Type == gjson.Number {
		return found.Raw
	}
	return found.Str
}

// getValue evaluates a gjson path on the body, or reads the header that follows headerPrefix.
func (r *reply) getValue(path string) gjson.Result {
	name, isHeader := strings.CutPrefix(path, headerPrefix)
	if !isHeader {
		return r.body.Get(path)
	}
	name = strings.TrimSpace(name)
	text := r.header.Get(name)
	if strings.EqualFold(name, "Link") {
		text = findNextLink(strings.Join(r.header.Values(name), ","))
	}
	if text == "" {
		return gjson.Result{}
	}
	return gjson.Result{Type: gjson.String, Str: text}
}

func findNextLink(header string) string {
	for _, link := range linkPattern.FindAllStringSubmatch(header, -1) {
		relation := relationPattern.FindStringSubmatch(link[2])
		if relation != nil && slices.Contains(strings.Fields(strings.ToLower(relation[1]+relation[2])), "next") {
			return link[1]
		}
	}
	return ""
}

// readNext returns the value at path or, if that is a link, its linkParameter. It is "" if the reply has none, which
// some APIs write as false or as the number 0.
func (r *reply) readNext(path, linkParameter string) (string, error) {
	found := r.getValue(path)
	if path == "" || found.Raw == "0" {
		return "", nil
	}
	if found.Type == gjson.JSON || found.Type == gjson.True {
		return "", newInvalidReplyError("the value at paging.next is neither a string nor a number")
	}
	next := getScalarText(found)
	if next == "" || linkParameter == "" {
		return next, nil
	}
	if link, err := url.Parse(next); err == nil {
		if parameter := link.Query().Get(linkParameter); parameter != "" {
			return parameter, nil
		}
	}
	return "", newInvalidReplyError("the next link has no parameter %q; check paging.link_parameter", linkParameter)
}

// readFlag returns the Boolean at path. ok is false if there is none.
func (r *reply) readFlag(path string) (flag, ok bool) {
	if path == "" {
		return false, false
	}
	flag, err := strconv.ParseBool(r.getValue(path).String())
	return flag, err == nil
}

// readTotal returns the count at path, or -1 if there is none.
func (r *reply) readTotal(path string) int64 {
	total, err := strconv.ParseFloat(getScalarText(r.getValue(path)), 64)
	if isCount := total >= 0 && total < math.MaxInt64; path == "" || err != nil || !isCount {
		return -1
	}
	return int64(total)
}

func newMissingTotalError() *source.Error {
	return newInvalidReplyError("the reply has no row count at response.total")
}
