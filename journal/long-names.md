# Names have 63 bytes

## The problem

Tables and columns kept 255 bytes of their names, while the catalog's type `name` has 63. [Five fixes](bugs/queries/casts-to-char-and-name.md) had not made the two agree:
a table could be missed by its own name. New names are now cut, as in PostgreSQL. The question was what to do with the longer ones that are stored.

## The options

1. **Rename them at the upgrade.** Two that share their first 63 bytes would need made-up names. Worse, if one table is called just those 63 bytes, a program that writes the longer name
   would write to it without an error. Not built.
2. **Cut every identifier, and compare it with stored names that are cut too.** The same flaw. Not built.
3. **Keep them, and match the whole name first.** Chosen. One function, `find_named`, takes the name as written, then its cut, and then the only stored name that has it for its cut.
   A worker cuts a query's identifiers before it parses them, but for those that are stored whole.

The catalog lists stored names cut, so a tool finds them with any type of parameter. Only those that would then collide are listed whole.
The planner now knows which of the catalog's columns are names, which replaces its check of finished plans. A parameter that is declared as `varchar` reaches it as one.

Running the catalog's tests of names a second time, beside a table, found that the planner's `greatest` compared a text before it cut it.

## Arrays of names

In a query that also read another table, `array_agg` of the catalog's names gave texts, so `'...' = ANY(array_agg(relname))` was false for a literal of over 63 bytes.
Refusing all such arrays would have been one line, but tools gather names so. The binder now labels the array, as it does a name. The label follows it through columns and subqueries,
and `ANY`, `unnest` and a subscript hand it on to the elements. Any use that could lose it, such as `UNION`, `coalesce` or `||`, gets `0A000`. `percentile_disc` of names had lost the label too.
The same test found that the catalog's own evaluator took such an array for texts in `@>`, `||`, `max` and the `array_` functions. It now keeps the type there.
`test_a_literal_is_cut_beside_a_gathered_array_of_names` holds each form against PostgreSQL.

## What is left

A name of over 255 bytes is still refused, where PostgreSQL cuts it.

`tests/definitions/test_names.py` restores a backup of format 12 that has such names.
