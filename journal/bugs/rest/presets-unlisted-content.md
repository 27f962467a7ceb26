# Three kinds of REST content were neither searched nor listed

Independent tests of the connectors that have only mocks, public bug reports and a review of the manual found them.

| Content | Cause | Fix | Test |
| --- | --- | --- | --- |
| An object in a Jira field of Assets | The API gives only ids, which the preset dropped. | The issue lists `objects of Assets`. | `TestJiraListsACustomFieldOfAssets` |
| An encrypted value in ServiceNow | The ciphertext was searched as text. | A value with one of the noncharacters U+FDD0 to U+FDEF lists its field. | `TestServiceNowListsEncryptedColumns` |
| An attachment whose download is an error in XML with status 200 | Only HTML and JSON were tested. | XML of another size is withheld if the file has another type, or the root is named like an error. | `TestXMLErrorInPlaceOfAnAttachmentIsWithheld` |

The first two rest on public code and on no document: third-party clients of Jira, and a ServiceNow script that takes U+FDDE U+FDDF for the start of an encrypted value.
A column that ServiceNow returns as empty to an account without the key still looks empty, and the source's scope says so.
