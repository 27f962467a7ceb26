package gateway

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// maxValuesAge bounds the listings of mailboxes that the nodes cause together.
const maxValuesAge = 5 * time.Second

// listValues serves POST /values, whose reply is the source.ValueSet of a field.
func listValues(ctx context.Context, x *exchange) (func(http.ResponseWriter) error, error) {
	values := source.ListValues(ctx, x.upstream.connector, x.request.Field, maxValuesAge)
	return func(writer http.ResponseWriter) error { return json.NewEncoder(writer).Encode(values) }, nil
}
