package gateway_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/stretchr/testify/require"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

var port atomic.Int32

func startBin(t *testing.T, bin, verb, cfg string) string {
	addr := fmt.Sprint("127.0.0.1:", 30000+port.Add(1)%1000)
	var out bytes.Buffer
	c := exec.Command(bin, verb, "--config", cfg, "--listen", addr)
	c.Stderr = &out
	require.NoError(t, c.Start())
	t.Cleanup(func() { c.Process.Kill(); c.Wait() })
	for range 300 {
		r, err := http.Get("http://" + addr + "/healthz")
		if err == nil {
			r.Body.Close()
			return "http://" + addr
		}
		time.Sleep(20 * time.Millisecond)
	}
	t.Fatal("Error:  " + out.String())
	return ""
}
func post(url string, req api.SearchRequest) (*api.Page, error) {
	b, _ := json.Marshal(req)
	r, err := http.Post(url+"/v1/search", "application/json", bytes.NewReader(b))
	if err != nil {
		return nil, err
	}
	defer r.Body.Close()
	body, _ := io.ReadAll(r.Body)
	if r.StatusCode != 200 {
		return nil, fmt.Errorf("%s", body)
	}
	var p api.Page
	return &p, json.Unmarshal(body, &p)
}
func names(rows []api.Row) (n []string) {
	for _, r := range rows {
		n = append(n, r.Source+"/"+r.ID+map[bool]string{true: "*"}[r.MayRepeat || r.Late])
	}
	return
}
func TestYReleases(t *testing.T) {
	for seed := *firstRESTSeed; seed < *firstRESTSeed+*restSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			rel := pickValue(random, "474762e", "4153d1c")
			old := "fedsearch-" + rel
			head := "token_key_file: " + writeFile(t, "k", tokenKey) + "\nauth: {mode: none}\nsources:\n"
			oc, nc := head, head
			for i := range 1 + random.IntN(3) {
				m := newRESTModel(random, drawRESTTraits(random))
				e := strings.Replace(m.serve(t), "name: mail", "name: s"+fmt.Sprint(i), 1)
				if rel == "474762e" {
					e = regexp.MustCompile("(?m)^(orders_ties_by_id|ordered_by).*\n").ReplaceAllString(e, "")
				}
				e = "  - " + strings.ReplaceAll(strings.TrimSpace(e), "\n", "\n    ") + "\n"
				gw := random.IntN(3) == 0
				t.Logf("gateway %t, %s %+v", gw, rel, m.restTraits)
				if !gw {
					oc += e
					nc += e
					continue
				}
				g := writeFile(t, "g.yaml", "sources:\n"+e)
				ou, nu := startBin(t, old, "gateway", g), startBin(t, "new", "gateway", g)
				out, err := exec.Command(old, "gateway", "--config", g, "--print-sources", ou).CombinedOutput()
				require.NoError(t, err, string(out))
				_, e, _ = strings.Cut(string(out), "sources:\n")
				oc += e
				nc += strings.ReplaceAll(e, ou, nu)
			}
			ou, nu := startBin(t, old, "serve", writeFile(t, "o.yaml", oc)), startBin(t, "new", "serve", writeFile(t, "n.yaml", nc))
			req := api.SearchRequest{Query: pickValue(random, "tag:true", "*"), Order: pickValue(random, api.OrderInterleave, api.OrderInterleave, api.OrderNewest, api.OrderOldest), PageSize: new(pickValue(random, 3, 7, 20))}
			first := req
			var all, toks []string
			var at []int
			for {
				p, err := post(ou, req)
				if err != nil {
					fmt.Println("SKIP", rel, err)
					t.Skip()
				}
				toks = append(toks, p.PageToken)
				at = append(at, len(all))
				all = append(all, names(p.Rows)...)
				if p.NextPageToken == "" {
					break
				}
				req = api.SearchRequest{PageToken: p.NextPageToken}
			}
			if *restTrace {
				for _, u := range []string{ou, nu} {
					for _, z := range []int{1, 3, 7, 40} {
						var got []string
						req := api.SearchRequest{PageToken: toks[0], PageSize: &z}
						var sc int64
						for {
							p, _ := post(u, req)
							got = append(got, names(p.Rows)...)
							sc = p.RowsScanned
							if p.NextPageToken == "" {
								break
							}
							req = api.SearchRequest{PageToken: p.NextPageToken}
						}
						fmt.Println("ORD", u, z, sc, got[:28])
					}
				}
			}
			for range 6 {
				i := random.IntN(len(toks))
				got := slices.Clone(all[:at[i]])
				req := api.SearchRequest{PageToken: toks[i]}
				for {
					p, err := post(nu, req)
					require.NoError(t, err, "%v", err)
					got = append(got, names(p.Rows)...)
					if p.NextPageToken == "" {
						break
					}
					req = api.SearchRequest{PageToken: p.NextPageToken, PageSize: new(pickValue(random, 2, 40))}
				}
				require.Equal(t, strings.Join(all, "\n"), strings.Join(got, "\n"), "%s %s from %d len %d %d", first.Query, first.Order, at[i], len(all), len(got))
			}
		})
	}
}

// expiry, outages, bookmarks on unchanging rows
func TestYFaults(t *testing.T) {
	for seed := *firstRESTSeed; seed < *firstRESTSeed+*restSeedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			var gen, failIn atomic.Int32
			failIn.Store(-1)
			var entries []string
			for range 1 + random.IntN(3) {
				m := newRESTModel(random, drawRESTTraits(random))
				e := m.serve(t)
				s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					g := fmt.Sprint("g", gen.Load())
					if failIn.Add(-1) == 0 {
						w.Write([]byte("{\"rows\":[{"))
						return
					}
					if c := r.URL.Query().Get("cursor"); c != "" && !strings.HasSuffix(c, g) {
						w.Write([]byte(`{"error":"old"}`))
						return
					}
					rec := httptest.NewRecorder()
					m.ServeHTTP(rec, r)
					w.Write(regexp.MustCompile(`("next":"[^"]*)`).ReplaceAll(rec.Body.Bytes(), []byte("${1}"+g)))
				}))
				t.Cleanup(s.Close)
				e = regexp.MustCompile("url: .*").ReplaceAllString(e, "url: "+s.URL)
				e = strings.Replace(e, "{rows: rows}", "{rows: rows, errors: [{path: error, equals: old, code: cursor_expired}]}", 1)
				gw := random.IntN(3) == 0
				t.Logf("gateway %t, %+v", gw, m.restTraits)
				if gw {
					e = startGateway(t, "", e).entry
				}
				entries = append(entries, e)
			}
			node := newEngine(t, entries...)
			req := api.SearchRequest{Query: pickValue(random, "tag:true", "*"), Order: pickValue(random, api.OrderInterleave, api.OrderInterleave, api.OrderNewest)}
			exp := newWalk(node, req.Query, req.Order, 200).readRows(t, 10000)
			var got []string
			for n := 0; ; n++ {
				require.Less(t, n, 2000)
				req.PageSize = new(pickValue(random, 1, 5, 20, 50))
				isFaulty := random.IntN(8) == 0
				failIn.Store(-1)
				if isFaulty {
					failIn.Store(int32(1 + random.IntN(6)))
				}
				p, err := node.Search(t.Context(), engine.Caller{}, new(req))
				failIn.Store(-1)
				if err != nil {
					require.ErrorContains(t, err, "invalid_response", "%v", err)
					continue
				}
				p.Release()
				got = append(got, names(p.Rows)...)
				if p.StopReason == api.StopPageFull && random.IntN(5) == 0 {
					gen.Add(1)
					b := api.SearchRequest{PageToken: p.PageToken}
					for {
						q, err := node.Search(t.Context(), engine.Caller{}, &b)
						require.NoError(t, err, "%v", err)
						q.Release()
						if q.StopReason == api.StopRecovering {
							b = api.SearchRequest{PageToken: q.NextPageToken}
							continue
						}
						if q.StopReason != api.StopScanLimit {
							require.Equal(t, names(p.Rows), names(q.Rows), "bookmark")
						}
						require.Equal(t, p.RowOffset, q.RowOffset)
						break
					}
				}
				if p.NextPageToken == "" {
					break
				}
				req = api.SearchRequest{PageToken: p.NextPageToken}
			}
			require.Equal(t, exp, got)
		})
	}
}
