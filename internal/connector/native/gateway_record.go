package native

import (
	"context"
	"net/url"
	"strconv"

	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The headers of the reply to POST /content, which hold the fields of a source.Content. The texts are percent-encoded.
const (
	GatewayByteCountHeader   = "Fedsearch-Byte-Count"
	GatewayFileNameHeader    = "Fedsearch-File-Name"
	GatewayMediaTypeHeader   = "Fedsearch-Media-Type"
	GatewayUIDValidityHeader = "Fedsearch-Uid-Validity"
)

// recordGatewayConnector is the connector of a gateway whose source can fetch a row by its id, or may be able to.
type recordGatewayConnector struct{ *gatewayConnector }

func encodeRecordRequest(id string) []byte {
	return append(record.AppendString([]byte(`{"id":`), id), '}')
}

func (c recordGatewayConnector) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) error {
	response, err := c.postToEndpoint(ctx, "record", compressionHeader, encodeRecordRequest(id))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	limits := replyLimits{maxRowCount: 1, maxRowBytes: c.capabilities.MaxRowBytes, isFromGateway: true}
	reply, err := parseSearchReply(ctx, response, limits, yield)
	if err == nil && reply.rowCount != 1 {
		return newInvalidError("a gateway's reply to a request for a record must have one row")
	}
	return err
}

func (c recordGatewayConnector) OpenContent(ctx context.Context, id string) (*source.Content, error) {
	// A download has no heartbeat while it waits for a slot at the gateway, which applies its own timeout to the source.
	defer source.GetMonitor(ctx).SuspendTimeout()()
	response, err := c.postToEndpoint(ctx, "content", identityHeader, encodeRecordRequest(id))
	if err != nil {
		return nil, err
	}
	byteCount, err := strconv.ParseInt(response.Header.Get(GatewayByteCountHeader), 10, 64)
	if err != nil {
		_ = response.Body.Close()
		return nil, newInvalidError("a gateway's reply to a request for an original must have the header " + GatewayByteCountHeader)
	}
	content := &source.Content{Body: response.Body, ByteCount: byteCount, IsRequestInFlight: true}
	content.FileName, _ = url.PathUnescape(response.Header.Get(GatewayFileNameHeader)) // Either may be empty.
	content.MediaType, _ = url.PathUnescape(response.Header.Get(GatewayMediaTypeHeader))
	if uidValidity, err := strconv.ParseUint(response.Header.Get(GatewayUIDValidityHeader), 10, 32); err == nil {
		content.UIDValidity = uint32(uidValidity)
	}
	return content, nil
}
