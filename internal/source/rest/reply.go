package rest

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/httpsource"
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
	header http.Header
	body   gjson.Result
}

// readReply returns the reply in response, or the failure that its status or its body reports.
func (c *connector) readReply(response *http.Response, hasCursor bool, memory source.MemoryAccount) (*reply, error) {
	maxBytes := int64(c.Response.MaxBytes)
	statusFailure := httpsource.ClassifyStatus(response.StatusCode, response.Header)
	if statusFailure != nil {
		maxBytes = maxErrorBodyBytes
	}
	body, bodyErr := readJSON(response, maxBytes, memory)
	received := &reply{header: response.Header, body: body}
	if failure := c.matchErrorRules(response.StatusCode, received, hasCursor); failure != nil {
		if statusFailure != nil {
			failure.RetryAfter = statusFailure.RetryAfter
		}
		return nil, failure
	}
	if statusFailure == nil {
		return received, bodyErr
	}
	if statusFailure.Code == api.SourceCursorExpired && !hasCursor {
		statusFailure.Code = api.SourceInvalidResponse
	}
	return nil, statusFailure
}

// matchErrorRules returns the failure of the first rule that matches, or nil. Only a cursor that was sent can expire.
func (c *connector) matchErrorRules(status int, received *reply, hasCursor bool) *source.Error {
	for index, rule := range c.Response.Errors {
		if cmp.Or(rule.Status, http.StatusOK) != status || (rule.Code == api.SourceCursorExpired && !hasCursor) ||
			(rule.Path != "" && !rule.matchesValue(received.getValue(rule.Path))) {
			continue
		}
		detail := cmp.Or(rule.Detail, fmt.Sprintf("the reply matches rule %d of response.errors", index+1))
		return source.Errorf(cmp.Or(rule.Code, api.SourceInvalidResponse), "HTTP status %d: %s", status, detail)
	}
	return nil
}

func (r *errorRule) matchesValue(found gjson.Result) bool {
	switch {
	case r.Equals != "":
		return found.String() == r.Equals
	case r.Contains != "":
		return strings.Contains(strings.ToLower(found.String()), strings.ToLower(r.Contains))
	case found.IsArray(), found.IsObject():
		return !isEmptyContainer(found)
	default:
		return !slices.Contains([]string{"", "false", "0"}, found.String())
	}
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

// readNext returns the value at paging.next or, if that is a link, its paging.link_parameter. It is "" if the reply
// has none.
func (r *reply) readNext(paging *pagingOptions) (string, error) {
	if paging.Next == "" {
		return "", nil
	}
	found := r.getValue(paging.Next)
	if found.Type == gjson.JSON || found.Type == gjson.True {
		return "", newInvalidReplyError("the value at paging.next is neither a string nor a number")
	}
	next := getScalarText(found)
	if next == "" || paging.LinkParameter == "" {
		return next, nil
	}
	if link, err := url.Parse(next); err == nil {
		if parameter := link.Query().Get(paging.LinkParameter); parameter != "" {
			return parameter, nil
		}
	}
	return "", newInvalidReplyError("the next link has no parameter %q; check paging.link_parameter", paging.LinkParameter)
}

// readFlag returns the Boolean at path. ok is false if there is none.
func (r *reply) readFlag(path string) (flag, ok bool) {
	if path == "" {
		return false, false
	}
	flag, err := strconv.ParseBool(r.getValue(path).String())
	return flag, err == nil
}

func (r *reply) readTotal(path string) (total int64, ok bool) {
	if path == "" {
		return 0, false
	}
	total, err := strconv.ParseInt(getScalarText(r.getValue(path)), 10, 64)
	return total, err == nil && total >= 0
}

func newMissingTotalError() *source.Error {
	return newInvalidReplyError("the reply has no row count at response.total")
}
