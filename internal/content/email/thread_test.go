package email

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestThreadIsTheOldestNamedMessage(t *testing.T) {
	for fields, expected := range map[string]string{
		"":                          "own@x",
		"In-Reply-To: <parent@x>\n": "parent@x",
		"In-Reply-To: <parent@x>\nReferences: (first)\n <root@x>\n <parent@x>\n": "root@x",
		"References: root@x, parent@x\n":                                         "root@x",
		"References:\nIn-Reply-To: <parent@x>; from dana@x on Monday\n":          "parent@x",
		"References: <>\nIn-Reply-To: your message of Monday\n":                  "own@x",
	} {
		assert.Equal(t, expected, ParseThreadID(Parse([]byte(fields+"Message-ID: <own@x>\n\n")).Header), fields)
	}
}
