//! What the catalogs of earlier disk formats need beyond the defaults of new fields, with one module for each format.

mod format_2;
