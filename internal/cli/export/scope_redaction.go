package export

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
)

// credentialPlaceholderPattern matches a credential as a REST scope states it, its hash, and the next character.
// web/static/assets/model/export/manifest.js has the same rules.
var credentialPlaceholderPattern = regexp.MustCompile(`(\{[\w.-]+:([0-9a-f]{4})\})(.)`)

// redactScope replaces each credential in earlierScope by the placeholder of finalScope that has its offset and its hash.
// The scopes of 7bad3e9 and earlier releases hold credentials.
func redactScope(earlierScope, finalScope string) string {
	for _, match := range credentialPlaceholderPattern.FindAllStringSubmatchIndex(finalScope, -1) {
		prefix, placeholder, hash, delimiter := finalScope[:match[0]], finalScope[match[2]:match[3]], finalScope[match[4]:match[5]], finalScope[match[6]:match[7]]
		remainder, hasPrefix := strings.CutPrefix(earlierScope, prefix)
		if !hasPrefix || strings.HasPrefix(remainder, "{") {
			continue
		}
		for length := 1; length < len(remainder); length++ { // A credential can contain delimiter.
			if strings.HasPrefix(remainder[length:], delimiter) && fmt.Sprintf("%.2x", sha256.Sum256([]byte(remainder[:length]))) == hash {
				earlierScope = prefix + placeholder + remainder[length:]
				break
			}
		}
	}
	return earlierScope
}
