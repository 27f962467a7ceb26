package rest

import (
	"bytes"
	"encoding/xml"
	"net/http"
	"path"
	"regexp"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/internal/content/extract"
)

// maxMetadataBytes is the amount by which a listed size may exceed that of the content, as in Graph.
const maxMetadataBytes = 1 << 10

var (
	xmlTypePattern = regexp.MustCompile(`[/+]xml\b`)
	// nonXMLFilePattern matches the extension, followed by the media type, of a file that is no XML document.
	nonXMLFilePattern = regexp.MustCompile(`^\.(pdf|docx?|xlsx?|pptx?|od[tsp]|zip|msg|eml|rtf|csv|txt) |/(pdf|zip|msword|rfc822|csv)\b|/vnd\.(openxml|oasis|ms-)`)
	errorNamePattern  = regexp.MustCompile(`(?i)error|fault|exception|problem|^envelope$`)
)

// isSubstitute reports whether response holds a web page, such as a login form, or an error in JSON or XML in place of file.
func isSubstitute(response *http.Response, file extract.File, listedBytes int64) bool {
	missingBytes := listedBytes - int64(len(file.Content))
	contentType, listedType := strings.ToLower(response.Header.Get("Content-Type")), strings.ToLower(path.Ext(file.Name)+" "+file.MediaType)
	switch {
	case missingBytes == 0:
		return false
	case strings.Contains(contentType, "json") && !strings.Contains(listedType, "json"):
		return isTruthy(gjson.GetBytes(file.Content, "error")) || isTruthy(gjson.GetBytes(file.Content, "errors"))
	case !xmlTypePattern.MatchString(contentType):
		return strings.HasPrefix(contentType, "text/html") && !strings.Contains(listedType, "htm")
	case xmlTypePattern.MatchString(listedType) || strings.HasPrefix(listedType, ".xml "):
		return missingBytes > maxMetadataBytes && hasErrorRoot(file.Content)
	}
	return nonXMLFilePattern.MatchString(listedType) || hasErrorRoot(file.Content)
}

// hasErrorRoot reports whether the root element of the XML document in content has the name of an error.
func hasErrorRoot(content []byte) bool {
	decoder := xml.NewDecoder(bytes.NewReader(content))
	for {
		token, err := decoder.RawToken()
		if root, isRoot := token.(xml.StartElement); isRoot || err != nil {
			return errorNamePattern.MatchString(root.Name.Local)
		}
	}
}
