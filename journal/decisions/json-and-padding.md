# `json` text and `char(n)` padding

## Problem

`json` was stored as normalized `jsonb`, so `json_build_object('zone', 1, 'id', 2)` reordered its keys. `char(n)` was
stored without padding, which output restored from the type. Every expression that drops the length (`ARRAY[code]`,
`min(code)`, `coalesce(code, 'x')`) lost it, and `'ab'::char(4) LIKE 'ab'` was true.

The catalog stores bound plans, in which `json` to `jsonb` and `bpchar` to `text` were relabelings that left no node. An
old view with `payload::jsonb = ...` or `GROUP BY payload::jsonb` will thus receive new rows unconverted.

## Options

| Option | Assessment |
|---|---|
| `json` as `Datum::Text` | No format change, and my first plan. Old views would compare and group raw text, and an old primary key of type `json` would accept duplicates. |
| A second `json` type for new columns | Old views stay exact, but old columns normalize for ever. |
| Bind stored views again | Names and `*` can resolve differently than at creation. |
| Store every `char(n)` padded | Old and new rows of a column would differ, and each comparison would trim. |
| New datums that keep the text and have the key of the normalized value | Chosen. |

`Datum::Json` and `Datum::PaddedText` relate to `Jsonb` and `Text` as `1.00` does to `1.0`, which the engine already
handles. Keys and partitions do not change. A `char(n)` column is stored as before; only the cast to `bpchar` pads, and
comparisons omit that cast so that they still use indexes. The cost is that comparing two `json` values normalizes both,
which happens in the state of `json_agg`.

I wrote tables and views with the previous release and opened them with this one. After inserting `{"b":0,"b":1,"a":2e0}`,
the old views gave the normalized value for `::jsonb`, `::jsonb::text`, `@>`, `=`, `-` and `GROUP BY`, and old primary keys
of both types refused duplicates.

## What the tests found

- A correlated subquery told equal outer values apart by a cast to `text`, which drops padding. It now uses `concat`.
- I assumed that a NULL key of `json_build_object` gives 22004. PostgreSQL 15 gives 22023.
- Records had the same kind of fault: without field types, `ROW(1.1::real)` was printed as a double. Field types in
  `ScalarType` would end its being `Copy`, so the few ambiguous fields carry their type in the value.
