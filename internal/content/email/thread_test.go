package email

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestThreadIsTheOldestNamedMessage(t *testing.T) {
	for fields, expected := range map[string]string{
		"":                          "own@x",
		"In-Reply-To: <parent@x>\n": "parent@x",
		"In-Reply-To: Message from Dana <dana@x>\n of \"Mon, 1 Jul 2002\" <parent@x>\n": "parent@x",
		"In-Reply-To: Message from dana@x (Dana) of \"Mon, 1 Jul 2002\" <parent@x>\n":   "parent@x",
		"In-Reply-To: <dana@x>'s message of \"Mon, 1 Jul 2002\" <parent@x>\n":           "parent@x",
		"In-Reply-To: <parent@x> (Dana <dana@x>'s message of Monday)\n":                 "parent@x",
		"In-Reply-To: Message from Dana <dana@x> of \"Mon, 1 Jul 2002\"\n":              "own@x",
		"In-Reply-To: <parent@x>\nReferences: (first)\n <root@x>\n <parent@x>\n":        "root@x",
		"References: root@x, parent@x\n":                                                "root@x",
		"References:\nIn-Reply-To: <parent@x>; from dana@x on Monday\n":                 "parent@x",
		"References: <>\nIn-Reply-To: your message of Monday\n":                         "own@x",
	} {
		assert.Equal(t, expected, ParseThreadID(Parse([]byte(fields+"Message-ID: <own@x>\n\n")).Header), fields)
	}
}

func TestReplyThatNamesOnlyItsParentIsInTheThreadOfTheRoot(t *testing.T) {
	knownbug.Run(t, `second@x is in another thread`, func(t *testing.T) {
		for _, header := range []string{"Message-ID: <root@x>", "Message-ID: <first@x>\nIn-Reply-To: <root@x>", "Message-ID: <second@x>\nIn-Reply-To: <first@x>"} {
			parsed := Parse([]byte(header + "\n\n")).Header
			assert.Equal(t, "root@x", ParseThreadID(parsed), "%s is in another thread", ParseMessageID(parsed))
		}
	})
}
