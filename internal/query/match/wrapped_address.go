package match

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/fedsearch/fedsearch/internal/query"
)

// maxWrappedAddressBytes is above the length of any valid address.
const maxWrappedAddressBytes = 512

// addressWrappings lists the forms in which a relay, a list or a directory writes another address, each with its template.
var addressWrappings = []struct {
	pattern  *regexp.Regexp
	template string
}{
	// The Sender Rewriting Scheme of a forwarder, and its form in Exchange Online.
	{regexp.MustCompile(`(?i)^(?:[^@]*\+)?SRS[01]?[=+-][^@]*=([^=@]+\.[^=@]+)=([^@]+)@[^@]+$`), "$2@$1"},
	// A signed return path.
	{regexp.MustCompile(`(?i)^(?:prvs|btv1|msprvs1)=+[^=@]+=+([^@]+@[^@]+)$`), "$1"},
	// The sender of a mailing list that rewrites addresses for DMARC.
	{regexp.MustCompile(`^([^@]+)=40([^=@]+\.[^=@]+)@[^@]+$`), "$1@$2"},
	{regexp.MustCompile(`(?i)^([^@]+@[^@]+\.[^@]+)\.invalid$`), "$1"},
	// The variable return path of a mailing list, and a source route.
	{regexp.MustCompile(`^(?:[^@+]*\+)?([^@=%]+)[=%]([^=%@]+\.[^=%@]+)@[^@]+$`), "$1@$2"},
	// A guest in Entra ID.
	{regexp.MustCompile(`(?i)^([^@]+)_([^_@]+\.[^_@]+)#EXT#@[^@]+$`), "$1@$2"},
	// A subaddress.
	{regexp.MustCompile(`^([^@+]+)\+[^@]*(@[^@]+)$`), "$1$2"},
	// An absolute domain.
	{regexp.MustCompile(`^([^@]+@[^@]+)\.$`), "$1"},
}

// ListWrappedAddresses returns the further addresses that addresses may stand for, as dana+legal@north.example does for
// dana@north.example. Only the server of the domain knows whether one does, so each is a possible match.
func ListWrappedAddresses(addresses []string) (wrapped []string) {
	const maxDepth = 3
	for range maxDepth {
		start := len(wrapped)
		for _, address := range addresses {
			wrapped = appendUnwrapped(wrapped, address)
		}
		addresses = wrapped[start:]
	}
	slices.Sort(wrapped)
	return slices.Compact(wrapped)
}

func appendUnwrapped(wrapped []string, address string) []string {
	// These tests spare nearly every address the patterns.
	ending := address[max(0, len(address)-len(".invalid")):]
	mayBeWrapped := strings.ContainsAny(address, "=%#+") || strings.HasSuffix(address, ".") || strings.EqualFold(ending, ".invalid")
	if !mayBeWrapped || len(address) > maxWrappedAddressBytes {
		return wrapped
	}
	for _, wrapping := range addressWrappings {
		if bounds := wrapping.pattern.FindStringSubmatchIndex(address); bounds != nil {
			wrapped = append(wrapped, string(wrapping.pattern.ExpandString(nil, wrapping.template, address, bounds)))
		}
	}
	return wrapped
}

var addressTagPattern = regexp.MustCompile(`\+[^@\s,;<>]*@`)

// acceptTaggedAddresses makes test a possible match for a value that satisfies one of predicates with AcceptsTags once its tags are removed.
func acceptTaggedAddresses(test scalarTest, predicates []*query.Predicate) scalarTest {
	addresses := slices.DeleteFunc(slices.Clone(predicates), func(predicate *query.Predicate) bool { return !predicate.AcceptsTags || !predicate.IsLenient })
	if len(addresses) == 0 {
		return test
	}
	getAddressTest := sync.OnceValue(func() scalarTest { return newKeywordTest(addresses, new(normalizer)) })
	return func(text []byte, buffers *normalizer) truthValue {
		if result := test(text, buffers); result != truthFalse || bytes.IndexByte(text, '+') < 0 {
			return result
		}
		return min(truthUnknown, getAddressTest()(addressTagPattern.ReplaceAllLiteral(text, []byte("@")), buffers))
	}
}
