package native

import (
	"context"
	"encoding/json"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// ListValues asks the gateway, since its entry holds no values, and would not follow their changes.
func (c *gatewayConnector) ListValues(ctx context.Context, field string, maxAge time.Duration) source.ValueSet {
	_, hasField := c.capabilities.Schema.Find(field)
	if !hasField || field != source.CustodianField && !slices.Contains(c.capabilities.ClosedFields, field) {
		return source.ValueSet{}
	}
	return c.values.Load(ctx, field, maxAge, func(ctx context.Context) (source.ValueSet, error) {
		request := append(record.AppendString([]byte(`{"field":`), field), '}')
		valuesByName, err := fetchSummaries[source.ValueSet](ctx, c.client, GatewayValuesPath, request)
		return valuesByName[c.member.SourceName], err
	})
}

var mailboxNamesPattern = regexp.MustCompile(`( listed mailboxes) <[^<>]*>`)

// A REST scope has gained an id and what is not searched, and has lost request.path.
var (
	restAdditionsPattern = regexp.MustCompile(`(; not searched: .*)? \(scope [0-9a-f]{8}\)$`)
	restPathPattern      = regexp.MustCompile(`^the rows of \S+( \(list | on )`)
)

// removeLaterAdditions removes what differs in an entry of version 0.6.0. The scope keeps the hash of its mailboxes.
func (d *GatewayDescription) removeLaterAdditions() {
	d.Scope, d.ClosedFields = mailboxNamesPattern.ReplaceAllString(d.Scope, "$1"), nil
	d.Scope = restPathPattern.ReplaceAllString(restAdditionsPattern.ReplaceAllString(d.Scope, ""), "the rows of the API$1")
	for name := range d.TraitsByField {
		if d.TraitsByField[name] &^= query.TraitLenientFilter; d.TraitsByField[name] == 0 {
			delete(d.TraitsByField, name)
		}
	}
	d.Notices = slices.DeleteFunc(d.Notices, func(notice source.Notice) bool {
		return notice.Code == api.SourceMatching || notice.Code == api.SourceNoAddresses
	})
	// The notice on the time of a bucket has changed, and ends its scope too.
	for index, notice := range d.Notices {
		if notice.Code == api.SourceUploadTime {
			d.Scope, d.Notices[index].Detail = strings.TrimSuffix(d.Scope, notice.Detail), ""
		}
	}
}

// removeContract returns an encoded GatewayDescribeReply without the declarations that an entry of version 0.6.0 lacks, or nil.
func removeContract(encoded []byte) []byte {
	return editDescription(encoded, func(d *GatewayDescription) { d.NullKeys, d.IsUnverified = "", false })
}

// removeLaterAdditions applies that method to an encoded GatewayDescribeReply. It returns nil if that is malformed.
func removeLaterAdditions(encoded []byte) []byte {
	return editDescription(encoded, (*GatewayDescription).removeLaterAdditions)
}

func editDescription(encoded []byte, edit func(*GatewayDescription)) []byte {
	var reply GatewayDescribeReply
	if json.Unmarshal(encoded, &reply) != nil {
		return nil
	}
	edit(&reply.Upstream)
	encoded, _ = json.Marshal(reply) // It holds only plain data.
	return encoded
}
