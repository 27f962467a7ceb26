package rest

import (
	"cmp"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	defaultMaxPageSize    = 100
	defaultMaxCursorBytes = 24
	defaultMaxIDBytes     = 8
	maxEmptyPageSize      = 100_000
	defaultPipelineDepth  = 16
	maxPipelineDepth      = 128
	maxIDBytes            = 1024
	defaultMaxReplyBytes  = 16 << 20
)

// The values of paging.type.
const (
	pagingCursor = "cursor"
	pagingLink   = "link"
	pagingOffset = "offset"
	pagingPage   = "page"
	pagingKeyset = "keyset"
	pagingTime   = "time"
)

// The values of paging.end. A short page is not among them, because a clamped limit would pass for the end.
const (
	endNoNext     = "no_next"
	endSameCursor = "same_cursor"
	endTotal      = "total"
	endEmptyPage  = "empty_page"
)

// The values of paging.key_type.
const (
	keyInteger = "integer"
	keyString  = "string"
)

// options is a source entry, laid over its preset. docs/reference/sources/rest.md describes each key.
type options struct {
	httpsource.Options `yaml:",inline"`

	Preset    string                  `yaml:"preset"`
	URL       string                  `yaml:"url"`
	Variables map[string]string       `yaml:"variables"`
	Request   requestOptions          `yaml:"request"`
	Response  responseOptions         `yaml:"response"`
	Paging    pagingOptions           `yaml:"paging"`
	Filter    filterOptions           `yaml:"filter"`
	Orders    map[source.Order]string `yaml:"orders"`

	// ScopeID replaces the address in what a position depends on. Package pinning reads it.
	ScopeID string `yaml:"scope_id"`
	// Units names the kinds of rows that a Gitea source covers.
	Units []string `yaml:"units"`

	OrderedBy      string `yaml:"ordered_by"`
	MaxIDBytes     int    `yaml:"max_id_bytes"`
	OrdersTiesByID bool   `yaml:"orders_ties_by_id"`

	Details     map[string]*detailOptions `yaml:"details"`
	Supplement  *supplementOptions        `yaml:"supplement"`
	Attachments attachmentOptions         `yaml:"attachments"`
	Record      *recordOptions            `yaml:"record"`
	Content     *contentOptions           `yaml:"content"`
	Partitions  partitionOptions          `yaml:"partitions"`
	Checks      map[string]*checkOptions  `yaml:"checks"`
	// Description says what the source covers, and may hold variables.
	Description alternatives `yaml:"description"`
	// NotSearched names what the source's own pages show, and the entry does not read.
	NotSearched string `yaml:"not_searched"`
	// RequiredMembers lists, with commas, what an entry's own projection must select to inherit Content and Supplement. The default
	// is the preset's projection.
	RequiredMembers string `yaml:"required_members"`

	// These are the common keys that a preset can also set.
	schema                      query.Schema
	maxPageSize, maxCursorBytes int
	presetParticipants          []string
	addressNotices              []source.Notice
	nullKeys                    source.NullKeys
	readMode                    string
	// hasCredentials is the result of pinning.HasCredentials. isAnonymous is true if the entry has none, and declares no check itself.
	hasCredentials, isAnonymous bool
}

type requestOptions struct {
	resource `yaml:",inline"`
	Method   string            `yaml:"method"`
	Headers  map[string]string `yaml:"headers"`
	Body     requestBody       `yaml:"body"`
	// CredentialsCheck is the path of a resource that only an authenticated user can read, or declaredNone.
	CredentialsCheck template `yaml:"credentials_check"`
	// PipelineDepth bounds the requests for details that one page has in flight.
	PipelineDepth int `yaml:"pipeline_depth"`
}

type responseOptions struct {
	Rows            string               `yaml:"rows"`
	ID              string               `yaml:"id"`
	Fields          map[string]valuePath `yaml:"fields"`
	TimeFormat      timeFormat           `yaml:"time_format"`
	Total           string               `yaml:"total"`
	TotalIsEstimate bool                 `yaml:"total_is_estimate"`
	MaxResults      resultCap            `yaml:"max_results"`
	SkipEmptyRows   bool                 `yaml:"skip_empty_rows"`
	// OmitsEmptyRows says whether the API leaves out an empty array of rows. If it is nil, the rest of the reply decides.
	OmitsEmptyRows *bool           `yaml:"omits_empty_rows"`
	MaxBytes       config.ByteSize `yaml:"max_bytes"`
	Errors         []errorRule     `yaml:"errors"`
	HTMLFields     []string        `yaml:"html_fields"`
	// RequiredFields are in every row that the account may read in full.
	RequiredFields []string `yaml:"required_fields"`
	// ValueMember names the member that holds the value where the API wraps it in an object.
	ValueMember string `yaml:"value_member"`
	Attachments string `yaml:"attachments"`
	// Unsearchable maps the name of a part that is not read to the path that shows that a row has it.
	Unsearchable map[string]string `yaml:"unsearchable"`
	// UnknownAddresses maps a keyword field to a path that has a value if the field lacks the address of one of its parties.
	UnknownAddresses map[string]string `yaml:"unknown_addresses"`
}

type pagingOptions struct {
	Type          string `yaml:"type"`
	End           string `yaml:"end"`
	Next          string `yaml:"next"`
	LinkParameter string `yaml:"link_parameter"`
	HasMore       string `yaml:"has_more"`
	IsLast        string `yaml:"is_last"`
	FirstPage     int64  `yaml:"first_page"`
	Key           string `yaml:"key"`
	KeyType       string `yaml:"key_type"`
	// MaxEmptyPageSize is the limit up to which the requests after an empty page may grow.
	MaxEmptyPageSize int `yaml:"max_empty_page_size"`
	// VariableLimit lets the limit change between the requests of one walk, so that a page of 10 rows does not
	// transfer max_page_size rows. It is off because many APIs bind a cursor to its limit. Turn it on where the
	// API documents otherwise. See journal/decisions/rest-connector.md.
	VariableLimit bool `yaml:"variable_limit"`
	// MayDenyRanges is true if the API can answer a condition on the key or a time with no rows, although some satisfy it.
	MayDenyRanges bool `yaml:"may_deny_ranges"`
}

type filterOptions struct {
	Syntax     syntax                   `yaml:"syntax"`
	Clauses    []template               `yaml:"clauses"`
	Separator  string                   `yaml:"separator"`
	Patterns   map[string]*valuePattern `yaml:"patterns"`
	TimeFormat timeFormat               `yaml:"time_format"`
	TimeMargin time.Duration            `yaml:"time_margin"`
}

// replyCondition recognizes a reply by its status and its body.
type replyCondition struct {
	// Status is 200 if it is zero.
	Status   int    `yaml:"status"`
	Path     string `yaml:"path"`
	Equals   string `yaml:"equals"`
	Contains string `yaml:"contains"`
}

// errorRule gives the meaning of a reply: a failure or, with IsEnd, an empty last page.
type errorRule struct {
	replyCondition `yaml:",inline"`
	Code           api.SourceCode `yaml:"code"`
	Detail         string         `yaml:"detail"`
	IsEnd          bool           `yaml:"is_end"`
}

func (o *options) deriveDefaults() {
	o.Request.Method = strings.ToUpper(o.Request.Method)
	o.selectGiteaUnits()
	paging := &o.Paging
	paging.Type, paging.End, paging.KeyType = strings.ToLower(paging.Type), strings.ToLower(paging.End), strings.ToLower(paging.KeyType)
	paging.Key = cmp.Or(paging.Key, o.Response.ID)
	switch {
	case paging.End != "":
	case paging.Next != "":
		paging.End = endNoNext
	case o.hasExactTotal():
		paging.End = endTotal
	default:
		paging.End = endEmptyPage
	}
}

func (o *options) hasExactTotal() bool { return o.Response.Total != "" && !o.Response.TotalIsEstimate }

func (o *options) hasOpaqueCursor() bool {
	return o.Paging.Type == pagingCursor || o.Paging.Type == pagingLink
}

func (o *options) isAddressable() bool {
	return o.Paging.Type == pagingOffset || o.Paging.Type == pagingPage
}

func (o *options) isSortable() bool {
	return o.Orders[source.OrderOldest] != "" && o.Orders[source.OrderNewest] != ""
}
