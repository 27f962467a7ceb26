package extract

import (
	"archive/zip"
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

func TestSplitsMailboxAtAnySeparator(t *testing.T) {
	first := string(filesample.BuildMail("From: dana\r\n", "From Bern we heard at 10:30\r\nof a fee", "a.txt", []byte("first")))
	second := string(filesample.BuildMail("From: omar\r\n", "", "b.pdf", filesample.Build("pdf", sentence)))
	for _, separator := range []string{"From \n", "From\r\n", "From dana@north.example\n", "From - Fri Mar  1 08:00:00 2024\n"} {
		result := readContent(t, "inbox", []byte("\ufeff"+separator+first+"\n\n"+separator+second))
		assert.Contains(t, result.Texts, Text{Name: "inbox/2/b.pdf", Text: sentence}, separator)
		assertPhrases(t, result, "From Bern we heard at 10:30 of a fee")
		assert.Empty(t, result.UnsearchableParts)
	}
}

func TestSearchesMailOutsideItsParts(t *testing.T) {
	result := readContent(t, "a.eml", []byte("From: dana\nX-Matter: fieldword\nstrayword\nReceived: by relayword\n"+
		"Content-Type: multipart/mixed; boundary=b\n\npreambleword\n--b\n\nbodyword\n--b--\nepilogueword\n"+
		string(filesample.BuildMail("", "", "b.pdf", filesample.Build("pdf", sentence)))))
	assertPhrases(t, result, "fieldword", "strayword", "preambleword", "bodyword", "epilogueword", sentence)
	assert.NotContains(t, listWords(result), "relayword")
}

func TestContentOfAMailPartDecidesItsFormat(t *testing.T) {
	for _, disposition := range []string{"inline", "attachment"} {
		for _, content := range [][]byte{
			filesample.Build("pdf", sentence), filesample.Build("docx", sentence), []byte(`{"text":"The wire\ntransfer reached Z\u00fcrich"}`),
		} {
			result := readContent(t, "a.eml", []byte("Content-Type: text/plain; charset=us-ascii; name=file\nContent-Disposition: "+disposition+
				"\nContent-Transfer-Encoding: base64\n\n"+encodeBase64(content, "\n")))
			assertPhrases(t, result, sentence)
			assert.Empty(t, result.UnsearchableParts)
		}
	}
}

// The files were written by OpenSSL 3.0. The streamed one has indefinite lengths, and its content is in several pieces.
func TestReadsSignedFiles(t *testing.T) {
	for _, name := range []string{"contract.pdf.p7m", "streamed.pdf.p7m", "smime.p7m"} {
		signed := loadTestdata(t, name)
		header := "Content-Type: application/pkcs7-mime; name=" + name + "\n"
		for _, content := range []string{
			string(signed), header + "\n" + string(signed), header + "Content-Transfer-Encoding: base64\n\n" + encodeBase64(signed, "\n"),
			"-----BEGIN PKCS7-----\n" + encodeBase64(signed, "\n") + "\n-----END PKCS7-----\n",
		} {
			result := readContent(t, name, []byte(content))
			assertPhrases(t, result, sentence)
			assert.Empty(t, result.UnsearchableParts)
		}
		assert.Equal(t, []string{name + ": damaged"}, readContent(t, name, signed[:80]).UnsearchableParts)
	}
	assert.Equal(t, []string{"a: encrypted"}, readContent(t, "a", loadTestdata(t, "enveloped.p7m")).UnsearchableParts)
	// Exchange stores a message with a detached signature under this name.
	assertPhrases(t, readContent(t, "smime.p7m", []byte("Content-Type: multipart/signed; boundary=s\n\n--s\n"+
		string(filesample.BuildMail("", "", "b.pdf", filesample.Build("pdf", sentence)))+"\n--s--")), sentence)
}

func TestListsASignedFileThatIsNestedWithoutEnd(t *testing.T) {
	content := string(loadTestdata(t, "streamed.pdf.p7m")[:15]) + strings.Repeat("\x30\x80", 8<<20)
	assert.Equal(t, []string{"a: damaged"}, readContent(t, "a", []byte(content)).UnsearchableParts)
}

func TestDecodesOrListsArchiveNames(t *testing.T) {
	const russianName = "\x8e\xe2\xe7\xa5\xe2.txt"
	for _, name := range []string{russianName, "\x88ap\xa2wka.txt", "\x91\x97\x8b\xe0.txt"} {
		assert.Equal(t, []string{"a.zip: unknown charset"}, readContent(t, "a.zip", filesample.BuildZIP(name, "fee")).UnsearchableParts)
	}
	field := binary.LittleEndian.AppendUint32([]byte{1}, crc32.ChecksumIEEE([]byte(russianName)))
	field = append(field, "Отчет.txt"...)
	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	_, err := archive.CreateHeader(&zip.FileHeader{Name: russianName, Comment: "entryword", Extra: append([]byte{0x75, 0x70, byte(len(field)), 0}, field...)})
	require.NoError(t, err)
	require.NoError(t, archive.SetComment("archiveword"))
	require.NoError(t, archive.Close())
	result := readContent(t, "a.zip", content.Bytes())
	assertPhrases(t, result, "Отчет", "entryword", "archiveword")
	assert.Empty(t, result.UnsearchableParts)
}
