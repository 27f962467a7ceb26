package rest

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// resource describes a GET request beside the one that lists rows.
type resource struct {
	Path  template                `yaml:"path"`
	Query map[string]alternatives `yaml:"query"`
}

func (r resource) listPlaceholders() []string {
	names := r.Path.listPlaceholders()
	for _, candidates := range r.Query {
		for _, candidate := range candidates {
			names = append(names, candidate.listPlaceholders()...)
		}
	}
	slices.Sort(names)
	return names
}

func (r resource) isPaged() bool {
	return slices.ContainsFunc(r.listPlaceholders(), func(name string) bool { return name == placeholderOffset || name == placeholderPage })
}

// bindVariables returns the variables that have a value. A partition replaces the variable that selects it.
func (c *connector) bindVariables() bindings {
	values := bindings{}
	for name, text := range c.Variables {
		if text != "" {
			values[name] = newTrustedValue(text)
		}
	}
	if c.partition != nil {
		values[c.Partitions.Variable] = c.newUntrustedValue(c.partition.id)
	}
	return values
}

// newUntrustedValue returns text from a reply or a caller. Inside longer text it is empty unless filter.syntax can
// express it.
func (c *connector) newUntrustedValue(text string) value {
	if literal, ok := c.Filter.Syntax.formatLiteral(text); ok {
		return value{text: text, escaped: literal}
	}
	return value{text: text}
}

func (c *connector) bindRow(id string) bindings {
	values := c.bindVariables()
	values[placeholderRowID] = c.newUntrustedValue(id)
	return values
}

// bindRows requires ids that match plainPattern.
func (c *connector) bindRows(ids []string) bindings {
	values := c.bindVariables()
	values[placeholderRowIDs] = newTrustedValue(strings.Join(ids, ","))
	return values
}

func (b bindings) bindPosition(offset, pageNumber int64) {
	b[placeholderOffset] = newNumberValue(strconv.FormatInt(offset, 10))
	b[placeholderPage] = newNumberValue(strconv.FormatInt(pageNumber, 10))
}

// buildAddress appends the path of target to the source's url. Each value stays within its path segment.
func (c *connector) buildAddress(target resource, values bindings) string {
	address := *c.baseURL
	if target.Path != "" {
		segments := bindings{}
		for _, name := range target.Path.listPlaceholders() {
			segment := url.PathEscape(values[name].text)
			if segment == "" || segment == "." || segment == ".." {
				segment = "%00" // No resource has this name, whereas a server resolves the original to another path.
			}
			segments[name] = newTrustedValue(segment)
		}
		path, _ := target.Path.expandEscaped(segments)
		address = *address.JoinPath(path)
	}
	parameters := address.Query()
	for name, candidates := range target.Query {
		if text, isBound := candidates.expandFirst(values); isBound {
			parameters.Set(name, text)
		}
	}
	address.RawQuery = parameters.Encode()
	return address.String()
}

func (c *connector) buildResourceRequest(ctx context.Context, target resource, values bindings) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, c.buildAddress(target, values), http.NoBody)
	if err != nil {
		return nil, httpsource.ClassifyTransportError(err)
	}
	request.Header = c.buildHeader()
	return request, nil
}

// fetchResource returns the reply for target. After a failure the reply is nil only if none arrived.
func (c *connector) fetchResource(ctx context.Context, target resource, values bindings, memory source.MemoryAccount) (*reply, error) {
	request, err := c.buildResourceRequest(ctx, target, values)
	if err != nil {
		return nil, err
	}
	return c.exchangeJSON(request, nil, memory)
}

// openResource returns the response for target, whose status is 200, with its body unread. It holds a slot of
// limits.max_concurrency until the body is closed.
func (c *connector) openResource(ctx context.Context, target resource, values bindings) (*http.Response, *reply, error) {
	request, err := c.buildResourceRequest(ctx, target, values)
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set("Accept", "*/*")
	response, recordFailure, err := c.sendRequest(request)
	if err != nil || response.StatusCode == http.StatusOK {
		return response, nil, err
	}
	defer response.Body.Close()
	received, _ := c.readReply(response, nil, nil)
	failure := httpsource.ClassifyStatus(response.StatusCode, response.Header)
	recordFailure(failure)
	return nil, received, withoutExpiry(failure)
}
