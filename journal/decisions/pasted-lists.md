# White space in a pasted list

A line break or a space between two terms means `AND`, and a pasted list means `OR`. The text alone does not always tell which the author meant.

- A list is read as one where `AND` is hardly ever meant: addresses on consecutive lines, and names on consecutive lines in the parentheses of a field.
- A short run of terms keeps its meaning and has a notice, since `a@x b@x` and a query of two lines are often meant as they are read.
- A longer run is refused. The limit is lower if only its first term has a field name or a minus, because the wrong reading then returns rows.

Options that lost:

- **Read every line break as `OR`.** Queries that are typed on several lines would return other rows.
- **Refuse every such run.** Queries that gave right rows would stop working.

Every new query has the latest grammar. Earlier releases chose the least one that sufficed, so that older nodes could read the token, but nodes now upgrade together.
