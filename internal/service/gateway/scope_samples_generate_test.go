package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fedsearch/fedsearch/api"
)

// sampleScopes returns the searches of addresses that a release pins in part, or not at all.
func (r release) sampleScopes(t *testing.T) (samples []restSample) {
	entry := serveCases(t)
	address := getEntryURL(t, entry)
	for index, suffix := range []string{"/projects/alpha", "/alpha?key=first", "/?folder_token=alpha"} {
		for _, hasGateway := range []bool{false, true} {
			sample := restSample{Name: fmt.Sprintf("address %d, gateway %t", index, hasGateway), ResumedPageSize: 40}
			scoped := strings.Replace(entry, address, address+suffix, 1)
			added := r.addSource(t, &sample, sampledSource{}, scoped, hasGateway)
			sample.Sources[0].Entry = strings.Replace(scoped, address, urlPlaceholder, 1)
			sample.setPages(r.readPages(t, []string{added}, api.SearchRequest{Query: "*", PageSize: new(30)}), []int{1, 2})
			samples = append(samples, sample)
		}
	}
	return samples
}
