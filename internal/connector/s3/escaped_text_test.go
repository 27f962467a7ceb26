package s3

import (
	"testing"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestEscapedTextMatchesInItsContext(t *testing.T) {
	const header = "Subject: fee\n\n"
	for _, sample := range []extractionSample{
		{"nested.log", []byte("GET /?next=a%20wire%2520fee 200 Z%C3%BCrich"), `"a wire fee" "200 Zürich"`},
		{"distant.eml", []byte(header + "to\nZ\\u00fcrich\none\ntwo\nthree\nK\\u00f6ln"), `"to Zürich" "three Köln"`},
		{"quoted.eml", []byte(header + "> R&amp;D wire\n>\n>\n>\n> transfer AT&amp;T"), `"R&D wire transfer AT&T"`},
		{"between.eml", []byte(header + "> R&amp;D wire\n>\n> fee\n>\n> transfer AT&amp;T"), `"R&D wire fee transfer AT&T"`},
		{"header.eml", []byte(header + "Subject: =?utf-8?Q?M=C3=BCller?="), "Müller"},
		{"link.eml", []byte(header + "https://x.example/?u=carl%40panama.example"), `"carl@panama.example"`},
		{"breaks.html", []byte("<p>kick<x-a>back</x-a>1"), `"kick back 1" kickback back1`},
	} {
		t.Run(sample.key, func(t *testing.T) {
			connector := newSubject(t, startBucket(t, map[string][]byte{sample.key: sample.content}), "").OpenConnector(t)
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: sample.query}, []string{sample.key})
		})
	}
}
