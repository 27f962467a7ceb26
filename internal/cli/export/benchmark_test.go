package export

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/sim/dataset"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

// BenchmarkRun measures the client side alone: the server repeats one prepared batch of 500-byte rows.
func BenchmarkRun(b *testing.B) {
	const batchRowCount, batchCount = 10_000, 50
	generated, err := dataset.New(dataset.Options{Kind: dataset.Mail, Seed: 1, RowCount: batchRowCount})
	require.NoError(b, err)
	var batch []byte // Each id starts with a placeholder for the number of its batch.
	var row record.Record
	for index := range batchRowCount {
		_, err := row.Parse(generated.AppendRow(nil, index))
		require.NoError(b, err)
		batch = fmt.Appendf(batch, `{"row":{"source":"mail","id":"###%s","fields":%s}}`+"\n", row.ID, row.AppendFields(nil))
	}
	batch = append(batch, `{"page_token":"a"}`+"\n"...)
	handler := apitest.NewHandler(0)
	httpServer := httptest.NewServer(handler)
	defer httpServer.Close()
	server, err := client.New(httpServer.URL, client.Options{})
	require.NoError(b, err)

	for _, format := range []string{formatJSONL, formatCSV} {
		b.Run(format, func(b *testing.B) {
			for b.Loop() {
				handler.Intercept(func(writer http.ResponseWriter, request *http.Request) {
					for index := range batchCount {
						_, _ = writer.Write(bytes.ReplaceAll(batch, []byte("###"), fmt.Appendf(nil, "%03d", index)))
					}
					apitest.Reply(api.ExportLine{End: true})(writer, request)
				})
				manifest, err := Run(b.Context(), server, Options{OutputPath: filepath.Join(b.TempDir(), "rows."+format), Request: api.SearchRequest{Query: "*"}})
				require.NoError(b, err)
				require.EqualValues(b, batchRowCount*batchCount, manifest.RowCount)
			}
			b.ReportMetric(float64(b.N*batchRowCount*batchCount)/b.Elapsed().Seconds(), "rows/s")
		})
	}
}
