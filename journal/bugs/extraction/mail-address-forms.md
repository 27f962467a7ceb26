# Some forms of an address were not found

An independent test of the IMAP fixes searched Dovecot and Cyrus for one address in 18 forms.

- **Causes:** a comment or a space inside an address ended it, as in `dana(work)@north.example`. Dovecot drops the last letter of an encoded word in Windows-1258.
- **Fix:** the row also has the address without them. See journal/bugs/imap/imap-server-search-disagrees.md for Dovecot.
- **Tests:** `TestAddressWithInnerCommentsAndSpacesIsFound`, `TestAddressThatEndsAnEncodedWordIsFound`.
