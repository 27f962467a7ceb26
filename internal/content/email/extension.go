package email

import "cmp"

var extensionByMediaType = map[string]string{
	"message/rfc822": ".eml", "message/global": ".eml", "text/plain": ".txt", "text/html": ".html", "text/calendar": ".ics",
	"image/png": ".png", "image/jpeg": ".jpg", "image/gif": ".gif", "application/pdf": ".pdf",
	"application/pgp-signature": ".asc", "application/pkcs7-signature": ".p7s", "message/delivery-status": ".txt",
}

// GetExtension returns the file name extension for a part of mediaType that has no name.
func GetExtension(mediaType string) string { return cmp.Or(extensionByMediaType[mediaType], ".bin") }
