//! The positions of the relation and column names in a stored text, from which it is rewritten after a rename.

use std::ops::Range;

use tidemark_repr::SqlResult;

use super::{Parser, TokenKind, parse_object_name, parse_stored};
use crate::ast::{Alias, Expr, ObjectName, With};

/// What a part of a text names.
pub(crate) enum Reference {
    /// An entry of `FROM`, with its alias and its [number](crate::ast::EntryNumber).
    Relation(ObjectName, Option<Alias>, usize),
    /// `TABLE name`.
    Scan(ObjectName),
    /// A string that is cast to `regclass`.
    Literal(ObjectName),
    /// A string that is cast to `regnamespace`.
    Schema(String),
    /// A column with its qualifier. `*` has no name.
    Column(Option<ObjectName>, Option<String>),
    /// The empty range at which PostgreSQL's grammar needs this token.
    OmittedToken(&'static str),
    /// The empty range after a subquery in `FROM` without an alias, which PostgreSQL 15 needs.
    OmittedAlias,
    /// The start of the scope of a `WITH` query. None remains in a result.
    CommonTable(String),
}

/// Byte ranges that do not overlap, with what they name.
pub(crate) type References = Vec<(Range<usize>, Reference)>;

/// Returns the stored query or expression `text` with the references for which `rewrite` returns another text.
pub(crate) fn rewrite_references(
    text: &str,
    is_query: bool,
    mut rewrite: impl FnMut(&Reference) -> Option<String>,
) -> SqlResult<String> {
    let mut references = parse_stored(text, |parser| {
        parser.references = Some(parser.list_name_literals());
        if is_query { parser.parse_query().map(drop) } else { parser.parse_expression().map(drop) }?;
        Ok(parser.references.take().unwrap_or_default())
    })?;
    references.sort_by_key(|(range, _)| range.start);
    let (mut rewritten, mut offset) = (String::new(), 0);
    for (range, reference) in references {
        if let Some(replacement) = rewrite(&reference).filter(|_| offset <= range.start) {
            append_tokens(&mut rewritten, &text[offset..range.start]);
            append_tokens(&mut rewritten, &replacement);
            offset = range.end;
        }
    }
    append_tokens(&mut rewritten, &text[offset..]);
    Ok(rewritten)
}

/// Appends `tokens` to `text`, with a space if the first would merge with the last of `text`, as in `NOT"a"` without quotes.
fn append_tokens(text: &mut String, tokens: &str) {
    let is_in_name =
        |character: char| !character.is_ascii() || character.is_alphanumeric() || "_$\"".contains(character);
    if text.ends_with(is_in_name) && tokens.starts_with(is_in_name) {
        text.push(' ');
    }
    text.push_str(tokens);
}

impl Parser<'_> {
    fn list_name_literals(&self) -> References {
        let tokens = self.tokens.iter().enumerate();
        let is_cast = |index| matches!(self.peek_at(index + 1), "::" | "as");
        let literals = tokens.filter(|(index, token)| token.kind == TokenKind::String && is_cast(*index));
        Vec::from_iter(literals.filter_map(|(index, token)| {
            let is_qualified = (self.peek_at(index + 2), self.peek_at(index + 3)) == ("pg_catalog", ".");
            let parse_name = || parse_object_name(&self.strings[token.value as usize]).ok();
            let reference = match self.peek_at(index + if is_qualified { 4 } else { 2 }) {
                "regclass" => Reference::Literal(parse_name()?),
                "regnamespace" => Reference::Schema(parse_name()?.name),
                _ => return None,
            };
            Some((token.start as usize..token.end as usize, reference))
        }))
    }

    /// Records what the tokens from `first_index` on name, if references are collected.
    pub(super) fn record_reference(&mut self, first_index: usize, build_reference: impl FnOnce() -> Reference) {
        if let Some(references) = &mut self.references {
            let range = self.tokens[first_index].start as usize..self.tokens[self.index - 1].end as usize;
            references.push((range, build_reference()));
        }
    }

    /// Records `omission` after the last consumed token, if references are collected.
    pub(super) fn record_omission(&mut self, omission: Reference) {
        if let Some(references) = &mut self.references {
            let offset = self.tokens[self.index - 1].end as usize;
            references.push((offset..offset, omission));
        }
    }

    /// Records the parentheses that PostgreSQL needs before a subscript of `operand`, whose first token has `first_index`.
    pub(super) fn record_subscripted_operand(&mut self, first_index: usize, operand: &Expr) {
        let first = self.tokens[first_index];
        let start = first.start as usize;
        let is_parenthesized = self.text[start..].starts_with('(') && first.value as usize == self.index - 1;
        if let Some(references) = &mut self.references
            && !is_parenthesized
            && !matches!(operand, Expr::Column { .. } | Expr::Field { .. } | Expr::Subscript { .. })
        {
            references.push((start..start, Reference::OmittedToken("(")));
            self.record_omission(Reference::OmittedToken(")"));
        }
    }

    /// Removes the references to the queries of `with`, whose scope ends.
    pub(super) fn remove_common_table_references(&mut self, with: &With) {
        let Some(references) = &mut self.references else { return };
        for name in with.tables.iter().map(|table| &table.alias.name) {
            let is_start =
                |(_, reference): &(_, _)| matches!(reference, Reference::CommonTable(other) if other == name);
            let Some(start) = references.iter().rposition(is_start) else { continue };
            references.remove(start);
            let is_shadowed = |(_, reference): &mut (_, _)| {
                matches!(reference, Reference::Relation(other, ..) | Reference::Scan(other)
                    if other.schema.is_none() && other.name == *name)
            };
            references.extract_if(start.., is_shadowed).for_each(drop);
        }
    }
}
