# A cycle in a long run of ties repeats rows without the mark

- **Found by:** a tester who ran real nodes on `native` and `rest` sources whose cursors lead back. `7bad3e9` does the same.
- **How it showed:** A source with replies of 1 to 3 rows had 20 or 45 ties in no order, and a cursor that led back among them. Rows came twice without
  `may_repeat`, in nearly all cases before `cursor_loop`.
- **Probable cause:** The key does not change inside the run, and a run of over 10 replies is not read again for each page. The detectors of an unordered source do not apply to it.
- **Open, with no code tried.**
- **Test:** `TestCycleInALongRunOfUnorderedTiesRepeatsNoRow` is expected to fail.
