# A file matches a date range by its own dates

## Problem

A bucket of mail files that was uploaded years after the mail was sent gave no row for the dates of that mail. A notice said so, but the rows were still missing.

## Options

| Option | Why it was or was not chosen |
| --- | --- |
| A further field for the own date. | A query over many sources has one `time`, so it would still drop the files. |
| Replace the upload time by the own date. | Searches by upload time would lose rows, and every row would need a download. |
| Give `time` several values. | Each bound of a range could be met by another value, so a mail of 2019 that was uploaded in 2024 would match 2021. |
| Evaluate the whole query once for each time, and give the row the first for which it holds. | Chosen. The matcher, the gateway and stored positions need no change, and a row that matched before has the same time. |

Under NOT a file is excluded only if all its times are in the range, which loses no row.

A file with an unreadable part that could hold a date counts as unread for a range, as it does for a word. Its rejected row names `time` in
`unsearchable_parts`. A possible match, as for a withheld file, would have put every archived file into every range.

## Cost

A date range used to save downloads. Now each object whose upload time fails is downloaded, since a file's type follows from its content. In
`TestDownloadsOnlyWhatCanChangeTheResult`, a range that no upload time meets downloads the 2,000 objects that are not images, where it downloaded none.
`document_dates: false` restores the earlier rule.
