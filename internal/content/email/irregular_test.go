package email

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func extractMessage(t *testing.T, raw string) Content {
	content, err := Parse([]byte(raw)).Extract(readPlainText)
	require.NoError(t, err)
	return content
}

func TestAddressInsideDelimitersIsFound(t *testing.T) {
	const address = "carl@north.example"
	for _, format := range []string{
		"'%s'", "<'%s'>", "Carl [%s]", "Carl [mailto:%s]", "Carl [SMTP:%s]", "Carl <mailto:%s>", "Carl <SMTP:%s>", "<bob@south.example, %s>",
		"<%s (Carl)>", `"Carl <%s>, "Bob" <bob@south.example>`, `"Carl <%s>`, "Carl (Legal <%s>, Bob) <bob@south.example>",
	} {
		var people People
		people.addField(fmt.Sprintf(format, address))
		assert.Contains(t, people.Addresses, address, format)
	}
}

func TestAddressWithInnerCommentsAndSpacesIsFound(t *testing.T) {
	for _, value := range []string{
		"dana.weiss(work)@north.example", "dana.weiss @north.example", "Dana <dana.weiss(a, b)@(c) north.example(d)>",
		"bob@south.example, dana . weiss@north. example (Dana)",
	} {
		var people People
		people.addField(value)
		assert.Contains(t, people.Addresses, "dana.weiss@north.example", value)
	}
	var people People
	people.addField("Dana dana@north.example, Lee @ north.example <lee@north.example>")
	assert.Equal(t, []string{"dana@north.example", "lee@north.example"}, people.Addresses)
}

func TestIrregularBodyIsDecoded(t *testing.T) {
	for raw, expected := range map[string]string{
		"Content-Transfer-Encoding: (a) Base64 (b)\n\ndGhlIGtpY2tiYWNr":        "the kickback",
		"Content-Transfer-Encoding: quoted-printable\n\n\x0cthe kick=\nback":   "the kickback",
		"Content-Transfer-Encoding: base64\ndGhlIGtpY2tiYWNr\n":                "the kickback",
		"Content-Transfer-Encoding: base64\nSubject: a\nb\n\ndGhlIGtpY2tiYWNr": "the kickback",
	} {
		assert.Equal(t, expected, extractMessage(t, raw).Text, raw)
	}
}

func TestUndecodablePartIsListed(t *testing.T) {
	const russian = "\xe9\xd7\xc1\xce\xcf\xd7"
	for raw, expected := range map[string][]string{
		"Cc: " + russian + " <a@x>\n\nHello":                                          {"header: unknown charset"},
		"Subject: =?unknown-8bit?Q?=C8=E2=E0=ED=EE=E2?=\n\nHello":                     {"header: unknown charset"},
		"Content-Type: text/plain; name*=x-unknown''%C8%E2%E0\n\nHello":               {"header: unknown charset"},
		"Content-Transfer-Encoding: x-gzip64\n\nH4sI":                                 {"text/plain: unsupported format"},
		"Subject: " + russian + "\nContent-Type: text/plain; charset=koi8-r\n\nHello": nil,
		"Subject: M\xfcller\nContent-Transfer-Encoding: 8-bit\n\nHello":               nil,
	} {
		assert.Equal(t, expected, extractMessage(t, raw).UnsearchableParts, raw)
	}
}

func TestFileReaderGetsContentThatIsNotDisplayed(t *testing.T) {
	const (
		pgp, pkcs7   = "Content-Type: application/pgp-signature\n\n", "Content-Type: application/pkcs7-signature\n\n"
		pgpSignature = "-----BEGIN PGP SIGNATURE-----\n\niHUE\n=AbCd\n-----END PGP SIGNATURE-----\n"
		signedData   = "\x30\x80" + signedDataType + "\xa0\x80\x30\x80\x02\x01\x01\x31\x00\x30\x80\x06\x01\x01"
	)
	for raw, expected := range map[string]bool{
		pgp + pgpSignature: false, pgp + "-----BEGIN PGP SIGNED MESSAGE-----\n\nzebra\n" + pgpSignature: true, pgp + pgpSignature + "zebra": true,
		pkcs7 + signedData + "\x00\x00": false, pkcs7 + signedData + "\xa0\x07\x04\x05zebra\x00\x00": true, pkcs7 + "zebra": true,
		"\n100% sure": false, "\ndata:text/plain;base64,ZmVl": true, "\nhttps://x.example/?u=carl%40panama.example": false,
	} {
		isRead := false
		_, err := Parse([]byte(raw)).Extract(func(string, string, []byte) ([]Attachment, []string, error) {
			isRead = true
			return nil, nil, nil
		})
		require.NoError(t, err)
		assert.Equal(t, expected, isRead, "%q", raw)
	}
}

func TestFileHasPartiesOfEnclosedMessages(t *testing.T) {
	raw := "From: a@x\nContent-Type: message/rfc822\nContent-Disposition: attachment\n\nFrom: Carl <c@y>\nResent-To: d@z\n\nHello"
	content, err := Parse([]byte(raw)).ExtractWithHeader(readPlainText)
	require.NoError(t, err)
	assert.Equal(t, People{Addresses: []string{"c@y", "d@z"}, Names: []string{"Carl"}}, content.EnclosedParties)
}

func TestSecondCharsetReadingNeedsAnotherWord(t *testing.T) {
	content, err := Parse([]byte("Content-Type: text/plain; charset=iso-8859-15\n\n500 \xa4 \xfcberweisen")).Extract(nil)
	require.NoError(t, err)
	assert.Equal(t, "500 € überweisen", content.Text)
}
