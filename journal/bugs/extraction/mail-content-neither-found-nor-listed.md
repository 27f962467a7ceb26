# Mail content that was neither found nor listed

Independent tests of mail and of the connectors found these. In each, package `email` took a part as understood and dropped the rest.

| Input | Cause | Fix |
| --- | --- | --- |
| Text after a header without an empty line | Lines that are no field were skipped. | They are searched, and a header ends at its first boundary. |
| Header fields and epilogue of an attached message | Only files had them searched. | Every enclosed message has. |
| A signed file under a signature's media type | The type alone said that it had no content. | Only a detached signature is skipped. |
| `'a@x'`, `[mailto:a@x]`, `<a@x (Carl)>` | The address kept its delimiters. | The plain address is added. |
| A header in an unknown charset | The decoder's verdict was discarded. | It is listed, as is a file name. |
| `base64 (comment)`; a soft line break with LF | The name was compared whole; only CRLF was removed. | Both are decoded, and an unknown encoding is listed. |
| `%40`, or an encoded word, in a body | Only `%2` made the body be decoded. | Any escape does. |
| The people of an attached message in S3 | Only the outer header was read. | `parties` has all of them. |

Tests: internal/source/email/irregular_test.go, and `TestDovecot/IrregularParts` directly and through a gateway.
