# Some forms of an address were not found

An independent test of the IMAP fixes searched Dovecot and Cyrus for one address in 18 forms.

- **Causes:** a comment or a space inside an address ended it, as in `dana(work)@north.example`. Dovecot drops the last letter of an encoded word in Windows-1258.
- **Fix:** the row also has the address without them. The SEARCH key leaves out the last letter of an address, which makes it slightly less selective.
- **Tests:** `TestAddressWithInnerCommentsAndSpacesIsFound`, `TestAddressThatEndsAnEncodedWordIsFound`.

Two forms stay open. An address that is split across such encoded words can lose any letter (`TestAddressSplitAcrossEncodedWordsIsFound`), and Cyrus omits
`From :` from HEADER.FIELDS (`TestFieldWithASpaceBeforeItsColonIsFound`). The fixes are to download the address fields of every message on Dovecot, and
whole headers on Cyrus. Neither was built.
