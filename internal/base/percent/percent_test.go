package percent

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestDecodeRepeatsOnlyTheURLWithNestedEscapes(t *testing.T) {
	decoded := Decode("GET /?next=a%20wire%2520fee 200 Z%C3%BCrich", func(content []byte) string { return string(content) })
	assert.Equal(t, "GET /?next=a wire%20fee 200 Zürich\n/?next=a wire fee", decoded)
}
